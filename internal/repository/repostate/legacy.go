package repostate

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// This file converts frames of format versions 1 and 2 into the current types. A replay of their slots
// must equal their checkpoints, so applying such a slot records nothing that those checkpoints lack.

// firstChainedVersion is the first format version whose slots form a hash chain.
const firstChainedVersion = 3

// IsLegacy reports whether the stored slot has version 1 or 2.
func (r *SlotRecord) IsLegacy() bool {
	return r.EarlierVersion != 0 && r.EarlierVersion < firstChainedVersion
}

// isLegacy reports whether the last applied slot has version 1 or 2.
func (m *Metadata) isLegacy() bool { return m.Slot > 0 && m.Hash.IsZero() }

// legacyPosition is a Position as version 2 stores it.
type legacyPosition struct {
	_      struct{} `cbor:",toarray"`
	Slot   uint64
	Digest uint32
}

// newLegacyPosition derives the hash from the stamp, as version 2 does, because its checkpoints store nothing else.
func newLegacyPosition(slot uint64, stamp Stamp) Position {
	identity := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(stamp.Time)), stamp.WriterID)
	return Position{Slot: slot, Hash: expandDigest(crc32.Checksum(identity, checksumTable))}
}

func expandDigest(digest uint32) (hash SlotHash) {
	binary.BigEndian.PutUint32(hash[:], digest)
	return hash
}

// acceptsAnyPredecessor is true of a legacy slot that names no predecessor, or whose predecessor a repair has rewritten.
func (r *SlotRecord) acceptsAnyPredecessor(state *State) bool {
	return r.IsLegacy() && state.Hash.IsZero() && (r.PredecessorHash.IsZero() || state.WriterID == 0)
}

// CutPosition removes the Position from the operation of a manifest of any version, and returns it or nil.
func (o *Operation) CutPosition() *Position {
	position := o.Position
	if legacy := o.Version2Position; legacy != nil && legacy.Slot > 0 {
		position = &Position{Slot: legacy.Slot, Hash: expandDigest(legacy.Digest)}
	}
	o.Position, o.Version2Position = nil, nil
	return position
}

// legacyContent is the content of a frame whose versions 1 and 2 need a conversion.
type legacyContent interface{ upgradeFromVersion(version byte) }

func (r *SlotRecord) upgradeFromVersion(version byte) {
	r.PredecessorHash, r.Version2Digest = expandDigest(r.Version2Digest), 0
	for _, decision := range r.Decisions {
		decision.Operation.upgradeFromVersion(version)
	}
}

func (m *Manifest) upgradeFromVersion(version byte) { m.Operation.upgradeFromVersion(version) }

// version2ReplacementBit marks, in the HolderSlot of version 2, the SourceAddedAt of a ReplacementPin.
const version2ReplacementBit = 1 << 62

func (o *Operation) upgradeFromVersion(version byte) {
	o.IsVersion1 = o.IsVersion1 || version == 1
	if pin := o.AddPin; pin != nil && pin.HolderSlot >= version2ReplacementBit {
		pin.Kind, pin.SourceAddedAt, pin.HolderSlot = ReplacementPin, pin.HolderSlot-version2ReplacementBit, 0
	}
}

func (c *Checkpoint) upgradeFromVersion(version byte) {
	for index := range c.Metadata.Pins {
		if pin := &c.Metadata.Pins[index]; pin.Holder == "" {
			pin.Kind = DeletionPin
		} else if pin.HolderSlot >= version2ReplacementBit {
			pin.Kind, pin.SourceAddedAt, pin.HolderSlot = ReplacementPin, pin.HolderSlot-version2ReplacementBit, 0
		}
	}
	if version == 1 {
		c.Metadata.completeVersion1()
		refs := sortRefs(c.Version1Refs)
		c.Refs, c.Version1Refs, c.isVersion1 = newRefTable(c.Metadata.Slot, slices.Values(refs), len(refs)), nil, true
	}
}

// completeVersion1 derives the fields that version 1 lacks from those that it has. Each slot number is an upper bound.
func (m *Metadata) completeVersion1() {
	m.ConfiguredSlot, m.DeletedSlot, m.FirstSlot = m.Slot, min(m.TombstoneHorizon, m.ValidationFloor), m.CreatedSlot
}

// version1Push is a Push with the effect that it has in version 1.
type version1Push struct{ *Push }

func (p version1Push) apply(state draftState, _ *Operation) {
	state.activateForPush(p.Format)
	for index := range p.Updates {
		state.applyUpdate(&p.Updates[index], Ref{})
	}
	if state.HeadIsExplicit {
		return
	}
	head := state.chooseHead(&Push{}, &Operation{})
	if _, exists := state.Refs.get(head); !exists {
		for _, branch := range state.Refs.listFirst(NewPrefixRange(branchPrefix), 1) {
			head = branch.Name
		}
	}
	state.setHead(head)
}

// decodeArray decodes a CBOR array into target, a struct with fieldCount stored fields. An
// earlier version may lack the last fields, which then keep their zero values.
func decodeArray(data []byte, fieldCount byte, target any) error {
	const emptyArray, null = 0x80, 0xf6
	if length := data[0] - emptyArray; length < fieldCount {
		data = slices.Concat([]byte{emptyArray + fieldCount}, data[1:], slices.Repeat([]byte{null}, int(fieldCount-length)))
	}
	return decoder.Unmarshal(data, target)
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (t *Tombstone) UnmarshalCBOR(data []byte) error {
	type plainTombstone Tombstone
	return decodeArray(data, 3, (*plainTombstone)(t))
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *Ref) UnmarshalCBOR(data []byte) error {
	type plainRef Ref
	return decodeArray(data, 6, (*plainRef)(r))
}
