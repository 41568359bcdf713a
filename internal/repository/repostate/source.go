package repostate

import (
	"slices"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// Source is a pin that this repository holds in another repository's log.
type Source struct {
	_     struct{} `cbor:",toarray"`
	Name  reponame.Name
	PinID uint64
	// AddedAt is the Pack.AddedAt of the packs and LFS prefixes that came from the source.
	AddedAt uint64
	// IsLFSOnly is that of the pin.
	IsLFSOnly bool
}

// IsInherited reports whether pack came from a fork's source.
func (s *State) IsInherited(pack *Pack) bool {
	return slices.ContainsFunc(s.Sources, func(source Source) bool { return source.AddedAt == pack.AddedAt })
}

// NeedsSource reports whether anything that came from source is live or pinned.
// Once it is false it stays false, and the pin in the source can be removed.
func (s *State) NeedsSource(source Source) bool {
	return slices.ContainsFunc(s.ListPackEntries(), func(pack *Pack) bool { return pack.AddedAt == source.AddedAt })
}

// GetInheritedPacks returns the packs from source that are live or pinned. That set only shrinks.
func (s *State) GetInheritedPacks(source Source) PackSet {
	return NewPackSet(slices.DeleteFunc(s.ListPackEntries(), func(pack *Pack) bool { return pack.AddedAt != source.AddedAt }))
}

// CanReleaseSource reports whether the pin of source protects packs or LFS prefixes
// that this repository no longer needs. If NeedsSource is true, those are the packs.
func (s *State) CanReleaseSource(source Source) bool {
	return !slices.ContainsFunc(s.ListPackEntries(), func(pack *Pack) bool {
		return pack.AddedAt == source.AddedAt && (source.IsLFSOnly || !pack.IsLFSPrefix())
	})
}

// ReleaseSource forgets a Source. It follows the Unpin in the source's log,
// so that a crash between the two leaves the work discoverable.
type ReleaseSource struct {
	Source Source `cbor:"1,keyasint"`
	// KeepsLFSPrefixes is that of the Unpin. It keeps the Source, with IsLFSOnly set.
	KeepsLFSPrefixes bool `cbor:"2,keyasint,omitempty"`
}

func (r *ReleaseSource) evaluateOperation(state *State, _ *Operation) Verdict {
	if !state.CanReleaseSource(r.Source) || !r.KeepsLFSPrefixes && state.NeedsSource(r.Source) {
		return reject(Invalid, "packs of %s are still live or pinned", r.Source.Name)
	}
	return Verdict{}
}

func (r *ReleaseSource) apply(state draftState, _ *Operation) {
	isReleased := func(source Source) bool { return source.AddedAt == r.Source.AddedAt }
	if !r.KeepsLFSPrefixes {
		state.Sources = copyWithout(state.Sources, isReleased)
	} else if index := slices.IndexFunc(state.Sources, isReleased); index >= 0 {
		state.Sources = slices.Clone(state.Sources)
		state.Sources[index].IsLFSOnly = true
	}
}
