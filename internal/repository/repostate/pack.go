package repostate

import (
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/repository/keys"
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
	// RestoredAt is the State.Sequence of the Create that made the pack live again, or of the Reset that copied it, or 0.
	RestoredAt uint64 `cbor:"9,keyasint,omitempty"`
	// Contents is set if the pack replaced others. It spans the AddedAt of the packs that first held its objects.
	Contents SequenceRange `cbor:"10,keyasint,omitzero"`
	// IsPromoted means that the default branch reached every object of the pack: a Promote added it, or it replaced only such packs.
	IsPromoted bool `cbor:"70,keyasint,omitempty"`
	// FirstSlot is set if the pack replaced others whose GetFirstSlot was known. It is the lowest of those.
	FirstSlot uint64 `cbor:"110,keyasint,omitempty"`
	// Route is set once a routing run has covered the pack.
	Route Route `cbor:"130,keyasint,omitzero"`
	// Cohort is set in a sealed pack, and in the placeholder of such packs: see IsCohort.
	Cohort *Cohort `cbor:"230,keyasint,omitempty"`
	// UnsealedSlot is the slot of the last Unseal of the pack, or 0.
	UnsealedSlot uint64 `cbor:"231,keyasint,omitempty"`
	// RemovedAt is that of the RetainedPack. It is set only in the Packs of a SealRetained.
	RemovedAt uint64 `cbor:"215,keyasint,omitempty"`
	// Sections is set only in the packs of a Layer.
	Sections *LayerSections `cbor:"15,keyasint,omitempty"`
}

// IsLFSPrefix reports whether Key is a prefix of Git LFS objects.
func (p *Pack) IsLFSPrefix() bool { return strings.HasSuffix(p.Key, "/") }

// HasCondemnedPacks reports whether pruning is between Condemn and Retire.
func (s *State) HasCondemnedPacks() bool {
	return slices.ContainsFunc(s.Packs, isCondemned)
}

func isCondemned(pack *Pack) bool { return pack.Condemned }

// ListLiveAndPinnedPacks returns those packs and LFS prefixes. They are not all the stored files
// that the state needs: whoever deletes, copies or checks keys must use package protection.
// It panics if a cohort of s is collapsed, because the result would omit its members.
func (s *State) ListLiveAndPinnedPacks() []*Pack {
	packs := s.ListPackEntries()
	if slices.ContainsFunc(packs, (*Pack).IsCohort) {
		panic(ErrCollapsed)
	}
	return packs
}

// ListPackEntries is ListLiveAndPinnedPacks with a placeholder for each collapsed cohort. It has every inherited pack and LFS prefix, since those are never sealed.
func (s *State) ListPackEntries() []*Pack {
	packs := slices.Concat(s.Packs, s.LFSPrefixes)
	for _, retained := range s.Retained {
		packs = append(packs, retained.Pack)
	}
	return packs
}

// NewKeySet returns the set of the keys of packs.
func NewKeySet(packs []*Pack) map[string]bool {
	keySet := make(map[string]bool, len(packs))
	for _, pack := range packs {
		keySet[pack.Key] = true
	}
	return keySet
}

// addPack makes a copy of pack live, as a pack or as an LFS prefix, and returns that copy.
func (s draftState) addPack(pack *Pack, addedAt uint64) *Pack {
	added := *pack
	added.Condemned, added.AddedAt, added.Slot, added.RestoredAt = false, addedAt, s.Slot, 0
	if addedAt < s.Sequence {
		added.RestoredAt = s.Sequence
	} else {
		added.Contents, added.FirstSlot, added.IsPromoted = SequenceRange{}, 0, false // These fields of an inherited pack refer to another log.
		added.Cohort, added.UnsealedSlot = nil, 0
	}
	if added.IsLFSPrefix() {
		s.LFSPrefixes = append(s.LFSPrefixes, &added)
	} else {
		s.Packs = append(s.Packs, &added)
	}
	return &added
}

// removePacks returns packs without those that match, and retains the pinned ones among them.
func (s draftState) removePacks(packs []*Pack, matches func(*Pack) bool) []*Pack {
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

// copyWithout is slices.DeleteFunc for slices that earlier states share.
func copyWithout[T any](elements []T, matches func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(elements), matches)
}

// newKeyMatcher returns a predicate that is true of the packs named in packKeys, which may omit their manifests.
func newKeyMatcher(packKeys []string) func(*Pack) bool {
	isNamed := make(map[string]bool, len(packKeys))
	for _, key := range packKeys {
		isNamed[keys.GetIdentity(key)] = true
	}
	return func(pack *Pack) bool { return isNamed[keys.GetIdentity(pack.Key)] }
}
