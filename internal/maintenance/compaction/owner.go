package compaction

import (
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A merge that is still due after minTakeoverSlots, plus one slot for every so many input bytes, passes to another instance.
const (
	minTakeoverSlots          = 64
	mergeBytesPerTakeoverSlot = 256 << 10
)

// findOwnerPack returns the pack whose submitter starts the merge of g, or nil if the last slot of state did not complete g.
// That is the group's last push, because the submitter of a merged pack is the instance that has just merged.
func (g mergeGroup) findOwnerPack(state *repostate.State) *repostate.Pack {
	if g.getLastSlot() != state.Slot {
		return nil
	}
	if g.optimize { // Its inputs may all be older than the slot.
		return state.Packs[len(state.Packs)-1]
	}
	for _, pack := range slices.Backward(g.packs) {
		if isPush := pack.Contents == (repostate.SequenceRange{}); isPush && pack.Slot == state.Slot {
			return pack
		}
	}
	return g.packs[len(g.packs)-1]
}

// isTakenOverIn reports whether the writer of slot starts the merge of g, whose owner is presumed to have failed.
// The writer owns no merge earlier, since all pushes of a burst wait for it. A repack is taken over after TakeoverPeriod instead.
func (g mergeGroup) isTakenOverIn(slot uint64) bool {
	age := slot - g.getLastSlot()
	return !g.optimize && age > 0 && age%uint64(minTakeoverSlots+job.SumSizes(g.packs)/mergeBytesPerTakeoverSlot) == 0
}
