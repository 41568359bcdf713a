package commit

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A request that waited at a paused or cut-off instance may have been repeated elsewhere, and that copy rolled back.
// Its first head then includes slots that its client never observed. See journal/late-writes.md.

const (
	// maxWriteDelay is the age from which a write no longer takes its first head for the one at its arrival.
	maxWriteDelay = 2 * time.Second
	// maxLifecycleDelay replaces it for a write that concerns a whole repository.
	maxLifecycleDelay = time.Second
)

// ErrUnorderedChange refuses a late write. It rests on clocks, so it is no final verdict, and the client may retry.
var ErrUnorderedChange = errors.New("the repository changed while the request was delayed, and nothing was applied by this attempt")

// CheckOrder returns ErrUnorderedChange if the write is late, and a dependency of operation changed in a slot that
// follows the arrival, or in a slot of unproven order that operation could undo. Commit calls it before each attempt.
// A write with a short stall gets that check only for the changes during it. It sends no store request unless one of those holds, and a dependency changed after the head known at the arrival.
func (w *Write) CheckOrder(ctx context.Context, operation *repostate.Operation) error {
	headSlot, isLate := w.GetObservedSlot(), w.isLate(getMaxDelay(operation))
	if !isLate && w.getStallEnd() == 0 || headSlot == w.request.Precondition.head.knownSlot || operation.Refusal != nil {
		return nil
	}
	var err error
	state := w.log.Reader.GetState()
	if state.Slot < headSlot {
		if state, err = w.log.ReadState(ctx, repolog.Fresh); err != nil {
			return err
		}
	}
	var dependencies []repostate.Dependency
	knownSlot := w.request.Precondition.head.knownSlot
	err = w.log.ReadRefs(ctx, state, func(refs repostate.RefView) { dependencies = refs.ListDependencies(operation, knownSlot) })
	if err == nil && !isLate {
		dependencies, err = w.selectChangesDuringStall(ctx, dependencies, headSlot)
	}
	if err != nil || len(dependencies) == 0 {
		return err
	}
	if knownSlot, err = w.findKnownSlot(ctx, headSlot, getMaxDelay(operation)); err != nil {
		return err
	}
	dependencies = slices.DeleteFunc(dependencies, func(dependency repostate.Dependency) bool { return dependency.ChangedSlot <= knownSlot })
	if len(dependencies) == 0 {
		return nil
	}
	order, err := w.orderSlots(ctx, knownSlot, headSlot)
	if err != nil {
		return err
	}
	for _, dependency := range dependencies {
		if isViolated, err := w.mayViolate(ctx, state, order, dependency); err != nil {
			return err
		} else if isViolated {
			return w.refuseLateWrite(ctx)
		}
	}
	return nil
}

// mayViolate is the rule for late writes.
func (w *Write) mayViolate(ctx context.Context, state *repostate.State, order *slotOrder, dependency repostate.Dependency) (bool, error) {
	changedSlot, err := w.findChange(ctx, order, dependency)
	if err != nil || changedSlot <= order.lastEarlierSlot {
		return false, err
	}
	followsArrival, err := w.followsArrival(ctx, order, changedSlot)
	switch {
	case err != nil:
		return false, err
	case dependency.IsOverwritten:
		return true, nil
	case !dependency.IsRef && (followsArrival || w.request.Precondition.head.followsUpload()):
		return true, nil // An upload that was stored long before the change was read is meant for the earlier repository or setting.
	case len(dependency.CopyEffects) == 0:
		return false, nil
	}
	// A push of a commit that the repository never had repeats nothing, whatever happened to its ref.
	hints := w.request.CopyHints.selectUpdates(dependency.Updates)
	lastSlot, lossSlot, err := w.limitCopySearch(ctx, hints, state, order, changedSlot)
	if err != nil || followsArrival && lastSlot == changedSlot {
		return true, err
	}
	query := slotQuery{ids: hashEffects(dependency.CopyEffects), afterSlot: order.lastOldSlot}
	for current := state; ; {
		copySlot, err := w.committer.effects.findSlot(ctx, query, lastSlot)
		if err != nil || copySlot == 0 || copySlot >= lossSlot || lossSlot != state.DeletedSlot || !hasDeletionPin(current, lossSlot) || len(dependency.Updates) == 0 {
			return copySlot > 0, err
		}
		// The slot belongs to a deleted repository, whose objects show whether it can hold a copy.
		if state, err = w.log.History.LoadStateAt(ctx, lossSlot-1); err != nil {
			return false, err
		}
		if lastSlot, lossSlot, err = w.limitCopySearch(ctx, hints, state, order, copySlot); err != nil {
			return false, err
		}
	}
}

// findChange returns the last slot up to the first head that changed dependency. It may return 0 for one that precedes the arrival.
func (w *Write) findChange(ctx context.Context, order *slotOrder, dependency repostate.Dependency) (uint64, error) {
	if dependency.Change != nil {
		query := slotQuery{ids: hashEffects([]repostate.Effect{*dependency.Change}), afterSlot: order.lastEarlierSlot}
		return w.committer.effects.findSlot(ctx, query, min(dependency.ChangedSlot, order.headSlot))
	}
	if dependency.ChangedSlot > order.headSlot { // The log rejects the write.
		return 0, nil
	}
	return dependency.ChangedSlot, nil
}

// limitCopySearch is CopyHints.limitSearch after lossSlot, the last slot in which state may have dropped objects, or 0 if that precedes
// every copy. Whatever drops objects raises the validation floor, but so do a split and the fence of an unfinished fork.
func (w *Write) limitCopySearch(ctx context.Context, hints CopyHints, state *repostate.State, order *slotOrder, horizon uint64) (lastSlot, lossSlot uint64, err error) {
	if hints.LacksSharedObject == nil {
		return horizon, 0, nil
	}
	query := slotQuery{ids: []uint64{objectLossID}, afterSlot: order.lastOldSlot}
	if lossSlot, err = w.committer.effects.findSlot(ctx, query, state.ValidationFloor); err == nil {
		lastSlot, err = hints.limitSearch(ctx, state, lossSlot, horizon)
	}
	return lastSlot, lossSlot, err
}

// hasDeletionPin reports whether current still pins a repository that was deleted in slot.
func hasDeletionPin(current *repostate.State, slot uint64) bool {
	return slices.ContainsFunc(current.Pins, func(pin repostate.Pin) bool { return pin.Holder == "" && pin.Slot == slot })
}

// CheckRecords is CheckOrder for a dependency that needs git objects, as that of a merge does. It calls isConflict,
// newest first, for the slots up to lastSlot that follow the stated slot or, for a late write, that are
// up to the first head and do not provably precede the arrival. Only a stated slot gives a rejection.
func (w *Write) CheckRecords(ctx context.Context, lastSlot uint64, isConflict func(*repostate.SlotRecord) (bool, error)) (repostate.Verdict, error) {
	afterSlot, isStated := w.GetObservedSlot(), w.request.Precondition.ObservedSlot != nil
	if verdict, err := w.CheckStatedSlot(ctx); err != nil || !verdict.IsAccepted() {
		return verdict, err
	}
	if !isStated {
		var err error
		lastSlot = min(lastSlot, afterSlot)
		if afterSlot, err = w.findEarlierSlot(ctx, lastSlot); err != nil {
			return repostate.Verdict{}, err
		}
	}
	for record, err := range w.log.History.ReadRecordsBackward(ctx, afterSlot+1, lastSlot) {
		hasConflict := true
		if err == nil && !record.IsLost {
			hasConflict, err = isConflict(record)
		}
		switch {
		case err != nil:
			return repostate.Verdict{}, err
		case hasConflict && isStated:
			return rejectConflict(record), nil
		case hasConflict:
			return repostate.Verdict{}, w.refuseLateWrite(ctx)
		}
	}
	return repostate.Verdict{}, nil
}

// findEarlierSlot returns the last slot that counts as earlier than the arrival, or lastSlot, which is at most the first head.
func (w *Write) findEarlierSlot(ctx context.Context, lastSlot uint64) (uint64, error) {
	if !w.isLate(maxWriteDelay) || lastSlot <= w.request.Precondition.head.knownSlot {
		return w.findSlotBeforeStall(ctx, lastSlot)
	}
	headSlot := w.GetObservedSlot()
	knownSlot, err := w.findKnownSlot(ctx, headSlot, maxWriteDelay)
	if err != nil || lastSlot <= knownSlot {
		return lastSlot, err
	}
	order, err := w.orderSlots(ctx, knownSlot, headSlot)
	if err != nil {
		return 0, err
	}
	return order.lastEarlierSlot, nil
}

// CheckLaterRecords is CheckRecords for a change that is no rollback of a copy, and that a client often makes just before its request. It covers
// the slots up to lastSlot that follow the observed slot and, for a late write, those that the clocks place after the arrival.
func (w *Write) CheckLaterRecords(ctx context.Context, lastSlot uint64, isConflict func(*repostate.SlotRecord) (bool, error)) (repostate.Verdict, error) {
	observedSlot := w.GetObservedSlot()
	earlierSlot, err := w.findEarlierSlot(ctx, min(lastSlot, observedSlot))
	if err != nil {
		return repostate.Verdict{}, err
	}
	order := &slotOrder{lastProbablyEarlierSlot: earlierSlot, lastUnorderedSlot: earlierSlot}
	if earlierSlot >= min(lastSlot, observedSlot) {
		order.lastProbablyEarlierSlot = observedSlot
	} else if w.order != nil { // The write is late.
		order = w.order
	}
	for record, err := range w.log.History.ReadRecordsBackward(ctx, order.lastProbablyEarlierSlot+1, lastSlot) {
		hasConflict := true
		if err == nil && !record.IsLost {
			hasConflict, err = isConflict(record)
		}
		if err == nil && hasConflict && record.Slot <= observedSlot {
			if hasConflict, err = w.followsArrival(ctx, order, record.Slot); hasConflict {
				err = w.refuseLateWrite(ctx)
			}
		}
		if err != nil {
			return repostate.Verdict{}, err
		} else if hasConflict {
			return rejectConflict(record), nil
		}
	}
	return repostate.Verdict{}, nil
}

func rejectConflict(record *repostate.SlotRecord) repostate.Verdict {
	return repostate.Verdict{Code: repostate.Stale, ChangedSlot: record.Slot, Message: "stale info: a conflicting change follows the observed slot"}
}

func (w *Write) isLate(maxDelay time.Duration) bool {
	precondition := w.request.Precondition
	return precondition.head != nil &&
		(!precondition.PausedAt.IsZero() || time.Since(precondition.ArrivedAt) >= maxDelay || precondition.head.followsUpload())
}

func getMaxDelay(operation *repostate.Operation) time.Duration {
	if operation.Push != nil || operation.AddLFSObjects != nil || operation.Configure != nil {
		return maxWriteDelay
	}
	return maxLifecycleDelay
}

// refuseLateWrite returns ErrUnorderedChange. With an idempotency key the outcome is unknown, because another copy
// may be applied. A balancer would also resend the request after status 503, and that copy would arrive in time.
func (w *Write) refuseLateWrite(ctx context.Context) error {
	refusal := ErrUnorderedChange
	if w.request.ID != 0 {
		refusal = markOutcomeUnknown(refusal)
	}
	if w.request.CheckAccess != nil { // A revoked credential must not be told to retry.
		return cmp.Or(w.request.CheckAccess(ctx), refusal)
	}
	return refusal
}

var effectSeed = maphash.MakeSeed()

// objectLossID marks the slots with an operation that may drop objects, in the index of effects.
var objectLossID = maphash.String(effectSeed, "object loss")

func hashEffect(effect repostate.Effect) uint64 { return maphash.Comparable(effectSeed, effect) }

func hashEffects(effects []repostate.Effect) []uint64 {
	hashes := make([]uint64, len(effects))
	for index, effect := range effects {
		hashes[index] = hashEffect(effect)
	}
	return hashes
}

func appendEffectHashes(hashes []uint64, operation *repostate.Operation) []uint64 {
	for effect := range operation.IterateEffects() {
		hashes = append(hashes, hashEffect(effect))
	}
	if operation.MayDropObjects() {
		hashes = append(hashes, objectLossID)
	}
	return hashes
}
