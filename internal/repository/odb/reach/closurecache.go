package reach

import (
	"unsafe"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// minCachedClosureSize is the smallest closure whose cache entry is cheaper than a walk.
const minCachedClosureSize = 8

// checkoutVariant keys the []packRanges of a tree. A closure from before the layers existed would not use them.
type checkoutVariant struct{ omitsBlobs, hasLayers bool }

// packRanges is the part of a closure that is in one pack.
type packRanges struct {
	pack   *repostate.Pack
	ranges []positionRange
}

type positionRange struct{ first, end uint32 }

// closureCache shares the closures of trees between requests, whose lists may number the same packs differently.
type closureCache struct {
	reader  *packreader.Reader
	variant checkoutVariant
	// starts maps a pack to its first location, or to NoLocation if it is absent or unreadable. It is filled on demand.
	starts map[*repostate.Pack]packlist.Location
}

func newClosureCache(reader *packreader.Reader, omitsBlobs bool) *closureCache {
	return &closureCache{reader: reader, variant: checkoutVariant{omitsBlobs, reader.Packs.HasLayers()}, starts: map[*repostate.Pack]packlist.Location{}}
}

// getClosure returns nil unless the closure of the tree at a location is cached, and the reader has all its packs.
func (c *closureCache) getClosure(at packlist.Location) *roaring.Bitmap {
	parts, isFound := packreader.GetDerived[[]packRanges](c.reader.Derived, packreader.NewDerivedKey(c.reader.Packs, at, c.variant))
	if !isFound {
		return nil
	}
	var locations []packlist.Location
	for _, part := range parts {
		start, isListed := c.findStart(part.pack)
		if !isListed {
			return nil
		}
		for _, positions := range part.ranges {
			for position := positions.first; position < positions.end; position++ {
				locations = append(locations, start+position)
			}
		}
	}
	return roaring.BitmapOf(locations...)
}

func (c *closureCache) findStart(pack *repostate.Pack) (packlist.Location, bool) {
	start, isKnown := c.starts[pack]
	if packs := c.reader.Packs; !isKnown {
		ordinal, isListed := packs.FindOrdinal(pack)
		start = packs.JoinLocation(ordinal, 0, isListed && ordinal < packs.CountReadablePacks() && packs.CheckLocated(ordinal) == nil)
		c.starts[pack] = start
	}
	return start, start != packlist.NoLocation
}

func (c *closureCache) setClosure(at packlist.Location, closure *roaring.Bitmap) {
	if closure.GetCardinality() < minCachedClosureSize {
		return
	}
	var parts []packRanges
	packs, byteCount := c.reader.Packs, 0
	for first, end := range closure.Ranges() {
		for uint64(first) < end {
			ordinal, position := packs.SplitLocation(first)
			if listed := packs.GetPack(ordinal); len(parts) == 0 || parts[len(parts)-1].pack != listed {
				parts, byteCount = append(parts, packRanges{pack: listed}), byteCount+int(unsafe.Sizeof(packRanges{}))
			}
			count, part := min(packlist.Location(end), packs.GetStart(ordinal+1))-first, &parts[len(parts)-1]
			part.ranges, byteCount = append(part.ranges, positionRange{position, position + count}), byteCount+int(unsafe.Sizeof(positionRange{}))
			first += count
		}
	}
	c.reader.Derived.Set(packreader.NewDerivedKey(packs, at, c.variant), parts, 2*byteCount) // The slices have spare capacity.
}
