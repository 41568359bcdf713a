package repack

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/repository/odb/packlist"
)

// compressionRatio estimates the entry of a whole object from its size.
const compressionRatio = 2

// entryEstimate is a stored entry. A delta has a base, and takes wholeLength more bytes in a segment that lacks it.
type entryEstimate struct {
	at, base            packlist.Location
	length, wholeLength int64
}

// segmentEstimate is the objects of a segment that is being filled, and their estimated size.
type segmentEstimate struct {
	limit       SegmentLimit
	members     *roaring.Bitmap
	objectCount int
	byteCount   int64
	// absentBases maps each delta base that is no member to the part of byteCount that its absence causes.
	absentBases map[packlist.Location]int64
}

func newSegmentEstimate(limit SegmentLimit) *segmentEstimate {
	return &segmentEstimate{limit: limit, members: roaring.New(), absentBases: map[packlist.Location]int64{}}
}

// tryAddEntry adds entry unless the segment would exceed its limit. An empty segment accepts any entry.
func (e *segmentEstimate) tryAddEntry(entry entryEstimate) bool {
	if entry.base == packlist.NoLocation || e.members.Contains(entry.base) {
		entry.wholeLength = 0
	}
	if entry.length+entry.wholeLength > e.limit.ByteCount { // A segment for each version of a huge file would store each whole.
		entry.length, entry.wholeLength = 0, 0
	}
	byteCount := e.byteCount + entry.length + entry.wholeLength - e.absentBases[entry.at]
	if e.objectCount > 0 && (e.objectCount >= e.limit.ObjectCount || byteCount > e.limit.ByteCount) {
		return false
	}
	delete(e.absentBases, entry.at)
	if entry.wholeLength > 0 {
		e.absentBases[entry.base] += entry.wholeLength
	}
	e.members.Add(entry.at)
	e.objectCount, e.byteCount = e.objectCount+1, byteCount
	return true
}
