package ingest_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func TestOutdatedInstanceTakesNoDeltaBaseFromADeletedRepository(t *testing.T) {
	deleted, pushed := newSnapshot(strings.Repeat("secret\n", 100)), newSnapshot(strings.Repeat("secret\n", 101))
	invalidTree := newObject(object.TypeTree, append([]byte("100644 /"), deleted[1].content...))
	truncatedBase := testObject{id: deleted[2].id, content: deleted[2].content[:99]}
	for name, delta := range map[string]testObject{
		"valid delta":     pushed[2].withDeltaBase(deleted[2]),
		"invalid result":  invalidTree.withDeltaBase(deleted[1]),
		"wrong base size": pushed[2].withDeltaBase(truncatedBase),
	} {
		runWithStore(t, func(t *testing.T, store objstore.Store) {
			outdated, other := startInstance(t, store, ingest.Options{}), startInstance(t, store, ingest.Options{})
			outdated.updateRef(mainBranch, zeroID, deleted[0].id, deleted...)
			other.submitOperation(repostate.Operation{Delete: &repostate.Delete{}})
			other.submitOperation(repostate.Operation{Create: &repostate.Create{}})
			time.Sleep(time.Minute)

			for _, server := range []*instance{outdated, other} {
				server.resetRecorder()
				result := server.push(newRequest(t, topicBranch, zeroID, pushed[0].id, pushed[0], pushed[1], delta))
				message := "missing necessary objects: delta base " + delta.deltaBase.id.String() + " is missing; fetch, then push again"
				require.Equal(t, repostate.Verdict{Code: repostate.Invalid, Message: message}, result.Verdict, name)
			}
			other.requireNoWrite()
			state, err := other.repo.Log.ReadState(t.Context(), repolog.Fresh)
			require.NoError(t, err)
			require.Empty(t, state.Packs, name)
		})
	}
}
