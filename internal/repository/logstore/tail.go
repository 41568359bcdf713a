package logstore

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The tail is a copy of the last slots under a fixed key. A writer stores it while it creates the newest of
// those slots, so that slot may go to another writer. A Reader uses a tail only up to a slot that it has
// compared with the log. The hash chain then proves the slots before that one. See journal/log-tail.md.

const (
	// tailSignature is the magic number and the version.
	tailSignature = "PLTL\x01"
	// MaxTailSize bounds the bytes of a tail.
	MaxTailSize = 256 << 10
	// MaxTailSlotCount bounds its slots.
	MaxTailSlotCount = 256
)

// Tail holds the stored bytes of consecutive slots.
type Tail struct {
	LastSlot uint64
	// Frames is ordered newest first, so that the start of an encoded tail is a tail too.
	Frames [][]byte
	// records caches the results of decodeRecord.
	records map[uint64]*repostate.SlotRecord
}

func appendTailHeader(data []byte, name reponame.Name) []byte {
	return append(append(append(data, tailSignature...), name...), 0)
}

// Encode returns the stored form of t.
func (t *Tail) Encode(name reponame.Name) []byte {
	parts := [][]byte{binary.AppendUvarint(appendTailHeader(nil, name), t.LastSlot)}
	for _, frame := range t.Frames {
		parts = append(parts, binary.AppendUvarint(nil, uint64(len(frame))), frame)
	}
	return slices.Concat(parts...)
}

// DecodeTail returns the whole frames at the start of data, or none if data is not a tail of name.
func DecodeTail(data []byte, name reponame.Name) (tail Tail) {
	data, hasHeader := bytes.CutPrefix(data, appendTailHeader(nil, name))
	lastSlot, width := binary.Uvarint(data)
	if !hasHeader || width <= 0 {
		return tail
	}
	for tail.LastSlot, data = lastSlot, data[width:]; uint64(len(tail.Frames)) < lastSlot; {
		length, width := binary.Uvarint(data)
		if width <= 0 || length > uint64(len(data)-width) {
			break
		}
		tail.Frames, data = append(tail.Frames, data[width:][:length]), data[width:][length:]
	}
	return tail
}

func (t *Tail) getFirstSlot() uint64 { return t.LastSlot + 1 - uint64(len(t.Frames)) }

// GetFrame returns nil unless t holds slot.
func (t *Tail) GetFrame(slot uint64) []byte {
	if slot < t.getFirstSlot() || slot > t.LastSlot {
		return nil
	}
	return t.Frames[t.LastSlot-slot]
}

// FindListedSlot returns the newest slot of t whose content listing shows, or 0.
func (t *Tail) FindListedSlot(listing Listing) uint64 {
	lastSlot := min(t.LastSlot, listing.Head)
	for _, slot := range []uint64{lastSlot, lastSlot - 1} { // The last one may be a proposal that lost.
		if frame := t.GetFrame(slot); frame != nil && listing.Slots[slot].HasContent(frame) {
			return slot
		}
	}
	return 0
}

// decodeRecord returns nil if the frame of slot is damaged. It is not safe for concurrent use.
func (t *Tail) decodeRecord(slot uint64) *repostate.SlotRecord {
	if t.records == nil {
		t.records = map[uint64]*repostate.SlotRecord{}
	}
	if t.records[slot] == nil {
		if record, err := repostate.DecodeRecord(t.GetFrame(slot), slot); err == nil {
			t.records[slot] = record
		}
	}
	return t.records[slot]
}

// DecodeChain returns, oldest first, the record of provenSlot and those from firstSlot on that its hash chain covers.
func (t *Tail) DecodeChain(firstSlot, provenSlot uint64) (records []*repostate.SlotRecord) {
	var successor *repostate.SlotRecord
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

// ReadSlotCopies returns, by slot, the bytes that the tail holds. They are those
// of the log only up to a slot that the caller has compared with the log.
func (s *Store) ReadSlotCopies(ctx context.Context) (map[uint64][]byte, error) {
	data, err := s.ReadDerivedObject(ctx, keys.GetTailKey(s.Name), objstore.Range{})
	if err != nil && !errors.Is(err, objstore.ErrNotFound) && !errors.Is(err, repostate.ErrDamaged) {
		return nil, fmt.Errorf("read the tail of %s: %w", s.Name, err)
	}
	tail, copies := DecodeTail(data, s.Name), map[uint64][]byte{}
	for index, frame := range tail.Frames {
		copies[tail.LastSlot-uint64(index)] = frame
	}
	return copies, nil
}
