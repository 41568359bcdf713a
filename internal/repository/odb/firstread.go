package odb

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// The limits trade bytes for round trips: see journal/cold-reads.md and journal/recent-history.md.
const (
	// maxWholePackBytes is the largest first pack that is read whole.
	maxWholePackBytes = 2 * blockcache.ChunkSize
	// maxSectionBytes limits what is read of one section of a larger one.
	maxSectionBytes = 4 << 20
	// maxWholePrefixBytes is the largest prefix that is read whole. Any one blob outside a part costs a push a round trip.
	maxWholePrefixBytes = 16 << 20
	// maxLookupBytes replaces maxSectionBytes for the lookup table, whose absence costs a round trip per batch of lookups.
	maxLookupBytes = 8 << 20
	// maxHeadUploadCount limits the packs that listHeadUploads returns. A merge replaces as many.
	maxHeadUploadCount = 8
)

// scope is the part of a repository that a request is expected to read. Each includes the ones before it.
type scope = int32

const (
	noScope scope = iota
	scopeTree
	scopeCommit
	scopeHistory
)

// ReadAhead starts to load what most requests need, and returns at once: the index of the
// first pack, and the tree of head, the default branch's commit. The first lookup implies it, with a zero head.
func (s *Snapshot) ReadAhead(ctx context.Context, head object.ID) {
	s.current.Load().readAhead(ctx, scopeHistory, head)
}

// ReadAheadCommit is ReadAhead for a depth-1 clone of head.
// It omits the index of other objects, which then cost one more round trip.
func (s *Snapshot) ReadAheadCommit(ctx context.Context, head object.ID) {
	s.current.Load().readAhead(ctx, scopeCommit, head)
}

// ReadAheadTree is ReadAheadCommit without the graph, for a push on top of head.
func (s *Snapshot) ReadAheadTree(ctx context.Context, head object.ID) {
	s.current.Load().readAhead(ctx, scopeTree, head)
}

// readAhead returns only once the loads have started, also if another goroutine starts
// them. A lookup that missed a block before that would be extended to the whole trailer.
func (v *view) readAhead(ctx context.Context, expected scope, head object.ID) {
	v.readAheadMutex.Lock()
	defer v.readAheadMutex.Unlock()
	if len(v.packs.ordered) == 0 || v.scope.Load() >= expected {
		return
	}
	if stored, err := v.openPack(0); err == nil {
		graph := stored.Graph
		stored.PrefersPrefix.Store(!head.IsZero() && graph != nil && graph.HasPrefixLookup && graph.HeadKey == storedpack.GetKey(&head))
		v.scope.Store(expected)
		spans := listFirstSpans(stored, expected)
		if !head.IsZero() && !stored.PrefersPrefix.Load() {
			spans = append(spans, v.listHeadUploads(head)...)
		}
		blockcache.StartLoads(ctx, spans...)
	}
}

// listHeadUploads returns the small pack that holds head and those just before it. They hold
// the newest trees of the default branch, which a request would otherwise discover one level at a time.
func (v *view) listHeadUploads(head object.ID) (spans []blockcache.Span) {
	if len(v.packs.ordered) > maxQuietPackCount {
		return nil
	}
	headOrdinal := -1
	v.packs.visitCandidates(storedpack.GetKey(&head), func(ordinal int, isFilterMatch bool) bool {
		if isFilterMatch {
			headOrdinal = ordinal
		}
		return !isFilterMatch
	})
	remainingBytes := int64(maxSectionBytes)
	for ordinal := headOrdinal; ordinal >= max(headOrdinal+1-maxHeadUploadCount, v.packs.groups[0].firstFiltered); ordinal-- {
		if stored, err := v.openPack(ordinal); err == nil && stored.GetFileSpan().Length <= min(remainingBytes, maxMediumPackBytes) {
			spans, remainingBytes = append(spans, stored.GetFileSpan()), remainingBytes-stored.GetFileSpan().Length
		}
	}
	return spans
}

// isAwaitingPrefix reports whether the view expects its objects in a prefix that is still loading.
func (v *view) isAwaitingPrefix() bool {
	stored := v.opened[0].Load()
	return stored != nil && stored.PrefersPrefix.Load() && v.scope.Load() < scopeHistory &&
		slices.ContainsFunc(listFirstSpans(stored, v.scope.Load()), func(span blockcache.Span) bool { return !span.IsLoaded() })
}

// listFirstSpans returns what to load on the first use of the first pack.
func listFirstSpans(stored *storedpack.Pack, expected scope) []blockcache.Span {
	if file := stored.GetFileSpan(); file.Length <= maxWholePackBytes {
		return []blockcache.Span{file}
	}
	if stored.Graph == nil || stored.Graph.PrefixCount == 0 {
		return listIndexSpans(stored)
	}
	prefix := stored.GetPackSpan().Slice(0, stored.Graph.PrefixSize)
	if prefix.Length > maxWholePrefixBytes {
		prefix = prefix.Slice(prefix.Length-maxSectionBytes, maxSectionBytes) // The trees are at its end.
	}
	spans := []blockcache.Span{prefix, stored.GetRowsSpan(0, uint32(stored.Graph.PrefixCount)).Slice(0, maxSectionBytes)}
	if expected >= scopeCommit {
		spans = append(spans, removeLargeSpans(maxSectionBytes, stored.ListDefaultCommitSpans()...)...)
	}
	switch {
	case expected == scopeHistory:
		return append(append(spans, stored.GetPrefixLookupSpan()), listIndexSpans(stored)...)
	case stored.PrefersPrefix.Load():
		return append(spans, stored.GetPrefixLookupSpan())
	}
	return append(spans, removeLargeSpans(maxLookupBytes, stored.GetLookupSpan())...)
}

// listIndexSpans returns the trailer or, if that is large, its most used parts.
func listIndexSpans(stored *storedpack.Pack) []blockcache.Span {
	if trailer := stored.GetTrailerSpan(); trailer.Length <= maxTrailerBytes {
		return []blockcache.Span{trailer}
	}
	return append(removeLargeSpans(maxLookupBytes, stored.GetLookupSpan()), removeLargeSpans(maxSectionBytes, stored.GetGraphSpan())...)
}

func removeLargeSpans(maxLength int64, spans ...blockcache.Span) []blockcache.Span {
	return slices.DeleteFunc(spans, func(span blockcache.Span) bool { return span.Length > maxLength })
}
