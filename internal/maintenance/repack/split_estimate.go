package repack

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/repository/odb/packlist"
)

// compressionRatio estimates the entry of a whole object from its size.
const compressionRatio = 3

// entryEstimate is a stored entry. root is the whole object from which its delta chain starts.
// A segment holds about one member of each family whole, because its delta search joins the others.
type entryEstimate struct {
	at, root     packlist.Location
	length, size int64
}

// segmentEstimate is the objects of a segment that is being filled, and their estimated size.
type segmentEstimate struct {
	limit       SegmentLimit
	members     *roaring.Bitmap
	objectCount int
	byteCount   int64
	// roots holds the root of each member.
	roots *roaring.Bitmap
}

func newSegmentEstimate(limit SegmentLimit) *segmentEstimate {
	return &segmentEstimate{limit: limit, members: roaring.New(), roots: roaring.New()}
}

// tryAddEntry adds entry unless the segment would exceed its limit. An empty segment accepts any entry.
func (e *segmentEstimate) tryAddEntry(entry entryEstimate) bool {
	length := entry.length
	if isFirst, isWhole := !e.roots.Contains(entry.root), entry.at == entry.root; isFirst && !isWhole {
		length += entry.size / compressionRatio
	} else if !isFirst && isWhole { // A delta has been counted as whole in its place.
		length = max(entry.length-entry.size/compressionRatio, 0)
	}
	if length > e.limit.ByteCount { // A segment for each version of a huge file would store each whole.
		length = 0
	}
	if e.objectCount > 0 && (e.objectCount >= e.limit.ObjectCount || e.byteCount+length > e.limit.ByteCount) {
		return false
	}
	e.roots.Add(entry.root)
	e.members.Add(entry.at)
	e.objectCount, e.byteCount = e.objectCount+1, e.byteCount+length
	return true
}
