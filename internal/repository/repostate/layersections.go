package repostate

import "encoding/binary"

// LayerSections divides the git pack of a layer. The objects of former values of the default branch
// precede BlobOffset. The blobs of the layer's commit follow, and from TreeOffset on its trees and the commit.
type LayerSections struct {
	BlobOffset int64 `cbor:"1,keyasint"`
	TreeOffset int64 `cbor:"2,keyasint"`
	// EntryCounts holds, for each Stride bytes of the git pack, the number of entries that start there, as a varint.
	// It lets a reader request an entry together with its row.
	Stride      int64  `cbor:"3,keyasint"`
	EntryCounts []byte `cbor:"4,keyasint"`
}

// iterateStrides yields the offset of each stride, and the number of entries that start before its end.
func (s *LayerSections) iterateStrides(yield func(offset int64, endPosition uint32) bool) {
	var endPosition uint32
	for offset, counts := int64(0), s.EntryCounts; ; offset += s.Stride {
		count, length := binary.Uvarint(counts)
		if endPosition += uint32(count); length <= 0 || !yield(offset, endPosition) {
			return
		}
		counts = counts[length:]
	}
}

// CountEntriesBefore returns the number of entries that start before the stride of limit.
func (s *LayerSections) CountEntriesBefore(limit int64) (count uint32) {
	for offset, endPosition := range s.iterateStrides {
		if offset+s.Stride > limit {
			break
		}
		count = endPosition
	}
	return count
}

// FindEntryRange returns offsets between which the entry at position lies. end may exceed the pack.
func (s *LayerSections) FindEntryRange(position uint32) (start, end int64) {
	for offset, endPosition := range s.iterateStrides {
		if end = offset + s.Stride; endPosition <= position {
			start = end
		} else if endPosition > position+1 {
			break
		}
	}
	return start, end
}

// IsLayer reports whether the pack belongs to a Layer.
func (p *Pack) IsLayer() bool { return p.Sections != nil }
