package logreader

import (
	"context"

	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The slots that may hold a verdict cannot be applied if they need a lost ref table, except after a replay of the
// whole log. So the authors take their verdicts from the records. See journal/bugs/paused-pusher-replays-log.md.

// maxReplayedSlotCount takes about 8 round trips. Up to it the replay is kept, which gives each result its own state.
const maxReplayedSlotCount = 8 * logstore.MaxConcurrentReads

// skipRequiredSlots skips to the full checkpoint, and passes the records up to lastRequiredSlot to the Listener. It does nothing unless they continue the applied state.
func (a *recordApplier) skipRequiredSlots(ctx context.Context, checkpoint *repostate.Checkpoint, lastRequiredSlot uint64) {
	state := a.applied.getState()
	if state.Slot <= maxReplayedSlotCount {
		return
	}
	var records []*repostate.SlotRecord
	previous := state.GetPosition()
	for record, err := range a.history.ReadCachedRecords(ctx, state.Slot+1, lastRequiredSlot) {
		if err != nil || record.PredecessorHash != previous.Hash {
			return
		}
		records, previous = append(records, record), record.GetPosition()
	}
	if len(records) == 0 {
		return
	}
	// The store may have lost those slots, and checkpoint may be of the history that replaced them.
	if last := records[len(records)-1]; a.checks.ConfirmRecord(ctx, last) == nil {
		a.applied.skipRecords(records, checkpoint)
	}
}

// skipRecords is publishCheckpoint for a full checkpoint, if records holds every required slot after the state.
func (a *appliedLog) skipRecords(records []*repostate.SlotRecord, checkpoint *repostate.Checkpoint) {
	a.mutex.Lock()
	defer a.applyRecordsAndUnlock()
	state := a.current.State
	if checkpoint.Metadata.Slot <= state.Slot || checkpoint.Metadata.LastReset.Slot != state.LastReset.Slot ||
		a.listener.FindLastRequiredSlot(state, checkpoint) > records[len(records)-1].Slot {
		return
	}
	a.applyCheckpointLocked(checkpoint)
	for _, record := range records {
		if record.Slot > state.Slot {
			a.listener.HandleSkippedRecord(record, a.current.State)
		}
	}
}
