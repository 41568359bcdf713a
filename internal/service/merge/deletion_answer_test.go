package merge_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/merge"
)

func newKeyedDeletingRequest(instance *maintenancetest.Instance) merge.Request {
	request := newDeletingRequest(instance, "0")
	request.ID = 1
	return request
}

func TestCopyReportsTheDeletionOfASourceThatWasCreatedAgain(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		instance := maintenancetest.StartInstance(t, store)
		source := readBranch(t, instance, "0")
		require.True(t, requireResults(t, instance, newKeyedDeletingRequest(instance))[0].IsSourceDeleted)
		instance.Push(testRepository, "0", maintenancetest.Commit{}, source)
		cold := maintenancetest.StartInstance(t, store)
		assert.True(t, requireResults(t, cold, newKeyedDeletingRequest(cold))[0].IsSourceDeleted)
		assert.Equal(t, source, readBranch(t, instance, "0"))

		time.Sleep(2 * maintenance.DefaultGrace)
		instance.RequireCollect(testRepository, maintenance.Policy{})
		assert.Zero(t, instance.Sync(testRepository).RequestKeys.Len())
	})
}

func TestCopyReportsNoDeletionOfAKeptSourceThatWasDeletedLater(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, newStore(t))
		configureRepository(instance, repostate.Configure{Protect: []string{"refs/heads/0"}})
		require.False(t, requireResults(t, instance, newKeyedDeletingRequest(instance))[0].IsSourceDeleted)
		configureRepository(instance, repostate.Configure{Unprotect: []string{"refs/heads/0"}})
		instance.Push(testRepository, "0", readBranch(t, instance, "0"), maintenancetest.Commit{})
		assert.False(t, requireResults(t, instance, newKeyedDeletingRequest(instance))[0].IsSourceDeleted)
	})
}

func TestPausedCallReportsTheDeletionThatItsCopyReported(t *testing.T) {
	t.Parallel()
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	runPausedCalls(t, newStore, newKeyedDeletingRequest, func(t *testing.T, call pausedCall) {
		other, recreated := call.other, maintenancetest.NewCommit("recreated")
		require.True(t, requireResults(t, other, newKeyedDeletingRequest(other))[0].IsSourceDeleted)
		other.Push(testRepository, "0", maintenancetest.Commit{}, recreated)
		results, err := call.resume()
		require.NoError(t, err)
		assert.True(t, results[0].IsSourceDeleted)
		assert.Equal(t, recreated.ID, readBranch(t, other, "0").ID)
	})
}

func TestCopyOfAnUpToDateMergeReportsTheFirstDeletionOfItsSource(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		instance := maintenancetest.StartInstance(t, store)
		instance.Push(testRepository, "0", readBranch(t, instance, "0"), readMain(instance))
		first := requireResults(t, instance, newKeyedDeletingRequest(instance))
		require.Equal(t, repostate.UpToDate, first[0].Status)
		require.True(t, first[0].IsSourceDeleted)
		instance.Push(testRepository, "0", maintenancetest.Commit{}, readMain(instance))
		cold := maintenancetest.StartInstance(t, store)
		assert.Equal(t, first, requireResults(t, cold, newKeyedDeletingRequest(cold)))
		assert.Equal(t, readMain(instance), readBranch(t, instance, "0"))
	})
}

// The deletion's key outlasts the request's key, because it is decided in a later slot.
func TestReuseOfADroppedKeyWithTheSameObservedSlotDecidesItsOwnDeletion(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, newStore(t))
		instance.Push(testRepository, "0", readBranch(t, instance, "0"), readMain(instance))
		configureRepository(instance, repostate.Configure{Protect: []string{"refs/heads/0"}})
		request := newKeyedDeletingRequest(instance)
		request.Precondition = commit.AtSlot(instance.Sync(testRepository).Slot)
		require.False(t, requireResults(t, instance, request)[0].IsSourceDeleted)
		configureRepository(instance, repostate.Configure{Unprotect: []string{"refs/heads/0"}})
		time.Sleep(2 * time.Hour)
		instance.Submit(testRepository, repostate.Operation{ExpireRecords: &repostate.ExpireRecords{KeysThroughSlot: instance.Sync(testRepository).FindRequestKey(1)}})
		require.Equal(t, 1, instance.Sync(testRepository).RequestKeys.Len())

		request.Sources[0].Repository = instance.Open(testRepository)
		assert.True(t, requireResults(t, instance, request)[0].IsSourceDeleted)
		_, exists := instance.Sync(testRepository).MustViewRefs().Get("refs/heads/0")
		assert.False(t, exists)
	})
}
