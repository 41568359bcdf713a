package repair_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/maintenance/verify"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func copyKeys(t *testing.T, source, destination objstore.Store, copiedKeys ...string) {
	t.Helper()
	for _, key := range copiedKeys {
		content, err := source.Get(t.Context(), key, objstore.Range{})
		require.NoError(t, err)
		require.NoError(t, destination.Put(t.Context(), key, objstore.NewBody(content)))
	}
}

// replaceSlots writes slotCount slots, and replaces those from slot 3 on with one push of the returned commit to each of branches.
func (f *fixture) replaceSlots(slotCount int, branches ...string) maintenancetest.Commit {
	return f.replaceHistory(func() {
		f.pushCommits(slotCount - 2)
		f.storeTail(uint64(slotCount))
	}, branches...)
}

// replaceHistory is replaceSlots for the slots that writeHistory adds after slot 2.
func (f *fixture) replaceHistory(writeHistory func(), branches ...string) maintenancetest.Commit {
	f.pushCommits(2)
	otherStore, commit := objstore.NewMemory(), maintenancetest.NewCommit("replacement", f.commits[2])
	copyKeys(f.t, f.store, otherStore, maintenancetest.ListKeys(f.t, f.store, "")...)
	writeHistory()
	f.Stop()
	for _, branch := range branches {
		result := maintenancetest.StartInstance(f.t, otherStore).Push(project, branch, map[string]maintenancetest.Commit{"main": f.commits[2]}[branch], commit)
		copyKeys(f.t, otherStore, f.store, result.UploadKey, keys.GetSlotKey(project, result.Slot))
	}
	return commit
}

// discardHistory requires that repair refuses the log, and executes the plan that its error offers.
func (f *fixture) discardHistory(expectedMessage string) {
	_, err := f.planRepair()
	f.executeConflictPlan(err, expectedMessage)
}

// executeConflictPlan requires that err is a ConflictError with expectedMessage, and executes its plan.
func (f *fixture) executeConflictPlan(err error, expectedMessage string) {
	var conflict *repair.ConflictError
	require.ErrorAs(f.t, err, &conflict)
	require.ErrorIs(f.t, err, repair.ErrUnrepairable)
	require.ErrorContains(f.t, err, expectedMessage)
	require.ErrorContains(f.t, err, "refs/heads/")
	require.NoError(f.t, conflict.Plan.Execute(f.t.Context()))
}

func getBranchID(state *repostate.State, branch string) object.ID {
	ref, _ := state.MustViewRefs().Get("refs/heads/" + branch)
	return ref.ID
}

func TestRepairKeepsThePushesOfALostSlotAndOfItsReplacement(t *testing.T) {
	for _, slotCount := range []int{4, 5, 6, 12} {
		runOnFixture(t, fmt.Sprint(slotCount), func(t *testing.T, f *fixture) {
			commit := f.replaceSlots(slotCount, "topic")
			assert.Equal(t, commit.ID, getBranchID(f.requireRepaired(1), "topic"))
			instance := maintenancetest.StartInstance(t, f.store)
			instance.Push(project, "topic", commit, maintenancetest.NewCommit("next", commit))
			f.requireRepaired(0)
		})
	}
}

func TestRepairKeepsSeveralReplacements(t *testing.T) {
	runOnFixture(t, "two slots", func(t *testing.T, f *fixture) {
		commit := f.replaceSlots(5, "first", "second")
		state := f.requireRepaired(2)
		assert.Equal(t, []object.ID{commit.ID, commit.ID}, []object.ID{getBranchID(state, "first"), getBranchID(state, "second")})
	})
	for _, hasTail := range []bool{true, false} {
		runOnFixture(t, fmt.Sprint("before a gap, tail ", hasTail), func(t *testing.T, f *fixture) {
			commit := f.replaceHistory(func() {
				for index := range 5 {
					f.Push(project, fmt.Sprint("branch-", index), maintenancetest.Commit{}, maintenancetest.NewCommit(fmt.Sprint("branch ", index)))
				}
				f.storeTail(7)
			}, "first", "second")
			if f.loseSlots(5); !hasTail {
				require.NoError(t, f.store.Delete(t.Context(), keys.GetTailKey(project)))
			}
			state := f.requireRepaired(3)
			assert.Equal(t, commit.ID, getBranchID(state, "second"))
			assert.Equal(t, 8, state.Refs.Len())
		})
	}
	runOnFixture(t, "two slots and a lost upload", func(t *testing.T, f *fixture) {
		commit := f.replaceSlots(5, "first", "second")
		require.NoError(t, f.store.Delete(t.Context(), f.uploadKeys[3]))
		f.discardHistory("discard slots 5 through 5")
		f.commits = f.commits[:3]
		state := f.requireRepaired(0)
		assert.Equal(t, []object.ID{commit.ID, commit.ID}, []object.ID{getBranchID(state, "first"), getBranchID(state, "second")})
	})
}

func TestRepairPrefersAReplacementToDetachedSlots(t *testing.T) {
	for _, slotCount := range []int{4, 5} {
		for branch, isUploadLost := range map[string]bool{"main": false, "topic": true} {
			runOnFixture(t, fmt.Sprint(branch, slotCount), func(t *testing.T, f *fixture) {
				commit := f.replaceSlots(slotCount, branch)
				if f.commits = f.commits[:3]; isUploadLost {
					require.NoError(t, f.store.Delete(t.Context(), f.uploadKeys[3]))
				} else {
					f.commits = append(f.commits, commit)
				}
				f.discardHistory(fmt.Sprint("discard slots 4 through ", slotCount))
				assert.Equal(t, commit.ID, getBranchID(f.requireRepaired(0), branch))
			})
		}
	}
}

func TestRepairPrefersALongHistoryToAConflictingOverwrite(t *testing.T) {
	runOnFixture(t, "main", func(_ *testing.T, f *fixture) {
		f.replaceSlots(12, "main")
		f.discardHistory("discard slots 3 through 3")
		f.requireRepaired(0)
	})
}

func TestRepairDiscardsNoSlotIfAnEarlierPackIsAbsent(t *testing.T) {
	runOnFixture(t, "main", func(t *testing.T, f *fixture) {
		f.replaceSlots(4, "main")
		require.NoError(t, f.store.Delete(t.Context(), f.uploadKeys[1]))
		_, err := f.planRepair()
		require.ErrorIs(t, err, repair.ErrUnrepairable)
		require.ErrorContains(t, err, "Restore slots [3] from a backup")
	})
}

func TestRepairReportsAConflictIfABranchNeedsTheRejectedPush(t *testing.T) {
	runOnFixture(t, "main", func(t *testing.T, f *fixture) {
		commit := f.replaceHistory(func() {
			f.pushCommits(1)
			f.Push(project, "topic", maintenancetest.Commit{}, maintenancetest.NewCommit("topic", f.commits[3]))
		}, "main")
		f.commits = append(f.commits, commit)
		plan, err := f.planRepair()
		require.NoError(t, err)
		require.True(t, plan.ReplacesSlot(), "--force would skip CheckClosure")
		node := maintenancetest.StartInstance(t, f.store).Node
		err = plan.CheckClosure(t.Context(), verify.Options{Store: node.Store, Logs: node.Logs, Objects: node.Objects})
		f.executeConflictPlan(err, "discard slots 4 through 4")
		assert.Equal(t, 1, f.requireRepaired(0).Refs.Len())
	})
}

func TestHistoryConflictNamesEveryPushThatItsRemedyDrops(t *testing.T) {
	runOnFixture(t, "main", func(t *testing.T, f *fixture) {
		replacement := f.replaceSlots(5, "main")
		_, err := f.planRepair()
		assert.NotContains(t, fmt.Sprint(err), fmt.Sprintf("..%.12s", replacement.ID))
		for slot := 3; slot <= 5; slot++ {
			assert.ErrorContains(t, err, fmt.Sprintf("%.12s..%.12s", f.commits[slot-1].ID, f.commits[slot].ID))
		}
	})
}
