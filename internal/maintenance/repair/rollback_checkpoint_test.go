package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
)

// loseSlotBeyondRepair writes two slots, and loses the first with its upload.
func (f *fixture) loseSlotBeyondRepair() *repair.RollbackError {
	f.pushCommits(2)
	slot := f.Sync(project).Slot - 1
	f.Stop()
	f.loseSlots(slot)
	lostKeys := append(maintenancetest.ListKeys(f.t, f.store, keys.DerivedRoot), f.uploadKeys[slot])
	for _, key := range maintenancetest.ListKeys(f.t, f.store, keys.GetCheckpointsPrefix(project)) {
		if checkpoint, _ := keys.ParseCheckpointKey(key); checkpoint.Slot >= slot {
			lostKeys = append(lostKeys, key)
		}
	}
	require.NoError(f.t, f.store.Delete(f.t.Context(), append(lostKeys, keys.GetLatestKey(project))...))
	logs := repolog.NewClient(f.store, repolog.Options{})
	f.t.Cleanup(logs.Close)
	_, err := f.planRepair()
	var rollback *repair.RollbackError
	require.ErrorAs(f.t, repair.OfferRollback(f.t.Context(), f.store, logs, project, err), &rollback)
	return rollback
}

func (f *fixture) pushAndSettle(count int) {
	f.pushCommits(count)
	time.Sleep(2 * time.Hour)
	f.RequireCollect(project, zeroGracePolicy)
}

func TestRollbackKeepsTheCheckpointAfterAnEarlierLoss(t *testing.T) {
	runOnFixture(t, "slot 2", func(t *testing.T, f *fixture) {
		f.pushAndSettle(3)
		f.loseSlots(2)
		rollback := f.loseSlotBeyondRepair()
		assert.NotContains(t, rollback.Error(), "cannot be cloned")

		require.NoError(t, rollback.Plan.Execute(t.Context()))

		maintenancetest.RequireIntact(t, f.store, project)
		assert.Equal(t, f.commits[3].ID, maintenancetest.StartInstance(t, f.store).Sync(project).GetHeadID())
	})
}

func TestRollbackToAStateWithoutItsPacksSaysSo(t *testing.T) {
	runOnFixture(t, "no checkpoint", func(t *testing.T, f *fixture) {
		f.pushAndSettle(3)
		f.loseSlots(2)
		require.NoError(t, f.store.Delete(t.Context(), maintenancetest.ListKeys(t, f.store, keys.GetCheckpointsPrefix(project))...))
		assert.ErrorContains(t, f.loseSlotBeyondRepair(), "cannot be cloned")
	})
}
