package packreader

import (
	"context"
	"math/bits"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

const (
	// MaxPendingIDs bounds the IDs that are collected for one pass over the lookup tables.
	MaxPendingIDs = 1 << 17
	// maxLookupPasses overrides that bound for a large set, whose plan needs more memory than its IDs.
	maxLookupPasses = 8
	// A scan of all lookup tables is cheaper than searches from minScannedCopies locations
	// on, if those are at least 1/maxScanRatio of all objects: see journal/clone-isolation.md.
	minScannedCopies = 2048
	maxScanRatio     = 64
	// keyFilterBits is the least number of bits per object of the scan's filter, and so the reciprocal of its error rate.
	keyFilterBits = 32
	// The scan takes keyRangeCount ranges of keys in turn, so that its filter stays in the CPU's cache.
	keyRangeCount = 32
	keyRangeSize  = 1 << 32 / keyRangeCount
)

// FindLowestLocations returns the lowest location of the object at each of
// copies. Only in the first pack is a location known to be the lowest.
func (l *Locator) FindLowestLocations(ctx context.Context, copies *roaring.Bitmap) (*roaring.Bitmap, error) {
	if copies.IsEmpty() || copies.Maximum() < l.index.Packs.GetStart(1) {
		return copies, nil
	}
	lowest, err := l.FindLowestLocationsOfEach(ctx, copies)
	if err != nil {
		return nil, err
	}
	return lowest[0], nil
}

// FindLowestLocationsOfEach is FindLowestLocations for each of sets, at the cost of one call for their union.
func (l *Locator) FindLowestLocationsOfEach(ctx context.Context, sets ...*roaring.Bitmap) (lowest []*roaring.Bitmap, _ error) {
	later := l.index.Packs.RemoveFirstPack(roaring.FastOr(sets...))
	known, err := l.loadSegmentDuplicates(ctx, later)
	if err != nil {
		return nil, err
	}
	later.RemoveRange(0, uint64(known.end))
	var found segmentDuplicates
	err = l.visitDuplicates(ctx, later, func(duplicate, original packlist.Location) {
		found.duplicates, found.originals = append(found.duplicates, duplicate), append(found.originals, original)
	})
	for _, copies := range sets {
		lowest = append(lowest, found.replaceDuplicates(known.replaceDuplicates(copies)))
	}
	return lowest, err
}

// visitDuplicates calls visit, in ascending order, for each of later whose object has a lower location. It consumes later.
func (l *Locator) visitDuplicates(ctx context.Context, later *roaring.Bitmap, visit func(duplicate, original packlist.Location)) error {
	if err := l.removeFirstCopies(ctx, later); err != nil {
		return err
	}
	batchSize := max(MaxPendingIDs, int(later.GetCardinality())/maxLookupPasses+1)
	for locations := range slices.Chunk(later.ToArray(), batchSize) {
		ids, err := l.index.ListIDs(ctx, packlist.NewBitmap(locations))
		if err != nil {
			return err
		}
		resolved, limits := slices.Clone(locations), slices.Clone(locations)
		for index := 0; l.index.Packs.HasIndex() && index < len(limits); index++ {
			// The index may omit this upload for the key, and the object is then known by a higher location.
			if ordinal, _ := l.index.Packs.SplitLocation(limits[index]); l.index.Packs.IsIndexedUpload(ordinal) {
				limits[index] = packlist.NoLocation
			}
		}
		err = l.visitLocationsBelow(ctx, ids, limits, func(_ *blockcache.Access, index int, at packlist.Location, _ *storedpack.Row) error {
			resolved[index] = at
			return nil
		})
		if err != nil {
			return err
		}
		for index, original := range resolved {
			if original != locations[index] {
				visit(locations[index], original)
			}
		}
	}
	return nil
}

// removeFirstCopies removes from locations most of those whose key is in no earlier pack. Its cost
// does not depend on the number of packs, in each of which a search would look for each object.
func (l *Locator) removeFirstCopies(ctx context.Context, locations *roaring.Bitmap) (err error) {
	packs := l.index.Packs
	objectCount, count := int64(packs.GetStart(packs.CountUnfilteredPacks())), int64(locations.GetCardinality())
	if objectCount == 0 || count < max(minScannedCopies, objectCount/maxScanRatio) {
		return nil
	}
	access := l.index.Blocks.NewAccess(ctx)
	rangesPerRound := uint32(min(max(keyRangeCount*l.index.Blocks.GetRoundBytes()/(objectCount*storedpack.LookupBytesPerObject), 1), keyRangeCount))
	var scanned []*storedpack.Pack
	// The upper bits of a key select its bit, so the sorted tables pass over the filter in order.
	shift := 32 - min(bits.Len64(uint64(objectCount*keyFilterBits)), 32)
	seenKeys := make([]uint64, keyRangeSize>>shift/64+1)
	firstCopies := make([]uint64, objectCount/64+1)
	for keyRange := range uint32(keyRangeCount) {
		clear(seenKeys)
		if err == nil && keyRange%rangesPerRound == 0 {
			scanned, err = l.loadLookupTables(access, int64(keyRange), int64(rangesPerRound))
		}
		for ordinal := 0; err == nil && ordinal < len(scanned); ordinal++ {
			start, firstKey := packs.GetStart(ordinal), keyRange*keyRangeSize
			err = scanned[ordinal].VisitKeys(access, firstKey, firstKey+keyRangeSize-1, func(key, position uint32) {
				index, at := key%keyRangeSize>>shift, start+position
				word, bit := &seenKeys[index/64], uint64(1)<<(index%64)
				if start > 0 && *word&bit == 0 {
					firstCopies[at/64] |= 1 << (at % 64)
				}
				*word |= bit
			})
		}
	}
	locations.AndNot(roaring.FromDense(firstCopies, false))
	return err
}

// loadLookupTables returns the unfiltered packs, and loads the likely pairs of rangeCount key ranges from firstRange on.
func (l *Locator) loadLookupTables(access *blockcache.Access, firstRange, rangeCount int64) (packs []*storedpack.Pack, _ error) {
	var spans []blockcache.Span
	for ordinal := range l.index.Packs.CountUnfilteredPacks() {
		stored, err := l.index.OpenPack(ordinal)
		if err != nil {
			return nil, err
		}
		table := stored.GetLookupSpan()
		packs, spans = append(packs, stored), append(spans, table.Slice(table.Length*firstRange/keyRangeCount, table.Length*rangeCount/keyRangeCount))
	}
	return packs, access.Require(spans...)
}
