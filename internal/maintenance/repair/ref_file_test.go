package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// forkWithRefFile creates forkName with a ref file, and pushes to it in three further slots.
func (f *fixture) forkWithRefFile() (refFileKey string) {
	f.pushCommits(2)
	f.CreateRefs(project, f.commits[1], "refs/heads/old", "refs/heads/kept")
	_, err := maintenancetest.StartForkingInstance(f.t, f.store).Node.Admin.Fork(f.t.Context(), "tester", project, forkName)
	require.NoError(f.t, err)
	f.Push(forkName, "old", f.commits[1], maintenancetest.Commit{})
	f.Push(forkName, "main", f.commits[2], maintenancetest.NewCommit("work", f.commits[2]))
	f.Push(forkName, "topic", maintenancetest.Commit{}, maintenancetest.NewCommit("topic"))
	time.Sleep(time.Minute)
	return f.Sync(forkName).RefFiles[0].Key
}

func TestRepairKeepsTheRefsOfARefFile(t *testing.T) {
	for lostSlot := uint64(1); lostSlot <= 3; lostSlot++ {
		runOnFixture(t, fmt.Sprint(lostSlot), func(t *testing.T, f *fixture) {
			f.forkWithRefFile()
			expected := f.ListRefs(forkName)
			f.Stop()
			require.NoError(t, f.store.Delete(t.Context(), keys.GetSlotKey(forkName, lostSlot)))
			require.NoError(t, f.executeRepair(f.store, forkName))
			f.requireIntactAfterCollection()
			actual := maintenancetest.StartInstance(t, f.store).ListRefs(forkName)
			require.Len(t, actual, len(expected))
			for index, ref := range actual {
				require.Equal(t, expected[index].ID, ref.ID, ref.Name)
			}
		})
	}
}

func TestRepairWritesNoStateWithoutTheRefsOfALostRefFile(t *testing.T) {
	runOnFixture(t, "lost", func(t *testing.T, f *fixture) {
		refFileKey := f.forkWithRefFile()
		f.Stop()
		require.NoError(t, f.store.Delete(t.Context(), refFileKey, keys.GetSlotKey(forkName, 3)))
		require.ErrorIs(t, f.executeRepair(f.store, forkName), repostate.ErrDamaged)
		require.Len(t, maintenancetest.ListKeys(t, f.store, keys.GetSlotsPrefix(forkName)), 3)
	})
}

// The fork lacks the branch that precedes its pin, which must not move the creation of that branch after the pin.
func TestRepairOrdersThePinOfAForkOfSomeRefs(t *testing.T) {
	runOnFixture(t, "patterns", func(t *testing.T, f *fixture) {
		f.pushCommits(1)
		f.CreateRefs(project, f.commits[1], "refs/heads/omitted")
		_, err := f.Node.Admin.ForkWithOptions(t.Context(), "tester", project, forkName, repoadmin.ForkOptions{RefPatterns: []string{"main"}})
		require.NoError(t, err)
		f.pushCommits(1)
		expectedID := f.Sync(project).Pins[0].ID
		f.Stop()
		f.loseSlots(2, 3)
		require.Equal(t, expectedID, f.requireRepaired(2).Pins[0].ID)
		f.requireIntactAfterCollection()
	})
}

func TestLostRefFileIsRebuiltFromTheLogOfTheSource(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		runOnFixture(t, fmt.Sprint(isDeleted), func(t *testing.T, f *fixture) {
			refFileKey := f.forkWithRefFile()
			expected := f.ListRefs(forkName)
			f.pushCommits(2)
			f.Push(project, "kept", f.commits[1], maintenancetest.Commit{})
			if isDeleted {
				require.NoError(t, f.store.Delete(t.Context(), refFileKey))
			} else {
				require.NoError(t, f.store.Put(t.Context(), refFileKey, objstore.NewBody([]byte("damaged"))))
			}
			for _, isDryRun := range []bool{true, false} {
				rebuiltKeys, err := repair.RebuildRefFiles(t.Context(), f.store, maintenancetest.StartInstance(t, f.store).Node.Logs, forkName, isDryRun)
				require.NoError(t, err)
				require.Equal(t, []string{refFileKey}, rebuiltKeys)
			}
			require.Equal(t, expected, maintenancetest.StartInstance(t, f.store).ListRefs(forkName))
			maintenancetest.RequireIntact(t, f.store, forkName)
		})
	}
}

// The fork has outgrown its file, so its ref table is the last copy of its refs.
func TestRepairKeepsTheCheckpointsOfAForkWhoseRefFileCannotBeRebuilt(t *testing.T) {
	runOnFixture(t, "outgrown", func(t *testing.T, f *fixture) {
		refFileKey := f.forkWithRefFile()
		f.CreateRefs(forkName, f.commits[1], maintenancetest.ListIdleBranches(17_000)...)
		time.Sleep(time.Minute)
		expected := f.ListRefs(forkName)
		f.Stop()
		require.NoError(t, f.store.Delete(t.Context(), refFileKey, keys.GetSlotKey(project, 3)))
		rebuiltKeys, err := repair.RebuildRefFiles(t.Context(), f.store, maintenancetest.StartInstance(t, f.store).Node.Logs, forkName, false)
		require.NoError(t, err)
		require.Empty(t, rebuiltKeys)
		require.NoError(t, f.executeRepair(f.store, forkName))
		require.Len(t, maintenancetest.StartInstance(t, f.store).ListRefs(forkName), len(expected))
	})
}
