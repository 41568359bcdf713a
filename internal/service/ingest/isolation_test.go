package ingest_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func TestOutdatedInstanceTakesNoDeltaBaseFromADeletedRepository(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		outdated, other := startInstance(t, store, ingest.Options{}), startInstance(t, store, ingest.Options{})
		deleted := newSnapshot(strings.Repeat("secret\n", 100))
		outdated.updateRef(mainBranch, zeroID, deleted[0].id, deleted...)
		other.submitOperation(repostate.Operation{Delete: &repostate.Delete{}})
		other.submitOperation(repostate.Operation{Create: &repostate.Create{}})
		time.Sleep(time.Minute)

		pushed := newSnapshot(strings.Repeat("secret\n", 101))
		result := outdated.push(newRequest(t, topicBranch, zeroID, pushed[0].id, pushed[0], pushed[1], pushed[2].withDeltaBase(deleted[2])))
		require.Equal(t, repostate.Invalid, result.Verdict.Code)
		require.Contains(t, result.Verdict.Message, "missing necessary objects")
	})
}
