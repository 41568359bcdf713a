package repair_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// repairOldSlot rebuilds a slot that no listing of the log shows, with an operation that the lost slot lacked.
// It calls beforeRepair when the fixture's instance has applied every slot.
func (f *fixture) repairOldSlot(beforeRepair func()) {
	f.pushCommits(1)
	f.abandonPush("abandoned", maintenancetest.Commit{})
	f.pushCommits(20)
	beforeRepair()
	f.loseSlots(2)
	checkpointKeys := maintenancetest.ListKeys(f.t, f.store, keys.GetCheckpointsPrefix(project))
	require.NoError(f.t, f.store.Delete(f.t.Context(), append(checkpointKeys, keys.GetLatestKey(project))...))
	plan, err := f.planRepair()
	require.NoError(f.t, err)
	require.Len(f.t, plan.Records[0].Decisions, 2)
	require.NoError(f.t, plan.Execute(f.t.Context()))
}

func TestRunningInstanceLoadsARepairedLogAgain(t *testing.T) {
	for _, hasNewCheckpoint := range []bool{false, true} {
		runOnFixture(t, fmt.Sprint(hasNewCheckpoint), func(t *testing.T, f *fixture) {
			f.repairOldSlot(func() {})
			if hasNewCheckpoint {
				require.NoError(t, maintenancetest.StartInstance(t, f.store).Open(project).Log.Settle(t.Context()))
			}
			time.Sleep(time.Second)
			f.Sync(project) // The ref advertisement of the first push detects the repair.
			f.pushCommits(10)
			assert.Equal(t, 2, f.Sync(project).Refs.Len())
			maintenancetest.RequireIntact(t, f.store, project)
			assert.Len(t, maintenancetest.ListKeys(t, f.store, keys.GetRepairMarkerPrefix(project)), 1)
		})
	}
}

func TestRepackDuringARepairStoresNoCheckpointOfTheFormerState(t *testing.T) {
	runOnFixture(t, "slot 2", func(t *testing.T, f *fixture) {
		log := f.Open(project).Log
		f.repairOldSlot(func() { log = f.Open(project).Log })
		time.Sleep(time.Second)
		state := log.NewCursor().State
		replace := &repostate.Replace{}
		for _, pack := range state.Packs {
			replace.Inputs = append(replace.Inputs, pack.Key)
		}
		_, err := log.SubmitDurable(t.Context(), repostate.Operation{ValidatedAt: state.Slot, Pack: &repostate.Pack{Size: 4}, Replace: replace}, objstore.NewBody([]byte("pack")))
		require.ErrorContains(t, err, "the log was repaired")
		time.Sleep(time.Second)
		assert.Equal(t, 2, maintenancetest.StartInstance(t, f.store).Sync(project).Refs.Len())
	})
}

func TestCheckpointInFlightDuringARepairIsNotLoaded(t *testing.T) {
	var violation error
	runOnFixture(t, "slot 2", func(t *testing.T, f *fixture) {
		var pause *maintenancetest.Pause
		f.repairOldSlot(func() {
			pause = f.PauseBefore(func(request objstore.Request) bool {
				return request.Kind == objstore.KindPut && keys.IsLatestKey(request.Key)
			})
			go f.Open(project).Log.Settle(t.Context()) //nolint:errcheck // Only its write matters.
			time.Sleep(time.Second)
		})
		pause.Resume()
		synctest.Wait()
		if refCount := maintenancetest.StartInstance(t, f.store).Sync(project).Refs.Len(); refCount != 2 {
			violation = fmt.Errorf("a cold instance has %d of 2 refs", refCount)
		}
	})
	knownbug.ExpectFailure(t, violation, "has 1 of 2 refs")
}
