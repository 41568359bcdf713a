package pruning

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxUnscannedSlotCount bounds the slots that a plan reads after it has chosen its packs.
const maxUnscannedSlotCount = 32

// discardScan reads from the log the values that refs have lost within the retention period. It reads each slot
// once, for all attempts of a run and for both phases of each, and stores long ranges as discard lists for later runs.
type discardScan struct {
	run *job.Run
	// history identifies the log that was read. A repair or a new repository of the name starts the scan again.
	history scannedHistory
	// lastSlot is the last slot that was read.
	lastSlot uint64
	// recentSlot is the last slot whose time was within the period, or 0. No later slot counts as older.
	recentSlot uint64
	values     []discardedValue
	// unstored holds the last slots that were read from the log.
	unstored discardList
}

type scannedHistory struct {
	createdSlot, resetSlot uint64
	format                 object.Format
}

// discardedValue is retained for as long as slot is. That is the slot that discarded id or, if its time is too old, a recentSlot before it.
type discardedValue struct {
	id   object.ID
	slot uint64
}

// readToHead scans the log until it has nearly reached the head, and returns the state of that head. The scan of a long log
// must precede the choice of packs, since collection deletes a replaced pack after the grace period.
func (s *discardScan) readToHead(ctx context.Context, state *repostate.State) (_ *repostate.State, err error) {
	for previousCount := uint64(math.MaxUint64); ; {
		unscannedCount := state.LastDiscardSlot - min(state.LastDiscardSlot, s.getNextSlot(state)-1)
		if unscannedCount <= maxUnscannedSlotCount || unscannedCount >= previousCount { // The log may grow faster than it is read.
			return s.run.ExpandState(ctx, state)
		}
		previousCount = unscannedCount
		if err = s.readSlots(ctx, state); err != nil {
			return nil, err
		}
		if state, err = s.run.ReadState(ctx); err != nil {
			return nil, err
		}
	}
}

// listValues returns the values that state retains, none of which was discarded in or before prunedThroughSlot.
func (s *discardScan) listValues(ctx context.Context, state *repostate.State) (ids []object.ID, prunedThroughSlot uint64, _ error) {
	if err := s.readSlots(ctx, state); err != nil {
		return nil, 0, err
	}
	prunedThroughSlot = state.Slot
	for _, value := range s.values {
		if value.slot >= s.getFirstSlot(state) {
			ids, prunedThroughSlot = append(ids, value.id), min(prunedThroughSlot, value.slot-1)
		}
	}
	return ids, prunedThroughSlot, nil
}

// getFirstSlot returns the first slot whose values state may retain. A purge gives up younger values than the period.
// If its Retire kept them, no later pruning would be due.
func (s *discardScan) getFirstSlot(state *repostate.State) uint64 {
	return max(state.PrunedThroughSlot, s.run.Policy.LastPurgedSlot) + 1
}

func (s *discardScan) getNextSlot(state *repostate.State) uint64 {
	return max(s.getFirstSlot(state), s.lastSlot+1)
}

func (s *discardScan) getPeriod() time.Duration {
	if s.run.Policy.LastPurgedSlot > 0 {
		return math.MaxInt64
	}
	return s.run.Policy.Retention
}

// readSlots continues the scan through state.LastDiscardSlot. After an error, the next call continues at the same slot.
func (s *discardScan) readSlots(ctx context.Context, state *repostate.State) error {
	if history := (scannedHistory{state.CreatedSlot, state.LastReset.Slot, state.Format}); history != s.history {
		*s = discardScan{run: s.run, history: history}
	}
	if s.getPeriod() == 0 {
		return nil
	}
	if s.getNextSlot(state)+minListedSlotCount > state.LastDiscardSlot {
		return s.readRecords(ctx, state, state.LastDiscardSlot)
	}
	if err := s.readStoredLists(ctx, state); err != nil {
		return err
	}
	if err := s.readRecords(ctx, state, state.LastDiscardSlot); err != nil {
		return err
	}
	return s.storeUnstoredSlots(ctx)
}

// readStoredLists continues the scan through the last usable list. It reads from the log the slots that no such list has.
func (s *discardScan) readStoredLists(ctx context.Context, state *repostate.State) error {
	ranges, err := s.listStoredRanges(ctx, state.Slot)
	if err != nil {
		return err
	}
	slices.SortFunc(ranges, func(left, right slotRange) int {
		return cmp.Or(cmp.Compare(left.first, right.first), cmp.Compare(right.last, left.last))
	})
	for _, stored := range ranges {
		if stored.last < s.getNextSlot(state) {
			continue
		}
		list, err := s.loadStoredList(ctx, stored)
		if err == nil && list != nil {
			err = s.readRecords(ctx, state, stored.first-1)
		}
		if err != nil {
			return err
		}
		for slot := s.getNextSlot(state); list != nil && slot <= stored.last; slot++ {
			s.addSlot(slot, list.Slots[slot-stored.first])
		}
	}
	return nil
}

func (s *discardScan) readRecords(ctx context.Context, state *repostate.State, lastSlot uint64) error {
	for s.getNextSlot(state) <= lastSlot {
		for record, err := range s.run.Repository.Log.History.ReadRecords(ctx, s.getNextSlot(state), lastSlot) {
			slot := s.getNextSlot(state)
			if errors.Is(err, repostate.ErrDamaged) && s.recentSlot == 0 && s.run.AreSuccessorsExpired(ctx, slot, s.getPeriod()) {
				s.lastSlot = slot
				break
			} else if err != nil {
				return err
			}
			discards := slotDiscards{Time: record.Time, LatestTime: record.LatestTime}
			for _, decision := range record.Decisions {
				if decision.Verdict.IsAccepted() {
					discards.IDs = append(discards.IDs, decision.Operation.ListDiscardedIDs(s.history.format)...)
				}
			}
			s.addSlot(record.Slot, discards)
			if err := s.appendToList(ctx, record, discards); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *discardScan) addSlot(slot uint64, discards slotDiscards) {
	s.lastSlot = slot
	retainedSlot, now := s.recentSlot, s.run.Clock.ReadTime()
	times := repostate.SlotRecord{Stamp: repostate.Stamp{Time: discards.Time}, LatestTime: discards.LatestTime}
	if start := s.run.GetRetentionStart(&times); !job.HasElapsed(s.getPeriod(), start, now) {
		if retainedSlot = slot; start.Before(now.Add(job.DefaultGrace)) { // A time in the future applies only to its own slot.
			s.recentSlot = slot
		}
	}
	for index := 0; retainedSlot > 0 && index < len(discards.IDs); index++ {
		s.values = append(s.values, discardedValue{discards.IDs[index], retainedSlot})
	}
}
