package odb

import (
	"context"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/readahead"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ReadAhead starts to load what most requests need, and returns at once: the index of the
// first pack, and the tree of head, the default branch's commit. The first lookup implies it, with a zero head.
func (s *View) ReadAhead(ctx context.Context, head object.ID) {
	s.current.Load().Prefetcher.ReadAhead(ctx, readahead.ScopeHistory, head)
}

// ReadAheadCommit is ReadAhead for a depth-1 clone of head.
// It omits the index of other objects, which then cost one more round trip.
func (s *View) ReadAheadCommit(ctx context.Context, head object.ID) {
	s.current.Load().Prefetcher.ReadAhead(ctx, readahead.ScopeCommit, head)
}

// ReadAheadFormerTrees is ReadAheadCommit for a request that also reads the trees of recent ancestors of head.
func (s *View) ReadAheadFormerTrees(ctx context.Context, head object.ID) {
	s.current.Load().Prefetcher.ReadAhead(ctx, readahead.ScopeFormerTrees, head)
}

// ReadAheadUploads replaces the other read-ahead for a request that sends the commits of sent, and reads only those of
// walked. Both must be preferred packs of the view. Unless needsBlobs, it loads only the ends of sent.
func (s *View) ReadAheadUploads(ctx context.Context, sent, walked []*repostate.Pack, needsBlobs bool) {
	reader := s.current.Load()
	reader.Prefetcher.ReadAhead(ctx, readahead.ScopeUploads, object.ID{})
	openPacks := func(uploads []*repostate.Pack) (opened []*storedpack.Pack) {
		for _, upload := range uploads {
			ordinal, _ := reader.Packs.FindOrdinal(upload)
			if stored, err := reader.OpenPack(ordinal); err == nil { // The next read of the pack reports an error.
				opened = append(opened, stored)
			}
		}
		return opened
	}
	blockcache.StartLoads(ctx, readahead.ListUploadSpans(openPacks(sent), openPacks(walked), needsBlobs)...)
}

// ReadAheadTree is ReadAheadCommit without the graph, for a push on top of head.
func (s *View) ReadAheadTree(ctx context.Context, head object.ID) {
	s.current.Load().Prefetcher.ReadAhead(ctx, readahead.ScopeTree, head)
}

// ReadAheadIndex is ReadAheadTree without the entries, so that a push reads only its own bases, in one more round trip.
func (s *View) ReadAheadIndex(ctx context.Context, head object.ID) {
	s.current.Load().Prefetcher.ReadAhead(ctx, readahead.ScopeIndex, head)
}
