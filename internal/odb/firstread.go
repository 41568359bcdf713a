package odb

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/odb/blockcache"
	"github.com/veltrane/packlog/internal/odb/storedpack"
)

// The limits trade bytes for round trips: see journal/cold-reads.md.
const (
	// maxWholePackBytes is the largest first pack that is read whole.
	maxWholePackBytes = 2 * blockcache.ChunkSize
	// maxSectionBytes limits what is read of one section of a larger one.
	maxSectionBytes = 4 << 20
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
// first pack, and the default branch's tree at its start. The first lookup implies it.
func (s *Snapshot) ReadAhead(ctx context.Context) {
	s.current.Load().readAhead(ctx, scopeHistory, object.ID{})
}

// ReadAheadCommit is ReadAhead for a depth-1 clone of head, the default branch's
// commit. It omits the index of other objects, which then cost one more round trip.
func (s *Snapshot) ReadAheadCommit(ctx context.Context, head object.ID) {
	s.current.Load().readAhead(ctx, scopeCommit, head)
}

// ReadAheadTree is ReadAheadCommit without the graph, for a push on top of head.
func (s *Snapshot) ReadAheadTree(ctx context.Context, head object.ID) {
	s.current.Load().readAhead(ctx, scopeTree, head)
}

func (v *view) readAhead(ctx context.Context, expected scope, head object.ID) {
	if len(v.packs.ordered) == 0 || v.scope.Load() >= expected {
		return
	}
	if stored, err := v.openPack(0); err == nil {
		graph := stored.Graph
		stored.PrefersPrefix.Store(!head.IsZero() && graph != nil && graph.HasPrefixLookup && graph.HeadKey == storedpack.GetKey(&head))
		v.scope.Store(expected)
		blockcache.StartLoads(ctx, listFirstSpans(stored, expected)...)
	}
}

// isAwaitingPrefix reports whether the view expects its objects in a prefix that is still loading.
func (v *view) isAwaitingPrefix() bool {
	stored := v.opened[0].Load()
	return stored != nil && stored.PrefersPrefix.Load() &&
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
	// The trees are at the end of the prefix.
	prefix := stored.GetPackSpan().Slice(0, stored.Graph.PrefixSize)
	spans := []blockcache.Span{
		prefix.Slice(max(prefix.Length-maxSectionBytes, 0), maxSectionBytes),
		stored.GetRowsSpan(0, uint32(stored.Graph.PrefixCount)).Slice(0, maxSectionBytes),
	}
	if expected >= scopeCommit {
		spans = append(spans, removeLargeSpans(stored.ListDefaultCommitSpans()...)...)
	}
	switch {
	case expected == scopeHistory:
		return append(spans, listIndexSpans(stored)...)
	case stored.PrefersPrefix.Load():
		return append(spans, stored.GetPrefixLookupSpan())
	}
	return append(spans, removeLargeSpans(stored.GetLookupSpan())...)
}

// listIndexSpans returns the trailer or, if that is large, its most used parts.
func listIndexSpans(stored *storedpack.Pack) []blockcache.Span {
	if trailer := stored.GetTrailerSpan(); trailer.Length <= maxTrailerBytes {
		return []blockcache.Span{trailer}
	}
	return removeLargeSpans(stored.GetLookupSpan(), stored.GetGraphSpan())
}

func removeLargeSpans(spans ...blockcache.Span) []blockcache.Span {
	return slices.DeleteFunc(spans, func(span blockcache.Span) bool { return span.Length > maxSectionBytes })
}
