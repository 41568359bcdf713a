package packreader

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/readahead"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// Prefetcher keeps the state of one request's read-ahead, and starts the loads that package readahead chooses.
type Prefetcher struct {
	index *Index
	mutex sync.Mutex
	// scope is the widest readahead.Scope that has been read ahead.
	scope atomic.Int32
	// smallPackRoundCount counts the sequential loads of packs that have a filter.
	smallPackRoundCount atomic.Int32
}

// ReadAhead returns only once the loads have started, also if another goroutine starts
// them. A lookup that missed a block before that would be extended to the whole trailer.
func (p *Prefetcher) ReadAhead(ctx context.Context, expected readahead.Scope, head object.ID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.index.Packs.Ordered) == 0 || p.scope.Load() >= expected {
		return
	}
	stored, err := p.index.OpenPack(0)
	if err != nil {
		return
	}
	graph := stored.Graph
	stored.PrefersPrefix.Store(!head.IsZero() && graph != nil && graph.HasPrefixLookup && graph.HeadKey == storedpack.GetKey(&head))
	p.scope.Store(expected)
	spans := readahead.ListFirstSpans(stored, expected)
	if !head.IsZero() && !stored.PrefersPrefix.Load() {
		for _, ordinal := range readahead.ListHeadUploads(p.index.Packs, head) {
			if upload, err := p.index.OpenPack(ordinal); err == nil {
				spans = append(spans, upload.GetFileSpan())
			}
		}
	}
	blockcache.StartLoads(ctx, spans...)
}

// isAwaitingPrefix reports whether the request expects its objects in a prefix that is still loading.
func (p *Prefetcher) isAwaitingPrefix() bool {
	stored, scope := p.index.opened[0].Load(), p.scope.Load()
	return stored != nil && stored.PrefersPrefix.Load() && scope < readahead.ScopeHistory &&
		slices.ContainsFunc(readahead.ListFirstSpans(stored, scope), func(span blockcache.Span) bool { return !span.IsLoaded() })
}

// planRound is a blockcache.ReadAheadFunc.
func (p *Prefetcher) planRound(ctx context.Context, missed blockcache.Round) []blockcache.Span {
	packs, newestSmallPack := p.index.Packs, -1
	round := readahead.Round{Round: missed, PackCount: len(packs.Ordered), CanRetainTables: p.index.Blocks.CanRetain(packs.GetLaterTableBytes())}
	for _, miss := range round.Misses {
		ordinal := miss.File.Tag
		stored := p.index.opened[ordinal].Load()
		round.MissedPacks = append(round.MissedPacks, stored)
		if ordinal == 0 && p.scope.Load() == readahead.NoScope && miss.Overlaps(stored.GetLookupSpan()) {
			p.ReadAhead(ctx, readahead.ScopeHistory, object.ID{})
		}
		if stored.Filter != nil {
			newestSmallPack = max(newestSmallPack, ordinal)
		}
	}
	if newestSmallPack >= 0 {
		round.OlderSmallPacks = p.listOlderSmallPacks(newestSmallPack, readahead.GetSmallPackLimit(int(p.smallPackRoundCount.Add(1))))
	}
	return readahead.PlanRound(&round)
}

// listOlderSmallPacks returns up to maxCount small packs before the one at ordinal that are not in memory.
func (p *Prefetcher) listOlderSmallPacks(ordinal, maxCount int) (spans []blockcache.Span) {
	for older := range readahead.IterateOlderSmallPacks(p.index.Packs, ordinal) {
		if len(spans) == maxCount {
			break
		}
		if stored, err := p.index.OpenPack(older); err == nil && !stored.GetFileSpan().IsLoaded() {
			spans = append(spans, stored.GetFileSpan())
		}
	}
	return spans
}
