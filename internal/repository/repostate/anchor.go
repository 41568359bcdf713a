package repostate

import (
	"encoding/binary"
	"hash/crc32"
)

// Anchor identifies a slot of one history. After a restore from a backup or a
// loss of slots, the log reuses slot numbers, and those slots get other digests.
type Anchor struct {
	_      struct{} `cbor:",toarray"`
	Slot   uint64
	Digest uint32
}

// NewAnchor returns the anchor of the slot that was written with stamp.
func NewAnchor(slot uint64, stamp Stamp) Anchor {
	identity := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(stamp.Time)), stamp.WriterID)
	return Anchor{Slot: slot, Digest: crc32.Checksum(identity, checksumTable)}
}

// FollowsState is false if r was written on other content of the slot of state. A slot that repair rebuilt has lost its stamp, and matches any.
func (r *Record) FollowsState(state *State) bool {
	return r.PredecessorDigest == 0 || state.WriterID == 0 || r.PredecessorDigest == NewAnchor(state.Slot, state.Stamp).Digest
}
