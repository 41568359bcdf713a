package repolog

import (
	"context"
	"maps"
	"time"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// findLastRefChange returns a slot after which no ref of push has changed.
func findLastRefChange(refs repostate.RefView, state *repostate.State, push *repostate.Push) uint64 {
	lastSlot, lacksTombstone := findRecordedRefChange(refs, state, push)
	if len(lacksTombstone) > 0 {
		return max(lastSlot, state.DeltaHorizon)
	}
	return lastSlot
}

// findRecordedRefChange returns the last change of a ref of push that state records, and the absent refs of push without a tombstone.
func findRecordedRefChange(refs repostate.RefView, state *repostate.State, push *repostate.Push) (lastSlot uint64, lacksTombstone map[string]bool) {
	isAbsent := map[string]bool{}
	for _, update := range push.Updates {
		ref, exists := refs.Get(update.Name)
		if lastSlot = max(lastSlot, ref.Slot); !exists {
			isAbsent[update.Name], lastSlot = true, max(lastSlot, state.DeletedSlot)
		}
	}
	lacksTombstone = maps.Clone(isAbsent)
	for _, tombstone := range state.Tombstones {
		if isAbsent[tombstone.Name] {
			lastSlot = max(lastSlot, tombstone.Slot)
			delete(lacksTombstone, tombstone.Name)
		}
	}
	return lastSlot, lacksTombstone
}

// findExactRefChange is findLastRefChange, limited to lastSlot. For refs without a tombstone, it searches the slots after cutoff instead of assuming state.DeltaHorizon.
func (l *Log) findExactRefChange(ctx context.Context, state *repostate.State, push *repostate.Push, lastSlot uint64, cutoff time.Time) (uint64, error) {
	var changedSlot uint64
	var lacksTombstone map[string]bool
	if err := l.ReadRefs(ctx, state, func(refs repostate.RefView) { changedSlot, lacksTombstone = findRecordedRefChange(refs, state, push) }); err != nil {
		return 0, err
	}
	if changedSlot >= lastSlot {
		return lastSlot, nil
	}
	for refName := range lacksTombstone {
		for _, isDiscard := range []bool{false, true} {
			slot, err := l.requests.findAcceptedSlot(ctx, getRefChangeID(refName, isDiscard), lastSlot, cutoff)
			if err != nil {
				return 0, err
			}
			changedSlot = max(changedSlot, slot)
		}
	}
	slot, err := l.requests.findUnindexedUpdate(ctx, lastSlot, cutoff, func(update *repostate.RefUpdate, _ bool) bool { return lacksTombstone[update.Name] })
	return max(changedSlot, slot), err
}
