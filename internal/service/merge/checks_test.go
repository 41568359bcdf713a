package merge_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/merge"
)

func requireChecks(instance *maintenancetest.Instance, checks ...string) {
	configureRepository(instance, repostate.Configure{RefRules: []repostate.RefRule{{Pattern: mainRef, RequiredChecks: checks}}})
}

// newCheck returns the creation of a check ref for the commit of branch.
func newCheck(t *testing.T, instance *maintenancetest.Instance, branch, check string) repostate.RefUpdate {
	id := readBranch(t, instance, branch).ID
	return repostate.RefUpdate{Name: fmt.Sprintf("refs/checks/%s/%s", id, check), New: id}
}

func deleteRef(t *testing.T, instance *maintenancetest.Instance, creation repostate.RefUpdate) {
	updateRef(t, instance, repostate.RefUpdate{Name: creation.Name, Old: creation.New})
}

func TestCopyListsTheChecksThatTheDecisionMissed(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(2).createRepository(t))
	for name, change := range map[string]func(*testing.T, *maintenancetest.Instance){
		"created check": func(t *testing.T, instance *maintenancetest.Instance) {
			updateRef(t, instance, newCheck(t, instance, "0", "ci"))
		},
		"deleted check": func(t *testing.T, instance *maintenancetest.Instance) {
			deleteRef(t, instance, newCheck(t, instance, "0", "lint"))
		},
		"removed rule": func(_ *testing.T, instance *maintenancetest.Instance) { requireChecks(instance) },
	} {
		for _, branches := range [][]string{{"0"}, {"0", "1"}} { // The log decides the second request.
			t.Run(fmt.Sprint(name, branches), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					instance := maintenancetest.StartInstance(t, newStore(t))
					requireChecks(instance, "ci", "lint")
					for _, check := range [][2]string{{"0", "lint"}, {"1", "lint"}, {"1", "ci"}} {
						updateRef(t, instance, newCheck(t, instance, check[0], check[1]))
					}
					request := newRequest(instance, repostate.BySquash, branches...)
					request.ID = 1
					first := requireResults(t, instance, request)
					require.Equal(t, []string{newCheck(t, instance, "0", "ci").Name}, first[0].MissingChecks)
					change(t, instance)
					assert.Equal(t, first, requireResults(t, instance, request))
				})
			})
		}
	}
}

func TestSourceThatLosesItsCheckBlocksNoOther(t *testing.T) {
	t.Parallel()
	newPlainStore, blockedCount := exportBranches(t, newAgentHistory(2).createRepository(t)), 0
	newStore := func(t *testing.T) objstore.Store {
		store := newPlainStore(t)
		instance := maintenancetest.StartInstance(t, store)
		requireChecks(instance, "ci")
		updateRef(t, instance, newCheck(t, instance, "0", "ci"))
		updateRef(t, instance, newCheck(t, instance, "1", "ci"))
		return store
	}
	buildRequest := func(instance *maintenancetest.Instance) merge.Request {
		return newRequest(instance, repostate.BySquash, "0", "1")
	}
	runPausedCalls(t, newStore, buildRequest, func(t *testing.T, call pausedCall) {
		check := newCheck(t, call.other, "1", "ci")
		deleteRef(t, call.other, check)
		results, err := call.resume()
		require.NoError(t, err)
		assert.Equal(t, repostate.Merged, results[0].Status)
		if results[1].Status == repostate.Blocked {
			assert.Equal(t, []string{check.Name}, results[1].MissingChecks)
			blockedCount++
		}
	})
	assert.Positive(t, blockedCount)
}

func TestBlockedCallWithAnEarlierObservedSlotWritesOnlyTheAnswerToItsKey(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(2).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, newStore(t))
		requireSquash(t, instance, "1")
		requireChecks(instance, "ci")
		expectedSlot := instance.Sync(testRepository).Slot
		request := newKeyedRequest(instance, repostate.BySquash)
		for _, request.ID = range []repostate.RequestID{0, 1, 1} {
			results := requireResults(t, instance, request)
			assert.Equal(t, repostate.Blocked, results[0].Status)
			assert.Equal(t, expectedSlot, results[0].Slot)
			assert.Equal(t, expectedSlot+uint64(request.ID), instance.Sync(testRepository).Slot)
		}
		assert.Zero(t, instance.Sync(testRepository).EmptyMergeSlot, "the answer rejects concurrent merges")
		assert.Empty(t, listUserEvents(t, instance, expectedSlot))
	})
}
