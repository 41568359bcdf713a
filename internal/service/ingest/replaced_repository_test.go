package ingest_test

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func TestPushThatBuildsOnAReplacedRepositoryIsNotInvalid(t *testing.T) {
	const name = "acme/app"
	synctest.Test(t, func(t *testing.T) {
		server, base := maintenancetest.StartInstance(t, objstore.NewMemory()), maintenancetest.NewCommit("base")
		observedSlot := server.Push(name, "main", maintenancetest.Commit{}, base).Slot
		server.Submit(name, repostate.Operation{Delete: &repostate.Delete{}})
		laterSlot := server.Push(name, "main", maintenancetest.Commit{}, maintenancetest.NewCommit("other")).Slot
		child := maintenancetest.NewCommit("child", base)
		for slot, expected := range map[uint64]repostate.VerdictCode{observedSlot: repostate.NotFound, laterSlot: repostate.Invalid} {
			result, err := server.Node.Ingester.Push(t.Context(), server.Open(name), ingest.Request{
				Updates: []repostate.RefUpdate{{Name: "refs/heads/topic", New: child.ID}}, Pack: bytes.NewReader(child.Pack), Precondition: commit.AtSlot(slot),
			})
			require.NoError(t, err)
			assert.Equal(t, expected, result.Verdict.Code, result.Verdict)
		}
	})
}

func TestThinPushToADeletedRepositoryIsNotInvalid(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		admin, base := startInstance(t, store, ingest.Options{}), newSnapshot("base")
		observedSlot := admin.updateRef(mainBranch, zeroID, base[0].id, base...).Slot
		admin.submitOperation(repostate.Operation{Delete: &repostate.Delete{}})
		child := newSnapshot("base and more", base[0])
		request := newRequest(t, topicBranch, zeroID, child[0].id, child[0], child[1], child[2].withDeltaBase(base[2]))
		request.Precondition = commit.AtSlot(observedSlot)
		verdict := admin.push(request).Verdict
		assert.Equal(t, repostate.NotFound, verdict.Code, verdict)
	})
}
