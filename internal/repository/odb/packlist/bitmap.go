package packlist

import (
	"github.com/RoaringBitmap/roaring/v2"
)

// NewBitmap is roaring.BitmapOf for many unordered locations.
func NewBitmap(locations []Location) *roaring.Bitmap {
	if len(locations) < 1024 {
		return roaring.BitmapOf(locations...)
	}
	var dense DenseBitmap
	for _, at := range locations {
		dense.Add(at)
	}
	return roaring.FromDense(dense, true)
}

// DenseBitmap collects many locations faster than a roaring.Bitmap.
type DenseBitmap []uint64

func (b *DenseBitmap) Add(at Location) {
	if missingCount := int(at/64) + 1 - len(*b); missingCount > 0 {
		*b = append(*b, make([]uint64, missingCount)...)
	}
	(*b)[at/64] |= 1 << (at % 64)
}
