package logwriter

import (
	"context"
	"math"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commitpolicy"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// skippedSlotsTimeout bounds what readSkippedSlots adds to a slot. It admits the reads of about 300 slots.
const skippedSlotsTimeout roundTrips = 16

// proposeSlot is the commit step of every strategy. It decides planned on
// state and tries to create the next slot with the verdicts.
//
// Only a success proves what the slot holds. After any other reply the slot
// may be another writer's, this attempt's, or still empty, so the caller reads
// the log, and verdicts come only from there. A crash at any point leaves the
// slot whole or absent.
func (w *Writer) proposeSlot(ctx context.Context, state *repostate.State, planned batch) (isWon bool, err error) {
	needsSync := w.client.options.Strategy != Cooperative && state.WriterID != w.writerID
	if err := w.log.AwaitWritableSlot(ctx, state, needsSync); err != nil || w.getState().Slot > state.Slot {
		return false, err
	}
	record, err := w.decideBatch(ctx, state, planned)
	if err == nil {
		if extended := w.readSkippedSlots(ctx, state, record); extended != nil {
			record, err = w.decideBatch(ctx, extended, planned)
		}
	}
	if err != nil {
		return false, err
	}
	if len(record.Decisions) == 0 && !planned.mayBeEmpty {
		return false, nil
	}
	if len(record.Decisions) == 0 {
		record.EmptySlotCount = min(state.EmptySlotCount, math.MaxUint8-1) + 1
	}
	record.ReadLatencyMilliseconds = toMilliseconds(w.client.process.Speed.GetLatency())
	record.IntervalMilliseconds = toMilliseconds(planned.mark.SlotInterval)
	if latest := w.client.options.StoreClock.ReadLatestTime(); latest.Sub(record.Time.ToTime()) > objstore.MaxClockSkew {
		record.LatestTime = repostate.NewTimestamp(latest)
	}
	w.proposedSlot.Store(record.Slot)
	return w.log.AppendRecord(ctx, state, record, planned.isDuplicated)
}

func (w *Writer) decideBatch(ctx context.Context, state *repostate.State, planned batch) (record *repostate.SlotRecord, _ error) {
	err := w.log.ReadRefs(ctx, state, func(refs repostate.RefView) { record = refs.Decide(planned.listProposals(), w.newStamp(planned.mark)) })
	return record, err
}

// readSkippedSlots returns state with the changes of the slots that may reverse a rejection in record. It returns nil if there
// are none, or if their reads fail or exceed skippedSlotsTimeout. See journal/bugs/merge-rejected-after-checkpoint.md.
func (w *Writer) readSkippedSlots(ctx context.Context, state *repostate.State, record *repostate.SlotRecord) *repostate.State {
	firstSlot, lastSlot := state.FindSkippedSlots(record)
	if firstSlot > lastSlot {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, w.client.process.GetLatency().ToDuration(skippedSlotsTimeout))
	defer cancel()
	extended, _ := state.WithSkippedSlots(w.log.ReadRecords(ctx, firstSlot, lastSlot)) // The rejection then stands, and its author repeats the merge.
	return extended
}

func (w *Writer) newStamp(mark commitpolicy.Mark) repostate.Stamp {
	return repostate.Stamp{
		Time: repostate.NewTimestamp(w.client.options.ReadWallClock()), WriterID: w.writerID, Combining: mark.IsCombining, IsTakeover: mark.IsTakeover,
		ListingIntervalMilliseconds: toMilliseconds(mark.ListingInterval), TimeoutExtensionMilliseconds: toMilliseconds(mark.TimeoutExtension),
		LastShardedSlot: mark.LastShardedSlot, IsEstablished: mark.IsEstablished, ExclusiveMilliseconds: toMilliseconds(mark.ExclusivePeriod),
	}
}

// getMark is the inverse of newStamp, for the last applied slot.
func getMark(current Position) commitpolicy.Mark {
	stamp := current.State.Stamp
	return commitpolicy.Mark{
		IsCombining: stamp.Combining, IsTakeover: stamp.IsTakeover, SlotInterval: current.SlotInterval, LastShardedSlot: stamp.LastShardedSlot,
		ListingInterval:  time.Duration(stamp.ListingIntervalMilliseconds) * time.Millisecond,
		TimeoutExtension: time.Duration(stamp.TimeoutExtensionMilliseconds) * time.Millisecond,
		IsEstablished:    stamp.IsEstablished, ExclusivePeriod: stamp.GetExclusivePeriod(),
	}
}

func toMilliseconds(duration time.Duration) uint16 {
	return uint16(min(duration.Milliseconds(), math.MaxUint16))
}
