package packlist

import (
	"slices"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// horizonPackCount replaces NewestPackCount beside a warm index. Most objects that the index lacks are just older than its horizon.
const horizonPackCount = 8

// horizonSequence is a result of Order.getFromHorizon.
type horizonSequence struct {
	horizon uint64
	*liveSequence
}

// getFromHorizon returns the order for objects that an index with horizon lacks. It differs from getSegmentsFirst in the merged
// packs of later pushes, which hold only indexed objects unless a push had no filter. They come after the covered packs.
func (o *Order) getFromHorizon(horizon uint64) *liveSequence {
	if known := o.lastHorizon.Load(); known != nil && known.horizon == horizon {
		return known.liveSequence
	}
	var unindexed, indexed []*repostate.Pack
	for _, merged := range slices.Backward(o.trusted.merged) {
		if merged.FirstSlot > horizon {
			indexed = append(indexed, merged)
		} else {
			unindexed = append(unindexed, merged)
		}
	}
	sequence := o.newSequenceByAge(unindexed, indexed)
	o.lastHorizon.Store(&horizonSequence{horizon, sequence})
	return sequence
}

// CountLikelyPacks returns the number of first packs that a search reads on speculation, while it waits for the one at deferredOrdinal.
func (l *List) CountLikelyPacks(deferredOrdinal int) int {
	if end := l.getCoveredEnd(); deferredOrdinal < end && end < l.CountTrustedPacks() {
		return end
	}
	return l.CountReadablePacks()
}
