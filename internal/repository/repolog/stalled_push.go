package repolog

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// An instance without replies from the store cannot tell whether a change preceded a push. It can tell whether the push may
// have been repeated and rolled back: one of its refs must have left its old value, and the repository must have its objects.
// See journal/bug-own-branch-fails-after-stall.md and journal/bug-partitioned-body-reverts-rollback.md.

const (
	// maxFirstHeadDelay is how long after a request's arrival a head may still be taken as the one at its arrival.
	maxFirstHeadDelay = 2 * slowBodyDelay
	// maxClockDifference bounds the search for a rollback. Each instance follows the store's clock once it is 30 s off.
	maxClockDifference = 2 * time.Minute
	// maxUnsampledClockSkew covers the whole seconds of modification times, and the duration of a write.
	maxUnsampledClockSkew = 3 * time.Second
	// maxRepetitionRefCount bounds the memory that a push takes in the requestIndex.
	maxRepetitionRefCount = 16
)

// stalledPush holds the old value of each ref of a push.
type stalledPush map[string]object.ID

func newStalledPush(push *repostate.Push) stalledPush {
	oldIDs := make(stalledPush, len(push.Updates))
	for _, update := range push.Updates {
		oldIDs[update.Name] = update.Old
	}
	return oldIDs
}

func (p stalledPush) changesRef(update repostate.RefUpdate) bool {
	_, isOwn := p[update.Name]
	return isOwn && update.Old != update.New
}

func (p stalledPush) leavesOldValue(update repostate.RefUpdate) bool {
	return p.changesRef(update) && (update.Old == p[update.Name] || update.Old.IsZero() && p[update.Name].IsZero())
}

func hasAcceptedUpdate(decision repostate.Decision, isMatch func(repostate.RefUpdate) bool) bool {
	return decision.Verdict.IsAccepted() && decision.Operation.Push != nil && slices.ContainsFunc(decision.Operation.Push.Updates, isMatch)
}

// findRepetition returns a slot after the observed one, and up to lastSlot, that may have applied a repetition of push, or 0.
func (o *Observation) findRepetition(ctx context.Context, push stalledPush, state *repostate.State, lastSlot uint64) (uint64, error) {
	lastSlot, err := o.CopyHints.limitHorizon(ctx, state, lastSlot)
	if err != nil {
		return 0, err
	}
	observedSlot, _ := o.fixSlot()
	for record, err := range o.log.ReadRecordsBackward(ctx, observedSlot+1, lastSlot) {
		if err != nil {
			return 0, err
		}
		if slices.ContainsFunc(record.Decisions, func(decision repostate.Decision) bool { return hasAcceptedUpdate(decision, push.leavesOldValue) }) {
			return record.Slot, nil
		}
	}
	return 0, nil
}

// observeOwnChange moves the observed slot to the change that rejected operation, or returns ErrUnorderedChange.
func (o *Observation) observeOwnChange(ctx context.Context, operation *repostate.Operation, result Result) error {
	if o.isLowered || operation.Push == nil || result.Verdict.Code != repostate.Stale {
		return ErrUnorderedChange
	}
	if err := o.checkNotRolledBack(ctx, newStalledPush(operation.Push), result); err != nil {
		return err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.slot = max(o.slot, result.Verdict.ChangedSlot)
	return nil
}

// checkNotRolledBack returns ErrUnorderedChange if the change that rejected push may be its rollback, whatever the clocks say, or if a clock places it after the arrival.
func (o *Observation) checkNotRolledBack(ctx context.Context, push stalledPush, result Result) error {
	if err := o.log.checkClocksAgree(ctx, result.Verdict.ChangedSlot); err != nil {
		return err
	}
	changedSlot, maxStoreTime := result.Verdict.ChangedSlot, o.log.client.options.StoreClock.GetMaxStoreTime(o.arrival.time)
	if isLater, err := o.log.isSlotAfter(ctx, changedSlot, o.log.toWallTime(o.arrival.time), maxStoreTime); err != nil || isLater {
		return cmp.Or(err, ErrUnorderedChange)
	}
	repeatedSlot, err := o.findRepetition(ctx, push, result.State, changedSlot)
	if err == nil && repeatedSlot > 0 {
		return ErrUnorderedChange
	}
	return err
}

// checkClocksAgree returns ErrUnorderedChange if the store's clock has no sample, and the two times of slot differ by over maxUnsampledClockSkew.
// Without a sample, the local clock stands for the store's, which is wrong under skew.
func (l *Log) checkClocksAgree(ctx context.Context, slot uint64) error {
	if l.hasStoreClockSample() {
		return nil
	}
	record, err := l.ReadRecord(ctx, slot)
	if err != nil {
		return reportGap(err)
	}
	modifiedAt, err := objstore.ReadModificationTime(ctx, l.store, keys.GetSlotKey(l.name, slot))
	if err == nil && modifiedAt.Sub(record.Time.ToTime()).Abs() > maxUnsampledClockSkew {
		return ErrUnorderedChange
	}
	return err
}

// excludeRollback lowers the observed slot of a stalled request if it may follow a rollback of operation.
func (o *Observation) excludeRollback(ctx context.Context, operation repostate.Operation) error {
	o.mutex.Lock()
	arrival := o.arrival.includePause()
	slot, isLate := o.slot, o.arrival.isLateAt(time.Now())
	o.mutex.Unlock()
	if !isLate || o.isLowered || slot <= arrival.knownHead || operation.Push == nil && operation.Configure == nil || operation.Merges != nil {
		return nil
	}
	current, err := o.log.waitForPosition(ctx, func(current position) bool { return current.state.Slot >= slot })
	state := current.state
	if err == nil && state.Slot < slot {
		state, err = o.log.ReadState(ctx, Fresh)
	}
	if err != nil {
		return err
	}
	repeatedSlot, err := o.findIndexedRepetition(ctx, &operation, state, slot)
	if err == nil && repeatedSlot > 0 && operation.Push != nil {
		if mayUndo, err := o.mayUndoSingleRef(ctx, operation.Push.Updates, state, slot); err != nil || !mayUndo {
			return err
		}
	}
	if repeatedSlot > 0 {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.slot, o.isFresh, o.isLowered = repeatedSlot-1, false, true
	}
	return err
}

// mayUndoSingleRef confirms a match of findIndexedRepetition, which may pair an old repetition of one ref with a recent change of another.
// Above maxRepetitionRefCount updates it reports true, to bound the store requests.
func (o *Observation) mayUndoSingleRef(ctx context.Context, updates []repostate.RefUpdate, state *repostate.State, lastSlot uint64) (bool, error) {
	if len(updates) == 1 || len(updates) > maxRepetitionRefCount {
		return true, nil
	}
	for single := range slices.Chunk(updates, 1) {
		if slot, err := o.findIndexedRepetition(ctx, &repostate.Operation{Push: &repostate.Push{Updates: single}}, state, lastSlot); err != nil || slot > 0 {
			return true, err
		}
	}
	return false, nil
}

// findIndexedRepetition returns a slot up to lastSlot with a possible repetition of operation whose rollback may follow the arrival, or 0.
func (o *Observation) findIndexedRepetition(ctx context.Context, operation *repostate.Operation, state *repostate.State, lastSlot uint64) (uint64, error) {
	changedSlot, arrival := state.ConfiguredSlot, o.arrival.includePause()
	if operation.Push != nil {
		// A ref returns to a value only after a discard, or with the deletion of its repository.
		if max(state.LastDiscardSlot, state.DeletedSlot) <= arrival.knownHead {
			return 0, nil
		}
		if err := o.log.ReadRefs(ctx, state, func(refs repostate.RefView) { changedSlot = findLastRefChange(refs, state, operation.Push) }); err != nil {
			return 0, err
		}
	}
	if changedSlot = min(lastSlot, changedSlot); changedSlot <= arrival.knownHead {
		return 0, nil
	}
	if isEarlier, err := o.precedesTimelyHead(ctx, changedSlot); err != nil || isEarlier {
		return 0, err
	}
	lastSlot, err := o.CopyHints.selectUpdates(operation.Push).limitHorizon(ctx, state, changedSlot)
	if err != nil || lastSlot <= arrival.knownHead {
		return 0, err
	}
	cutoff := o.log.toWallTime(arrival.time).Add(-maxClockDifference)
	slots, err := o.log.requests.findRepetitions(ctx, operation, lastSlot, cutoff)
	if err != nil || len(slots) == 0 || slices.Max(slots) == 0 {
		return 0, err
	}
	if operation.Push != nil && changedSlot <= state.DeltaHorizon { // changedSlot may be only an upper bound, with the times of an unrelated write.
		if changedSlot, err = o.log.findExactRefChange(ctx, state, operation.Push, changedSlot, cutoff); err != nil || changedSlot <= arrival.knownHead {
			return 0, err
		}
		if isEarlier, err := o.precedesTimelyHead(ctx, changedSlot); err != nil || isEarlier {
			return 0, err
		}
	}
	for _, slot := range slots {
		if mayUndo, err := o.log.mayUndoRollback(ctx, slot, changedSlot, arrival); err != nil || mayUndo {
			return slot, err
		}
	}
	return 0, nil
}

// precedesTimelyHead reports whether the request stalled only after it had read its head, and the timestamp of slot is not between the arrival and that read.
func (o *Observation) precedesTimelyHead(ctx context.Context, slot uint64) (bool, error) {
	o.mutex.Lock()
	readAt := o.advancedAt
	o.mutex.Unlock()
	if o.arrival.isLateAt(readAt) {
		return false, nil
	}
	record, err := o.log.ReadRecord(ctx, slot)
	if err != nil {
		return false, reportGap(err)
	}
	writtenAt := record.Time.ToTime()
	return !writtenAt.After(o.log.toWallTime(o.arrival.time)) || writtenAt.After(o.log.toWallTime(readAt)), nil
}

// findRepetitions is findAcceptedSlot for the possible repetitions of operation. Its result is sorted, and may include 0.
func (x *requestIndex) findRepetitions(ctx context.Context, operation *repostate.Operation, lastSlot uint64, cutoff time.Time) (slots []uint64, _ error) {
	ids := appendRepetitionIDs(nil, operation)
	if operation.Push != nil {
		for _, update := range getUnindexedUpdates(operation.Push) {
			if update.Old != update.New {
				ids = append(ids, getRepetitionID(&update))
			}
		}
		slices.Sort(ids)
		slot, err := x.findUnindexedUpdate(ctx, lastSlot, cutoff, func(update *repostate.RefUpdate, _ bool) bool {
			_, found := slices.BinarySearch(ids, getRepetitionID(update))
			return found
		})
		if err != nil {
			return nil, err
		}
		slots = append(slots, slot)
	}
	for _, id := range ids {
		slot, err := x.findAcceptedSlot(ctx, id, lastSlot, cutoff)
		if err != nil {
			return nil, err
		}
		slots = append(slots, slot)
	}
	slices.Sort(slots)
	return slices.Compact(slots), nil
}

var repetitionSeed = maphash.MakeSeed()

// appendRepetitionIDs appends the IDs that operation shares with its repetitions: one for its settings, or one for the old value of each of its first refs.
func appendRepetitionIDs(ids []repostate.RequestID, operation *repostate.Operation) []repostate.RequestID {
	if operation.Configure != nil {
		return append(ids, repostate.RequestID(maphash.String(repetitionSeed, fmt.Sprint(*operation.Configure))))
	}
	for index := 0; operation.Push != nil && index < min(len(operation.Push.Updates), maxRepetitionRefCount); index++ {
		if update := &operation.Push.Updates[index]; update.Old != update.New {
			ids = append(ids, getRepetitionID(update))
		}
	}
	return ids
}

func getRepetitionID(update *repostate.RefUpdate) repostate.RequestID {
	type refValue struct {
		name string
		id   object.ID
		// isDeletion stands for the new value, because a repetition may push a descendant or build another commit.
		isDeletion bool
	}
	return repostate.RequestID(maphash.Comparable(repetitionSeed, refValue{update.Name, update.Old, update.New.IsZero()}))
}

func (l *Log) toWallTime(instant time.Time) time.Time {
	return l.client.options.ReadWallClock().Add(-time.Since(instant))
}
