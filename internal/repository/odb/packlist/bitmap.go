package packlist

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
)

// maxWordsPerLocation bounds a dense bitmap. The few locations of a request may be spread over a billion.
const maxWordsPerLocation = 8

// NewBitmap is roaring.BitmapOf for many unordered locations.
func NewBitmap(locations []Location) *roaring.Bitmap {
	if len(locations) < 1024 {
		return roaring.BitmapOf(locations...)
	}
	wordCount := int(slices.Max(locations)/64) + 1
	if wordCount > maxWordsPerLocation*len(locations) {
		return roaring.BitmapOf(slices.Sorted(slices.Values(locations))...)
	}
	words := make([]uint64, wordCount)
	for _, at := range locations {
		words[at/64] |= 1 << (at % 64)
	}
	return roaring.FromDense(words, true)
}
