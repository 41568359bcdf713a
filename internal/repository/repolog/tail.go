package repolog

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The tail is a copy of the last slots under a fixed key. A writer stores it while it creates the newest of
// those slots, so that slot may go to another writer. A Reader uses a tail only up to a slot that it has
// compared with the log. The hash chain then proves the slots before that one. See journal/log-tail.md.

const (
	// tailSignature is the magic number and the version.
	tailSignature    = "PLTL\x01"
	maxTailSize      = 256 << 10
	maxTailSlotCount = 256
)

// logTail holds the stored bytes of consecutive slots.
type logTail struct {
	lastSlot uint64
	// frames is ordered newest first, so that the start of an encoded tail is a tail too.
	frames [][]byte
	// records caches the results of decodeRecord.
	records map[uint64]*repostate.Record
}

func appendTailHeader(data []byte, name reponame.Name) []byte {
	return append(append(append(data, tailSignature...), name...), 0)
}

func (t *logTail) encode(name reponame.Name) []byte {
	parts := [][]byte{binary.AppendUvarint(appendTailHeader(nil, name), t.lastSlot)}
	for _, frame := range t.frames {
		parts = append(parts, binary.AppendUvarint(nil, uint64(len(frame))), frame)
	}
	return slices.Concat(parts...)
}

// decodeTail returns the whole frames at the start of data, or none if data is not a tail of name.
func decodeTail(data []byte, name reponame.Name) (tail logTail) {
	data, hasHeader := bytes.CutPrefix(data, appendTailHeader(nil, name))
	lastSlot, width := binary.Uvarint(data)
	if !hasHeader || width <= 0 {
		return tail
	}
	for tail.lastSlot, data = lastSlot, data[width:]; uint64(len(tail.frames)) < lastSlot; {
		length, width := binary.Uvarint(data)
		if width <= 0 || length > uint64(len(data)-width) {
			break
		}
		tail.frames, data = append(tail.frames, data[width:][:length]), data[width:][length:]
	}
	return tail
}

func (t *logTail) getFirstSlot() uint64 { return t.lastSlot + 1 - uint64(len(t.frames)) }

// getFrame returns nil unless t holds slot.
func (t *logTail) getFrame(slot uint64) []byte {
	if slot < t.getFirstSlot() || slot > t.lastSlot {
		return nil
	}
	return t.frames[t.lastSlot-slot]
}

// findListedSlot returns the newest slot of t whose content listing shows, or 0.
func (t *logTail) findListedSlot(listing logListing) uint64 {
	lastSlot := min(t.lastSlot, listing.head)
	for _, slot := range []uint64{lastSlot, lastSlot - 1} { // The last one may be a proposal that lost.
		if frame := t.getFrame(slot); frame != nil && listing.slots[slot].HasContent(frame) {
			return slot
		}
	}
	return 0
}

// decodeRecord returns nil if the frame of slot is damaged. It is not safe for concurrent use.
func (t *logTail) decodeRecord(slot uint64) *repostate.Record {
	if t.records == nil {
		t.records = map[uint64]*repostate.Record{}
	}
	if t.records[slot] == nil {
		if record, err := repostate.DecodeRecord(t.getFrame(slot), slot); err == nil {
			t.records[slot] = record
		}
	}
	return t.records[slot]
}

// decodeChain returns, oldest first, the record of provenSlot and those from firstSlot on that its hash chain covers.
func (t *logTail) decodeChain(firstSlot, provenSlot uint64) (records []*repostate.Record) {
	var successor *repostate.Record
	for slot := provenSlot; slot >= max(firstSlot, t.getFirstSlot()); slot-- {
		record := t.decodeRecord(slot)
		if record == nil || successor != nil && successor.PredecessorHash != record.GetPosition().Hash {
			break
		}
		records, successor = append(records, record), record
	}
	slices.Reverse(records)
	return records
}
