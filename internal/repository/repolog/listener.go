package repolog

import (
	"time"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// slotListener implements logreader.Listener. It passes each applied record to the writing side of log.
type slotListener struct{ log *Log }

func (s slotListener) HandleRecord(previous *repostate.State, record *repostate.SlotRecord, state *repostate.State) (followUp func()) {
	s.log.RecentPushes.handleRecord(previous, record, state)
	s.log.tail.handleRecord(record)
	s.log.tableFollower.handleState(state)
	if s.log.recordHandler != nil {
		s.log.recordHandler(record)
	}
	s.log.Writer.DeliverVerdicts(previous, record, state)
	isOwn := s.log.Writer.IsOwnSlot(record.Stamp)
	if !isOwn {
		s.log.Runtime.ObserveWriter(time.Duration(record.ReadLatencyMilliseconds)*time.Millisecond, record.Time.ToTime())
	}
	switch {
	case isOwn:
		return func() { s.handleSlotWon(previous, record, state) }
	case record.Slot == s.log.Writer.GetProposedSlot():
		return s.log.client.options.OnRaceLost
	default:
		return nil
	}
}

func (s slotListener) handleSlotWon(previous *repostate.State, record *repostate.SlotRecord, state *repostate.State) {
	s.log.checkpointer.handleSlotWon(previous, state)
	if state.Combining { // Otherwise each batch would wait a round trip for its blocks.
		s.log.History.Checkpoints.PrefetchRefs(state.ReadRefs(repostate.RefView.RequireAll))
	}
	if onSlotWon := s.log.client.options.OnSlotWon; onSlotWon != nil {
		onSlotWon(s.log.Store.Name, record, state)
	}
}

func (s slotListener) FindLastRequiredSlot(state *repostate.State, target *repostate.Checkpoint) uint64 {
	return s.log.Writer.FindLastRequiredSlot(state, target)
}

func (s slotListener) HandleSkippedRecord(record *repostate.SlotRecord, state *repostate.State) {
	s.log.Writer.DeliverVerdicts(nil, record, state)
}

func (s slotListener) ExpectsSlotAfter(state *repostate.State) bool {
	return !s.log.Writer.IsOwnSlot(state.Stamp) || state.Combining || s.log.Writer.CountPendingUploads() > 0
}

func (s slotListener) HandleLongReplay(state *repostate.State) {
	s.log.checkpointer.startCheckpoint(state, reasonLongReplay)
}

func (s slotListener) NeedsRecords() bool { return s.log.RecentPushes.CountPushes() > 0 }
