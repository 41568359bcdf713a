package packreader

import (
	"context"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/repository/odb/packlist"
)

// segmentDuplicates holds the objects that several of the first packs of a list have. It is immutable.
type segmentDuplicates struct {
	// end is the first location after those packs.
	end packlist.Location
	// originals has the lowest location of each of duplicates.
	duplicates, originals []packlist.Location
}

// duplicatesVariant keys a segmentDuplicates by the keys of its packs.
type duplicatesVariant string

// loadSegmentDuplicates returns the duplicates among the optimized packs, which change far less often than
// the other packs. Unless they are cached, or many of copies lie in those packs, it returns the zero value.
func (l *Locator) loadSegmentDuplicates(ctx context.Context, copies *roaring.Bitmap) (known segmentDuplicates, _ error) {
	packs := l.index.Packs
	count := packs.CountOptimizedPacks()
	if count < 2 {
		return known, nil
	}
	packKeys := packs.JoinOptimizedKeys()
	key, end := NewDerivedKey(packs, 0, duplicatesVariant(packKeys)), packs.GetStart(count)
	known, isCached := GetDerived[segmentDuplicates](l.derived, key)
	if isCached || copies.Rank(end-1) < uint64(max(minScannedCopies, end/maxScanRatio)) {
		return known, nil
	}
	later := roaring.New()
	later.AddRange(uint64(packs.GetStart(1)), uint64(end))
	known.end = end
	err := l.visitDuplicates(ctx, later, func(duplicate, original packlist.Location) {
		known.duplicates, known.originals = append(known.duplicates, duplicate), append(known.originals, original)
	})
	if err == nil {
		l.derived.Set(key, known, len(packKeys)+8*cap(known.duplicates))
	}
	return known, err
}

// replaceDuplicates returns copies, with the original in place of each known duplicate.
func (d segmentDuplicates) replaceDuplicates(copies *roaring.Bitmap) *roaring.Bitmap {
	lowest := copies.Clone()
	if copies.IsEmpty() {
		return lowest
	}
	var originals []packlist.Location
	index, _ := slices.BinarySearch(d.duplicates, copies.Minimum())
	for last := copies.Maximum(); index < len(d.duplicates) && d.duplicates[index] <= last; index++ {
		if lowest.CheckedRemove(d.duplicates[index]) {
			originals = append(originals, d.originals[index])
		}
	}
	lowest.Or(packlist.NewBitmap(originals))
	return lowest
}
