package repair_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func (f *fixture) requireLostHistory() *repair.Plan {
	_, err := f.planRepair()
	var lost *repair.LostHistoryError
	require.ErrorAs(f.t, err, &lost)
	require.True(f.t, lost.Plan.IsAmbiguous())
	return lost.Plan
}

func TestRepairKeepsTheStateOfACheckpointAfterTheUploadsAreCollected(t *testing.T) {
	runOnFixture(t, "twice", func(t *testing.T, f *fixture) {
		for _, lostSlot := range []uint64{3, 20} {
			f.pushCommits(12)
			f.RequireCollect(project, maintenance.Policy{})
			expectedRefs := slices.Collect(f.Sync(project).MustViewRefs().All())
			f.loseSlots(lostSlot)
			plan := f.requireLostHistory()
			assert.Equal(t, []uint64{lostSlot}, plan.UnexplainedSlots)
			require.NoError(t, plan.Execute(t.Context()))

			maintenancetest.RequireIntact(t, f.store, project)
			cold := maintenancetest.StartInstance(t, f.store)
			assert.Equal(t, expectedRefs, slices.Collect(cold.Sync(project).MustViewRefs().All()))
			log := cold.Open(project).Log
			for slot, expected := range map[uint64]error{lostSlot - 1: nil, lostSlot: repostate.ErrLostHistory, plan.ResetSlot - 1: repostate.ErrLostHistory, plan.ResetSlot: nil} {
				_, err := log.History.LoadStateAt(t.Context(), slot)
				require.ErrorIs(t, err, expected, "slot %d", slot)
			}
		}
	})
}

func TestRepairKeepsTheCheckpointThatTheRestoreOfADeletedRepositoryNeeds(t *testing.T) {
	runOnFixture(t, "deleted", func(t *testing.T, f *fixture) {
		f.pushCommits(12)
		f.RequireCollect(project, maintenance.Policy{})
		f.Submit(project, repostate.Operation{ValidatedAt: f.Sync(project).Slot, Delete: &repostate.Delete{}})
		f.loseSlots(3)
		_, err := f.planRepair()
		require.ErrorIs(t, err, repair.ErrUnrepairable)
		require.NotErrorAs(t, err, new(*repair.LostHistoryError))
	})
}
