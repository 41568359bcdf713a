package repostate

import (
	"encoding/binary"
	"math"

	"github.com/veltrane/packlog/internal/git/object"
)

// flagAttributes is added to the length of an entry's request IDs, a multiple of fingerprintSize, if attributes follow.
const flagAttributes = 1

// refEntry is a parsed entry of a block. Its slices are parts of the block.
type refEntry struct {
	nameSuffix []byte
	id, peeled object.ID
	slot       uint64
	requestIDs []byte
	actor      []byte
	// attributes holds integers: Ref.UpdatedAt and Ref.PackSequence. Absent ones are 0, and further ones are ignored.
	attributes []byte
}

func (e *refEntry) toRef(namePrefix string) Ref {
	updatedAt, length := binary.Uvarint(e.attributes)
	packSequence, _ := binary.Uvarint(e.attributes[max(0, length):])
	return Ref{
		Name: namePrefix + string(e.nameSuffix), ID: e.id, Peeled: e.peeled, Slot: e.slot, RequestIDs: string(e.requestIDs),
		UpdatedAt: Timestamp(updatedAt), UpdatedBy: string(e.actor), PackSequence: packSequence,
	}
}

// blockWriter appends the entries of one block.
type blockWriter struct {
	fieldWriter
	// sharedOffsets holds the offset of each value that writeSharedBytes has stored.
	sharedOffsets map[string]int
}

func (w *blockWriter) writeRefEntry(ref *Ref, prefixLength int) {
	w.writeBytes([]byte(ref.Name[prefixLength:]))
	w.writeBytes(ref.ID.Bytes())
	w.writeBytes(ref.Peeled.Bytes())
	w.writeInteger(ref.Slot)
	if ref.UpdatedAt == 0 && ref.UpdatedBy == "" && ref.PackSequence == 0 {
		w.writeBytes([]byte(ref.RequestIDs))
		return
	}
	w.writeInteger(uint64(len(ref.RequestIDs)) | flagAttributes)
	w.data = append(w.data, ref.RequestIDs...)
	w.writeSharedBytes(ref.UpdatedBy)
	var buffer [2 * binary.MaxVarintLen64]byte
	w.writeSharedBytes(string(binary.AppendUvarint(binary.AppendUvarint(buffer[:0], uint64(ref.UpdatedAt)), ref.PackSequence)))
}

// readRefEntry parses the next entry of block, of which r reads a suffix.
func (r *fieldReader) readRefEntry(block []byte, entry *refEntry) {
	*entry = refEntry{nameSuffix: r.readBytes()}
	r.readID(&entry.id)
	r.readID(&entry.peeled)
	entry.slot = r.readInteger(math.MaxUint64)
	header := r.readInteger(math.MaxUint64)
	entry.requestIDs = r.readFixedBytes(header &^ flagAttributes)
	if header&flagAttributes != 0 {
		entry.actor, entry.attributes = r.readSharedBytes(block), r.readSharedBytes(block)
	}
}

// writeSharedBytes appends the offset of an earlier copy of value in the block, or else 0 and value.
func (w *blockWriter) writeSharedBytes(value string) {
	offset, isStored := w.sharedOffsets[value]
	w.writeInteger(uint64(offset))
	if !isStored {
		w.sharedOffsets[value] = len(w.data)
		w.writeBytes([]byte(value))
	}
}

func (r *fieldReader) readSharedBytes(block []byte) []byte {
	offset := r.readInteger(uint64(len(block) - len(r.data)))
	if offset == 0 {
		return r.readBytes()
	}
	earlier := fieldReader{data: block[offset:]}
	value := earlier.readBytes()
	r.setError(earlier.err)
	return value
}
