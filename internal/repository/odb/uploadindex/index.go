// Package uploadindex maps object IDs to the uploads of a repository's recent pushes. Each slot holds
// the filters of its uploads, so the index needs no store request. See journal/upload-index.md.
package uploadindex

import (
	"encoding/binary"
	"slices"

	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// maxObjectCount bounds the tables at about 45 MB, and the locations that the uploads take in a list of packs.
	maxObjectCount = 4 << 20
	// bytesPerUpload covers a repostate.Pack with its key and its summary.
	bytesPerUpload = 900
	// maxRemovedRatio is the least number of uploads for each removed one that stays in memory.
	maxRemovedRatio = 8
)

// Push describes the accepted push that carried an upload.
type Push struct {
	Slot uint64
	// Sequence is the State.Sequence of the push.
	Sequence uint64
	Time     repostate.Timestamp
	// OldKey is the key of the old value of the first updated ref, or 0 if the push created that ref.
	OldKey uint32
}

// Index holds uploads in the order of their addition. The zero value is empty. It is not safe for
// concurrent use, but each View stays valid, and unchanged, during later calls.
type Index struct {
	// uploads and pushes are parallel. Views share their arrays, so no element is ever overwritten.
	uploads []*repostate.Pack
	pushes  []Push
	// starts has the number of objects that were added before each upload, and then the total. The sums may wrap around.
	starts []uint32
	// firstNumber is the number of uploads that have been removed. A table names an upload by firstNumber plus its index.
	firstNumber uint64
	// arrayFirstNumber is the firstNumber at the last copy of the slices. Their arrays may retain the uploads from there on.
	arrayFirstNumber uint64
	tables           []*keyTable
	// incompleteSlot is the last slot of whose uploads some may be missing.
	incompleteSlot uint64
}

// AddUpload indexes the keys in the filter of upload. It ignores an upload without a filter.
func (x *Index) AddUpload(upload *repostate.Pack, push Push) {
	filter, hasFilter := storedpack.GetFilter(upload.Summary, upload.ObjectCount)
	if !hasFilter {
		return
	}
	number := x.firstNumber + uint64(len(x.uploads))
	if len(x.tables) == 0 || !x.tables[len(x.tables)-1].hasRoomFor(int(upload.ObjectCount)) {
		x.tables = append(x.tables, newKeyTable(number, x.countObjects()+int(upload.ObjectCount)))
	}
	table := x.tables[len(x.tables)-1]
	for key := range slices.Chunk(filter, storedpack.KeySize) {
		table.addKey(binary.BigEndian.Uint32(key), number)
	}
	if len(x.starts) == 0 {
		x.starts = []uint32{0}
		x.MarkIncomplete(max(push.Slot, 1) - 1)
	}
	x.uploads, x.pushes, x.starts = append(x.uploads, upload), append(x.pushes, push), append(x.starts, x.starts[len(x.uploads)]+upload.ObjectCount)
}

// MarkIncomplete records that uploads of slot, or of earlier ones, have not been added.
func (x *Index) MarkIncomplete(slot uint64) { x.incompleteSlot = max(x.incompleteSlot, slot) }

// RemoveOldest removes the first uploads until at most maxCount remain, of which the first is not from before minTime.
func (x *Index) RemoveOldest(maxCount int, minTime repostate.Timestamp) {
	for len(x.uploads) > 0 && (len(x.uploads) > maxCount || x.countObjects() > maxObjectCount || x.pushes[0].Time < minTime) {
		x.MarkIncomplete(x.pushes[0].Slot)
		x.uploads, x.pushes, x.starts, x.firstNumber = x.uploads[1:], x.pushes[1:], x.starts[1:], x.firstNumber+1
	}
	if len(x.uploads) == 0 {
		*x = Index{}
	}
	if x.firstNumber-x.arrayFirstNumber > uint64(len(x.uploads)/maxRemovedRatio) {
		x.uploads, x.pushes, x.starts, x.arrayFirstNumber = slices.Clone(x.uploads), slices.Clone(x.pushes), slices.Clone(x.starts), x.firstNumber
	}
	for len(x.tables) > 1 && x.tables[1].firstNumber <= x.firstNumber {
		x.tables = slices.Clone(x.tables[1:])
	}
}

// CountUploads returns the number of uploads.
func (x *Index) CountUploads() int { return len(x.uploads) }

// IsFull reports whether RemoveOldest with maxCount would soon remove uploads because of their number or size.
func (x *Index) IsFull(maxCount int) bool {
	return len(x.uploads) >= maxCount || x.countObjects() >= maxObjectCount
}

func (x *Index) countObjects() int {
	if len(x.uploads) == 0 {
		return 0
	}
	return int(x.starts[len(x.uploads)] - x.starts[0])
}

// GetMemorySize returns an estimate in bytes.
func (x *Index) GetMemorySize() int64 {
	size := int64(bytesPerUpload * len(x.uploads))
	for _, table := range x.tables {
		size += table.getMemorySize()
	}
	return size
}
