package verify_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestReplacedSlotBelowACheckpointIsReported(t *testing.T) {
	runOnFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.Open(project).Log.Settle(t.Context()))
		record, err := f.Open(project).Log.ReadRecord(t.Context(), 1)
		require.NoError(t, err)
		record.WriterID++
		f.writeKey(keys.GetSlotKey(project, 1), record.Encode())
		f.requireProblemKind(project, "slot")
	})
}

func TestDetachedSlotThatAnEarlierReleaseContinuedIsAccepted(t *testing.T) {
	runOnFixture(t, func(t *testing.T, f *fixture) {
		state := f.Sync(project)
		detached := state.Decide(nil, repostate.Stamp{WriterID: 1})
		detached.PredecessorHash[0]++
		f.writeKey(keys.GetSlotKey(project, detached.Slot), detached.Encode())
		f.requireProblemKind(project, "slot")
		continued := state.Apply(detached).Decide(nil, repostate.Stamp{WriterID: 2})
		continued.PredecessorHash = repostate.SlotHash{}
		f.writeKey(keys.GetSlotKey(project, continued.Slot), continued.Encode())
		report, err := maintenancetest.StartInstance(t, f.store).Verify(project)
		require.NoError(t, err)
		require.Empty(t, report.Problems)
	})
}

func TestCheckpointOfALostHistoryIsNotReportedAsSafeToDelete(t *testing.T) {
	runOnFixture(t, func(t *testing.T, f *fixture) {
		state := f.Sync(project)
		for range 2 {
			_, err := f.Open(project).Log.Submit(t.Context(), repostate.Operation{ValidatedAt: state.Slot, Fence: &repostate.Fence{}}, nil)
			require.NoError(t, err)
		}
		require.NoError(t, f.Open(project).Log.Settle(t.Context()))
		f.writeKey(keys.GetSlotKey(project, state.Slot+1), state.Decide(nil, repostate.Stamp{WriterID: 1}).Encode())
		report, err := maintenancetest.StartInstance(t, f.store).Verify(project)
		require.NoError(t, err)
		require.Contains(t, fmt.Sprint(report.Problems), "do not delete it")
		require.NotContains(t, fmt.Sprint(report.Problems), "safe")
	})
}
