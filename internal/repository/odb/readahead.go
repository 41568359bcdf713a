package odb

import (
	"context"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/readahead"
)

// ReadAhead starts to load what most requests need, and returns at once: the index of the
// first pack, and the tree of head, the default branch's commit. The first lookup implies it, with a zero head.
func (s *Snapshot) ReadAhead(ctx context.Context, head object.ID) {
	s.current.Load().Prefetcher.ReadAhead(ctx, readahead.ScopeHistory, head)
}

// ReadAheadCommit is ReadAhead for a depth-1 clone of head.
// It omits the index of other objects, which then cost one more round trip.
func (s *Snapshot) ReadAheadCommit(ctx context.Context, head object.ID) {
	s.current.Load().Prefetcher.ReadAhead(ctx, readahead.ScopeCommit, head)
}

// ReadAheadFormerTrees is ReadAheadCommit for a request that also reads the trees of recent ancestors of head.
func (s *Snapshot) ReadAheadFormerTrees(ctx context.Context, head object.ID) {
	s.current.Load().Prefetcher.ReadAhead(ctx, readahead.ScopeFormerTrees, head)
}

// ReadAheadTree is ReadAheadCommit without the graph, for a push on top of head.
func (s *Snapshot) ReadAheadTree(ctx context.Context, head object.ID) {
	s.current.Load().Prefetcher.ReadAhead(ctx, readahead.ScopeTree, head)
}
