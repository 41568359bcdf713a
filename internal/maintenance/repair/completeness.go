package repair

import (
	"bytes"
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// listUnprovenSlots returns the unknown slots whose accepted uploads no digest, checkpoint or later Reset confirms.
// See journal/bugs/repair-omits-lost-upload.md.
func (p *Plan) listUnprovenSlots(ctx context.Context, t *tail, result outcome) []uint64 {
	isChecked, isEqual := t.findCheckedSlots(result), t.compareDigests(result)
	if slices.Contains(t.damagedSlots, t.head) && slices.Contains(t.unknownSlots, t.head) && p.hasDigestInSlot(ctx, t.head, result.state.AcceptedDigest) {
		for slot := t.head; slices.Contains(t.unknownSlots, slot); slot-- {
			isEqual[slot] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(t.unknownSlots), func(slot uint64) bool { return isChecked[slot] || isEqual[slot] || slot < t.lastReset.Slot })
}

// hasDigestInSlot reports whether the damaged bytes of slot still hold digest as Record.AcceptedDigest, and false if they cannot be read.
func (p *Plan) hasDigestInSlot(ctx context.Context, slot uint64, digest repostate.UploadDigest) bool {
	content, _ := p.store.Get(objstore.WithRetryCondition(ctx, func(error) bool { return false }), keys.GetSlotKey(p.name, slot), objstore.Range{})
	// The digest of one upload is also its ID in a decision, so the field's CBOR key and length must precede it.
	return bytes.Contains(content, append([]byte{acceptedDigestKey, cborByteString | byte(len(digest))}, digest[:]...))
}

// acceptedDigestKey is the CBOR key of Record.AcceptedDigest, and cborByteString the major type of its value.
const acceptedDigestKey, cborByteString = 9, 0x40
