package repostate

import "slices"

// A fork reads its default branch through the tree cache that its source had when it was pinned. Those packs are
// immutable, so they hold no object that the source gains later. No pin covers them. See journal/cheap-forks.md.

// ListTreeCachePacks returns the packs, newest first, that hold the tree of the default branch, or nil without a tree cache.
// All their objects are in uncondemned live packs.
func (s *State) ListTreeCachePacks() []*Pack {
	if layers := slices.Concat(s.ListUsableLayerPacks(), s.HeadHistory.InheritedCache); len(layers) > 0 {
		return append(s.ListHeadUploads(), layers...)
	}
	return nil
}

// newInheritedCache returns the Create.InheritedCache of a fork of s, without the fields that refer to the log of s.
func (s *State) newInheritedCache() (packs []*Pack) {
	for _, pack := range s.ListTreeCachePacks() {
		packs = append(packs, &Pack{Key: pack.Key, Size: pack.Size, ObjectCount: pack.ObjectCount, Summary: pack.Summary, Sections: pack.Sections})
	}
	return packs
}

// endsInheritedCache reports whether the live packs may lack an object of the inherited cache after o, or o adds a layer of the repository's own.
func (o *Operation) endsInheritedCache() bool {
	return o.MayDropObjects() || o.Condemn != nil && len(o.Condemn.Inputs) > 0 || o.ReplaceLayers != nil && o.ReplaceLayers.Layer != nil
}

// dropInheritedPacks removes lostKeys from the inherited cache, and all of it with its last layer.
func (h *HeadHistory) dropInheritedPacks(lostKeys []string) {
	if h.InheritedCache = copyWithout(h.InheritedCache, newKeyMatcher(lostKeys)); !slices.ContainsFunc(h.InheritedCache, (*Pack).IsLayer) {
		h.InheritedCache = nil
	}
}
