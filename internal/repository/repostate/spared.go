package repostate

import (
	"cmp"
	"slices"
)

// SparedCopies tells which copies outside the live packs stay usable although a Condemn has raised the validation floor. No verdict depends on it.
type SparedCopies struct {
	// UploadFloor, unless 0, is the result of State.GetUploadFloor.
	UploadFloor uint64 `cbor:"1,keyasint,omitempty"`
	// PlannedSlot, unless 0, is the slot on which the last Condemn was planned. It has left in uncondemned packs all that the refs reached then.
	PlannedSlot uint64 `cbor:"2,keyasint,omitempty"`
}

// GetUploadFloor returns the slot after which every accepted upload has all its objects in uncondemned live packs.
func (s *State) GetUploadFloor() uint64 { return cmp.Or(s.Spared.UploadFloor, s.ValidationFloor) }

// getSparedCopies returns the Metadata.Spared after operation, which has inputs.
//
// The objects of an upload are in packs that became live in its slot or later, except those that a Replace has left to its Holders.
func (s *State) getSparedCopies(operation *Operation, inputs []*Pack) (spared SparedCopies) {
	switch {
	case operation.Condemn == nil && operation.MayDropObjects(), s.hasEarlierVersion:
		return spared
	case operation.Condemn == nil || len(inputs) == 0:
		return s.Spared
	case operation.Condemn.IsPartial:
		spared.PlannedSlot = operation.ValidatedAt
	}
	spared.UploadFloor = max(s.GetUploadFloor(), s.DeduplicatedSlot)
	for _, input := range inputs {
		spared.UploadFloor = max(spared.UploadFloor, input.Slot)
	}
	return spared
}

// ListUsableLayerPacks is HeadHistory.ListLayerPacks for the layers whose objects are all in uncondemned live packs.
// During a pruning, those are the layers whose commits the default branch reached when that was planned.
func (s *State) ListUsableLayerPacks() []*Pack {
	history := s.HeadHistory
	if len(history.Layers) > 0 && s.HasCondemnedPacks() {
		isUnusable := func(layer Layer) bool {
			return layer.Slot > s.Spared.PlannedSlot || layer.Slot < history.RewindSlot || layer.IsMerging && history.RewindSlot > 0
		}
		if index := slices.IndexFunc(history.Layers, isUnusable); index >= 0 {
			history.Layers = history.Layers[:index]
		}
	}
	return history.ListLayerPacks()
}
