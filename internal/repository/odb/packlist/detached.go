package packlist

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A busy repository outgrows the 32 bits of a Location within two days. So its old packs are detached: each has an
// ordinal but no locations, until a request finds an object in it, and starts again on a list that has located it.
// The placeholder of a cohort is always detached, and the request starts again on a list with its members.
const (
	// MaxLocatedObjectCount bounds the locations that the live packs have at first, and again those that a request adds.
	// The other half of the range is for the preferred packs, which may repeat them.
	MaxLocatedObjectCount = 1<<30 - 1<<26
)

// ErrTooManyObjects reports a request that needs more old packs than a List can number.
var ErrTooManyObjects = errors.New("the request reads too many objects")

// DetachedError reports that an operation needs packs that have no locations. It may succeed after List.LocatePacks.
type DetachedError struct{ Packs []*repostate.Pack }

func (e *DetachedError) Error() string {
	return fmt.Sprintf("%d packs have no locations, the first %s", len(e.Packs), e.Packs[0].Key)
}

// numbering selects the packs without a filter that have locations. In the zero value, all have.
type numbering struct {
	// The segments before firstSegmentSlot are detached, and the other packs before firstSlot, except those in addedCounts.
	firstSegmentSlot, firstSlot uint64
	// addedCounts holds the ObjectCount of each pack that the request has needed, by its key. It is immutable.
	addedCounts map[string]uint32
}

// newNumbering prefers the segments, which hold the default branch, and then the newest packs.
func newNumbering(live []*repostate.Pack, objectCount int64, addedCounts map[string]uint32) numbering {
	remainingCount := int64(MaxLocatedObjectCount)
	if objectCount <= remainingCount {
		return numbering{}
	}
	findFirstSlot := func(isSegment bool) uint64 {
		for _, listed := range slices.Backward(live) {
			if storedpack.IsOptimized(listed.Summary) == isSegment && !listed.IsCohort() {
				if remainingCount -= int64(listed.ObjectCount); remainingCount < 0 {
					return listed.Slot + 1
				}
			}
		}
		return 0
	}
	return numbering{findFirstSlot(true), findFirstSlot(false), addedCounts}
}

func (n *numbering) isDetached(listed *repostate.Pack) bool {
	if listed.IsCohort() || listed.Slot >= max(n.firstSegmentSlot, n.firstSlot) {
		return listed.IsCohort()
	}
	firstSlot := n.firstSlot
	if storedpack.IsOptimized(listed.Summary) {
		firstSlot = n.firstSegmentSlot
	}
	return listed.Slot < firstSlot && n.addedCounts[listed.Key] == 0
}

func (n *numbering) computeStarts(packs []*repostate.Pack) []Location {
	starts := make([]Location, len(packs)+1)
	for index, listed := range packs {
		if starts[index+1] = starts[index]; !n.isDetached(listed) {
			starts[index+1] += listed.ObjectCount
		}
	}
	return starts
}

// CheckLocated returns a *DetachedError if a pack at one of ordinals has no locations.
func (l *List) CheckLocated(ordinals ...int) error {
	var detached []*repostate.Pack
	for index := 0; l.live.order.hasDetachedPacks() && index < len(ordinals); index++ {
		if listed := l.GetPack(ordinals[index]); l.GetStart(ordinals[index]+1)-l.GetStart(ordinals[index]) != listed.ObjectCount {
			detached = append(detached, listed)
		}
	}
	if detached == nil {
		return nil
	}
	return &DetachedError{detached}
}

// LocatePacks returns a list of the live packs of l in which those of cause have locations. It returns cause if they already have.
func (l *List) LocatePacks(cause *DetachedError) (*List, error) {
	known := l.live.order.numbering.addedCounts
	addedCounts := make(map[string]uint32, len(known)+len(cause.Packs))
	maps.Copy(addedCounts, known)
	for _, listed := range cause.Packs {
		addedCounts[listed.Key] = listed.ObjectCount
	}
	var total int64
	for _, count := range addedCounts {
		total += int64(count)
	}
	if total > MaxLocatedObjectCount {
		return nil, fmt.Errorf("%w: its %d old packs hold %d, and the limit is %d; fetch fewer branches at once", ErrTooManyObjects, len(addedCounts), total, MaxLocatedObjectCount)
	}
	if len(addedCounts) == len(known) || !l.live.order.hasDetachedPacks() {
		return nil, cause
	}
	return newList(l.Format, l.Live, l.GetRuns(), l.UnreadableKeys, addedCounts), nil
}
