package repostate

import (
	"crypto/sha256"
	"encoding/hex"
)

// SlotHash is the start of the SHA-256 of a slot's stored bytes.
type SlotHash [16]byte

func hashSlot(data []byte) SlotHash {
	sum := sha256.Sum256(data)
	return SlotHash(sum[:])
}

// IsZero reports whether h is absent.
func (h SlotHash) IsZero() bool { return h == SlotHash{} }

// String returns h in hexadecimal.
func (h SlotHash) String() string { return hex.EncodeToString(h[:]) }

// Position identifies a slot of one history. After a restore from a backup or a loss of slots, the
// log reuses slot numbers, and those slots have other hashes. The zero value precedes the first slot.
type Position struct {
	_    struct{} `cbor:",toarray"`
	Slot uint64
	Hash SlotHash
}

// GetPosition returns the position of the last applied slot.
func (m *Metadata) GetPosition() Position {
	if m.isLegacy() {
		return newLegacyPosition(m.Slot, m.Stamp)
	}
	return Position{Slot: m.Slot, Hash: m.Hash}
}

// GetPosition returns the position of the record. It encodes a record that is from neither DecodeRecord nor Seal.
func (r *SlotRecord) GetPosition() Position {
	switch {
	case r.IsLegacy():
		return newLegacyPosition(r.Slot, r.Stamp)
	case r.hash.IsZero():
		return Position{Slot: r.Slot, Hash: hashSlot(r.Encode())}
	default:
		return Position{Slot: r.Slot, Hash: r.hash}
	}
}

// Seal is Encode for the writer of the slot. It retains the hash, so the record must not change afterwards.
func (r *SlotRecord) Seal() []byte {
	data := r.Encode()
	r.hash = hashSlot(data)
	return data
}

// FollowsState reports whether r, the record of slot state.Slot+1, may be applied to state. That
// is false if r was written on other content of the slot of state, or is a placeholder.
func (r *SlotRecord) FollowsState(state *State) bool {
	switch {
	case r.IsPlaceholder:
		return false
	case r.GetReset() != nil, r.acceptsAnyPredecessor(state):
		return true
	default:
		return r.PredecessorHash == state.GetPosition().Hash
	}
}

// FollowsRecord is FollowsState for the state after predecessor.
func (r *SlotRecord) FollowsRecord(predecessor *SlotRecord) bool {
	return r.FollowsState(new(State).beginSlot(predecessor.Slot, predecessor.Stamp, predecessor.getStateHash()).State)
}

// getStateHash returns the Metadata.Hash of the state after r.
func (r *SlotRecord) getStateHash() SlotHash {
	if r.IsLegacy() {
		return SlotHash{}
	}
	return r.GetPosition().Hash
}
