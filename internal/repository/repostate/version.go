package repostate

import "slices"

const (
	// FormatVersion is the version of the slots, checkpoints and manifests that this release writes.
	FormatVersion = 2
	// oldestFormatVersion is the oldest version that it reads.
	oldestFormatVersion = 1
)

// frameContent is a pointer to a Record, a Checkpoint or a Manifest.
type frameContent[T any] interface {
	*T
	// upgradeFromVersion1 completes a value that was decoded from a frame of version 1.
	upgradeFromVersion1()
}

func (r *Record) upgradeFromVersion1() {
	r.IsVersion1 = true
	for _, decision := range r.Decisions {
		decision.Operation.IsVersion1 = true
	}
}

func (m *Manifest) upgradeFromVersion1() { m.Operation.IsVersion1 = true }

func (c *Checkpoint) upgradeFromVersion1() {
	c.Metadata.upgradeFromVersion1()
	refs := sortRefs(c.Version1Refs)
	c.Refs, c.Version1Refs, c.isVersion1 = newRefTable(c.Metadata.Slot, slices.Values(refs), len(refs)), nil, true
}

// upgradeFromVersion1 derives the fields that version 1 lacks from those that it has, so that
// a replay of its slots equals its checkpoints. Each slot number is an upper bound.
func (m *Metadata) upgradeFromVersion1() {
	m.ConfiguredSlot, m.DeletedSlot, m.FirstSlot = m.Slot, min(m.DeltaHorizon, m.ValidationFloor), m.CreatedSlot
}
