package repair_test

import (
	"fmt"
	"testing"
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

// delayCheckpointPastRepair returns the pause of a write of the latest checkpoint that began before repairOldSlot.
func (f *fixture) delayCheckpointPastRepair() (pause *maintenancetest.Pause) {
	f.repairOldSlot(func() {
		pause = f.PauseBefore(func(request objstore.Request) bool {
			return request.Kind == objstore.KindPut && keys.IsLatestKey(request.Key)
		})
		go f.Open(project).Log.Settle(f.t.Context()) //nolint:errcheck // Only its write matters.
		time.Sleep(time.Second)
	})
	return pause
}

// pauseAfterWrite resumes write, and stops the instance at its next request.
func (f *fixture) pauseAfterWrite(write *maintenancetest.Pause) *maintenancetest.Pause {
	next := f.PauseAfterRequests(0)
	write.Resume()
	time.Sleep(time.Second)
	return next
}

func TestCheckpointInFlightDuringARepairIsDeletedByItsWriter(t *testing.T) {
	runOnFixture(t, "slot 2", func(t *testing.T, f *fixture) {
		pause := f.pauseAfterWrite(f.delayCheckpointPastRepair())
		earlyReader := maintenancetest.StartInstance(t, f.store)
		earlyReader.Sync(project)
		pause.Resume()
		time.Sleep(time.Minute)

		assert.Equal(t, 2, maintenancetest.StartInstance(t, f.store).Sync(project).Refs.Len())
		earlyReader.Sync(project) // This listing shows the new marker.
		assert.Equal(t, 2, earlyReader.Sync(project).Refs.Len())
		maintenancetest.RequireIntact(t, f.store, project)
	})
}

func TestRepairDeletesACheckpointThatFollowsItsMarker(t *testing.T) {
	runOnFixture(t, "slot 2", func(t *testing.T, f *fixture) {
		f.pushCommits(3)
		f.loseSlots(2)
		plan, err := f.planRepair()
		require.NoError(t, err)
		key := keys.Checkpoint{Slot: 3}.GetKey(project)
		go func() {
			for len(maintenancetest.ListKeys(t, f.store, keys.GetRepairMarkerPrefix(project))) == 0 {
				time.Sleep(time.Millisecond)
			}
			time.Sleep(f.Open(project).Log.GetRepairCheckInterval())
			assert.NoError(t, f.store.Put(t.Context(), key, objstore.NewBody(nil)))
		}()
		require.NoError(t, plan.Execute(t.Context()))
		time.Sleep(time.Minute)
		assert.Empty(t, maintenancetest.ListKeys(t, f.store, key))
	})
}

func TestCheckpointInFlightDuringARepairIsNotLoaded(t *testing.T) {
	var violation error
	runOnFixture(t, "slot 2", func(t *testing.T, f *fixture) {
		defer f.pauseAfterWrite(f.delayCheckpointPastRepair()).Resume()
		if refCount := maintenancetest.StartInstance(t, f.store).Sync(project).Refs.Len(); refCount != 2 {
			violation = fmt.Errorf("a cold instance has %d of 2 refs", refCount)
		}
	})
	knownbug.ExpectFailure(t, violation, "has 1 of 2 refs")
}
