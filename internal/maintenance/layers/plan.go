// Package layers plans and builds the tree cache of the default branch: a stack of layers whose
// sizes fall geometrically, so that a refresh costs time per change. See journal/snapshot.md.
package layers

import (
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// RefreshInterval is the number of updates of the default branch between two refreshes.
	RefreshInterval = 8
	// sizeRatio is the smallest ratio between the size of a layer and the total size of those above it.
	sizeRatio = 4
	// recentSizeRatio replaces it for a layer of at least minRetainedBytes until that is minRetainedAge old,
	// because every instance reads its replacement again. See journal/reads-per-instance.md.
	recentSizeRatio  = 1.25
	minRetainedBytes = 4 << 20
	minRetainedAge   = 15 * time.Minute
	// minChangeBytes is the size that the changes of one refresh count as, at least.
	minChangeBytes = 64 << 10
)

// Plan describes one new layer.
type Plan struct {
	// Lower is the newest layer that stays, or the zero value.
	Lower repostate.Layer
	// Layer has no packs yet.
	Layer repostate.Layer
	// FormerHeads holds the known values of the default branch between those of the two layers, oldest first.
	FormerHeads []object.ID
	// Merged holds the layers that Layer replaces, oldest first, if all of them are usable.
	Merged []repostate.Layer
	// EstimatedBytes is the size of the layers and uploads that Layer replaces.
	EstimatedBytes int64
}

// NewPlan returns the layer that brings the tree cache of state up to date. It replaces every layer but the first usableCount.
func NewPlan(state *repostate.State, usableCount int, now time.Time) Plan {
	history := &state.HeadHistory
	plan := Plan{Layer: repostate.Layer{Slot: state.Slot, Commit: state.GetHeadID(), UpdateCount: history.UpdateCount}}
	isAbandoned := func(layer repostate.Layer) bool { return layer.IsClaim() && !layer.IsClaimedAt(now) }
	if index := slices.IndexFunc(history.Layers[:usableCount], isAbandoned); index >= 0 {
		usableCount = index
	}
	plan.EstimatedBytes = max(SumSizes(history.Uploads), minChangeBytes)
	for index, layer := range slices.Backward(history.Layers) {
		size := SumSizes(layer.Packs)
		if index < usableCount && (layer.IsClaim() || layer.Commit == plan.Layer.Commit || float64(size) >= getSizeRatio(layer, now)*float64(plan.EstimatedBytes)) {
			plan.Lower = layer
			break
		}
		plan.EstimatedBytes += size
	}
	plan.FormerHeads = keepHeadsAfter(state.ListFormerHeads(), plan.Lower, plan.Layer)
	if usableCount == len(history.Layers) {
		plan.Merged = slices.DeleteFunc(slices.Clone(history.Layers), func(layer repostate.Layer) bool { return layer.Slot <= plan.Lower.Slot })
	}
	return plan
}

// getSizeRatio returns the ratio between the size of layer and that of the layers above it, below which a refresh replaces it.
func getSizeRatio(layer repostate.Layer, now time.Time) float64 {
	if SumSizes(layer.Packs) >= minRetainedBytes && now.Sub(layer.AddedAt.ToTime()).Abs() < minRetainedAge {
		return recentSizeRatio
	}
	return sizeRatio
}

// keepHeadsAfter returns the members of formerHeads, which precede upper, that follow lower.
func keepHeadsAfter(formerHeads []object.ID, lower, upper repostate.Layer) []object.ID {
	skippedCount := max(upper.UpdateCount-lower.UpdateCount, 1) - 1
	return formerHeads[len(formerHeads)-int(min(skippedCount, uint64(len(formerHeads)))):]
}

// NewIncrement returns the plan of what p.Merged, which must not be empty, lacks.
func (p *Plan) NewIncrement() *Plan {
	top := p.Merged[len(p.Merged)-1]
	return &Plan{Lower: top, Layer: p.Layer, FormerHeads: keepHeadsAfter(p.FormerHeads, top, p.Layer)}
}

// IsBase reports whether the layer holds the whole tree.
func (p *Plan) IsBase() bool { return p.Lower.Slot == 0 }

// IsEmpty reports whether the layers that stay already hold the whole tree.
func (p *Plan) IsEmpty() bool { return p.Lower.Commit == p.Layer.Commit }

// NewOperation returns the operation that replaces the layers above p.Lower with layer, which may be nil.
func (p *Plan) NewOperation(layer *repostate.Layer) repostate.Operation {
	return repostate.Operation{
		ValidatedAt:   p.Layer.Slot,
		ReplaceLayers: &repostate.ReplaceLayers{AfterSlot: p.Lower.Slot, ThroughSlot: p.Layer.Slot, Layer: layer},
	}
}

// listHistoryPairs returns the comparisons that find the objects of p.FormerHeads, newest first.
// Each commit is compared with a neighbor whose tree is covered.
func (p *Plan) listHistoryPairs() (pairs []comparison) {
	commits := slices.Concat([]object.ID{p.Lower.Commit}, p.FormerHeads, []object.ID{p.Layer.Commit})
	for index := len(p.FormerHeads); index > 0; index-- {
		neighbor := commits[index-1]
		if p.IsBase() {
			neighbor = commits[index+1]
		}
		pairs = append(pairs, comparison{newID: commits[index], oldID: neighbor})
	}
	return pairs
}

// SumSizes returns the total size of packs.
func SumSizes(packs []*repostate.Pack) (size int64) {
	for _, pack := range packs {
		size += pack.Size
	}
	return size
}
