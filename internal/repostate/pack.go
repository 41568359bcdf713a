package repostate

import (
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/reponame"
)

// Pack describes an immutable stored pack. A Pack in a State is never modified.
type Pack struct {
	// Key is the full store key. A fork has packs under its source's prefix.
	Key string `cbor:"1,keyasint,omitempty"`
	// Base is the slot in Key: the newest one that the writer knew when it named the pack.
	Base uint64 `cbor:"2,keyasint,omitempty"`
	// Size is the length of the stored pack, which starts at offset 0 of Key.
	Size        int64  `cbor:"3,keyasint,omitempty"`
	ObjectCount uint32 `cbor:"4,keyasint,omitempty"`
	// Summary is opaque here. The object database defines it.
	Summary []byte `cbor:"5,keyasint,omitempty"`
	// Condemned means that the pack is readable, but that a push may not rely on its objects.
	Condemned bool `cbor:"6,keyasint,omitempty"`
	// AddedAt is the State.Sequence of the operation that made the pack live.
	AddedAt uint64 `cbor:"7,keyasint,omitempty"`
	// Slot is the slot in which the pack became live.
	Slot uint64 `cbor:"8,keyasint,omitempty"`
	// RestoredAt is the State.Sequence of the Create that made the pack live again after a Delete, or 0.
	RestoredAt uint64 `cbor:"9,keyasint,omitempty"`
}

// IsVolume reports whether Key is a prefix of Git LFS objects.
func (p *Pack) IsVolume() bool { return strings.HasSuffix(p.Key, "/") }

// RetainedPack is a pack or volume that stopped being live while a pin covered it.
type RetainedPack struct {
	_    struct{} `cbor:",toarray"`
	Pack *Pack
	// RemovedAt is the State.Sequence of the operation that removed the pack.
	RemovedAt uint64
}

// Pin protects from collection everything that was live when it was accepted.
type Pin struct {
	_ struct{} `cbor:",toarray"`
	// ID is the State.Sequence of the operation that placed the pin.
	ID uint64
	// Holder is the fork. It is empty for the pin that keeps a deleted repository restorable.
	Holder reponame.Name
	// HolderSlot is the ValidatedAt of the Create operation in the holder's log.
	HolderSlot uint64
	Slot       uint64
	Time       Timestamp
	// IsVolumesOnly means that the holder still uses Git LFS objects, but no pack.
	IsVolumesOnly bool
}

// Covers reports whether the pin protects retained.
func (p Pin) Covers(retained RetainedPack) bool {
	liveSince := max(retained.Pack.AddedAt, retained.Pack.RestoredAt)
	return liveSince <= p.ID && p.ID <= retained.RemovedAt && (!p.IsVolumesOnly || retained.Pack.IsVolume())
}

// Source is a pin that this repository holds in another repository's log.
type Source struct {
	_     struct{} `cbor:",toarray"`
	Name  reponame.Name
	PinID uint64
	// AddedAt is the Pack.AddedAt of the packs and volumes that came from the source.
	AddedAt uint64
	// IsVolumesOnly is that of the pin.
	IsVolumesOnly bool
}

// HasCondemnedPacks reports whether pruning is between Condemn and Retire.
func (s *State) HasCondemnedPacks() bool {
	return slices.ContainsFunc(s.Packs, isCondemned)
}

func isCondemned(pack *Pack) bool { return pack.Condemned }

// IsInherited reports whether pack came from a fork's source.
func (s *State) IsInherited(pack *Pack) bool {
	return slices.ContainsFunc(s.Sources, func(source Source) bool { return source.AddedAt == pack.AddedAt })
}

// GetProtectedPacks returns the packs and volumes that are live or pinned.
// Among keys whose base is below Floor, this set never gains a member that
// this repository could have deleted.
func (s *State) GetProtectedPacks() []*Pack {
	packs := slices.Concat(s.Packs, s.Volumes)
	for _, retained := range s.Retained {
		packs = append(packs, retained.Pack)
	}
	return packs
}

// GetProtectedKeys returns the set of the keys of GetProtectedPacks.
func (s *State) GetProtectedKeys() map[string]bool { return NewKeySet(s.GetProtectedPacks()) }

// NewKeySet returns the set of the keys of packs.
func NewKeySet(packs []*Pack) map[string]bool {
	keys := make(map[string]bool, len(packs))
	for _, pack := range packs {
		keys[pack.Key] = true
	}
	return keys
}

// NeedsSource reports whether anything that came from source is live or pinned.
// Once it is false it stays false, and the pin in the source can be removed.
func (s *State) NeedsSource(source Source) bool {
	return slices.ContainsFunc(s.GetProtectedPacks(), func(pack *Pack) bool { return pack.AddedAt == source.AddedAt })
}

// CanReleaseSource reports whether the pin of source protects packs or volumes
// that this repository no longer needs. If NeedsSource is true, those are the packs.
func (s *State) CanReleaseSource(source Source) bool {
	return !slices.ContainsFunc(s.GetProtectedPacks(), func(pack *Pack) bool {
		return pack.AddedAt == source.AddedAt && (source.IsVolumesOnly || !pack.IsVolume())
	})
}

// GetPin returns the pin with the given ID.
func (s *State) GetPin(id uint64) (Pin, bool) {
	for _, pin := range s.Pins {
		if pin.ID == id {
			return pin, true
		}
	}
	return Pin{}, false
}

// GetDeletedPacks returns the packs and volumes that were live when the Delete
// that placed pin pinID was accepted.
func (s *State) GetDeletedPacks(pinID uint64) []*Pack {
	var packs []*Pack
	for _, retained := range s.Retained {
		if retained.RemovedAt == pinID {
			packs = append(packs, retained.Pack)
		}
	}
	return packs
}

func (s *State) isPinned(retained RetainedPack) bool {
	return slices.ContainsFunc(s.Pins, func(pin Pin) bool { return pin.Covers(retained) })
}

// addPack makes a copy of pack live, as a pack or as a volume.
func (s *State) addPack(pack *Pack, addedAt uint64) {
	added := *pack
	added.Condemned, added.AddedAt, added.Slot, added.RestoredAt = false, addedAt, s.Slot, 0
	if addedAt < s.Sequence {
		added.RestoredAt = s.Sequence
	}
	if added.IsVolume() {
		s.Volumes = append(s.Volumes, &added)
	} else {
		s.Packs = append(s.Packs, &added)
	}
}

// removePacks returns packs without those that match, and retains the pinned ones among them.
func (s *State) removePacks(packs []*Pack, matches func(*Pack) bool) []*Pack {
	return copyWithout(packs, func(pack *Pack) bool {
		if !matches(pack) {
			return false
		}
		if retained := (RetainedPack{Pack: pack, RemovedAt: s.Sequence}); s.isPinned(retained) {
			s.Retained = append(s.Retained, retained)
		}
		return true
	})
}

func (s *State) removePin(id uint64) {
	s.Pins = copyWithout(s.Pins, func(pin Pin) bool { return pin.ID == id })
	s.dropUnpinned()
}

func (s *State) narrowPin(id uint64) {
	s.Pins = slices.Clone(s.Pins)
	if index := slices.IndexFunc(s.Pins, func(pin Pin) bool { return pin.ID == id }); index >= 0 {
		s.Pins[index].IsVolumesOnly = true
	}
	s.dropUnpinned()
}

func (s *State) dropUnpinned() {
	s.Retained = copyWithout(s.Retained, func(retained RetainedPack) bool { return !s.isPinned(retained) })
}

// copyWithout is slices.DeleteFunc for slices that earlier states share.
func copyWithout[T any](elements []T, matches func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(elements), matches)
}

// newKeyMatcher returns a predicate that is true of the packs named in keys.
func newKeyMatcher(keys []string) func(*Pack) bool {
	keySet := make(map[string]bool, len(keys))
	for _, key := range keys {
		keySet[key] = true
	}
	return func(pack *Pack) bool { return keySet[pack.Key] }
}
