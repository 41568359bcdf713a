package verify_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/process/frame"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestReplacedSlotBelowACheckpointIsReported(t *testing.T) {
	runOnFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.Open(project).Log.Settle(t.Context()))
		record, err := f.Open(project).Log.History.ReadRecord(t.Context(), 1)
		require.NoError(t, err)
		record.WriterID++
		f.writeKey(keys.GetSlotKey(project, 1), record.Encode())
		f.requireProblemKind(project, "slot")
	})
}

func TestDetachedSlotThatAnEarlierReleaseContinuedIsAccepted(t *testing.T) {
	runOnFixture(t, func(t *testing.T, f *fixture) {
		const name = "team/legacy"
		f.writeKey(keys.GetSlotKey(name, 1), encodeVersion2Slot(1, 0))
		f.writeKey(keys.GetSlotKey(name, 2), encodeVersion2Slot(2, 1))
		f.writeKey(keys.GetSlotKey(name, 3), encodeVersion2Slot(3, 0))
		f.Submit(name, repostate.Operation{Create: &repostate.Create{}})
		maintenancetest.RequireIntact(t, f.store, name)
		f.writeKey(keys.GetSlotKey(name, 3), encodeVersion2Slot(3, 1))
		f.requireProblemKind(name, "slot")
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

// encodeVersion2Slot returns a slot without decisions. A predecessorDigest of 0 is absent, as in release 0.2.0.
func encodeVersion2Slot(slot uint64, predecessorDigest uint32) []byte {
	data := (&repostate.SlotRecord{Slot: slot, Stamp: repostate.Stamp{WriterID: 1}, Version2Digest: predecessorDigest}).Encode()
	return frame.Encode("PLSL", 2, data[5:len(data)-4])
}
