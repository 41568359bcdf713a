package packreader

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/readahead"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// Prefetcher keeps the state of one request's read-ahead, and starts the loads that package readahead chooses.
type Prefetcher struct {
	index *Index
	// mainOrdinal is packlist.List.FindMainPack.
	mainOrdinal int
	mutex       sync.Mutex
	// scope is the widest readahead.Scope that has been read ahead.
	scope atomic.Int32
	// smallPackRoundCount counts the sequential loads of packs that have a filter.
	smallPackRoundCount atomic.Int32
	// unrelatedRoundCount counts, in a busy repository, the sequential loads that missed no segment.
	unrelatedRoundCount atomic.Int32
}

// ReadAhead returns only once the loads have started, also if another goroutine starts
// them. A lookup that missed a block before that would be extended to the whole trailer.
func (p *Prefetcher) ReadAhead(ctx context.Context, expected readahead.Scope, head object.ID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.scope.Load() >= expected {
		return
	}
	if expected == readahead.ScopeUploads {
		p.scope.Store(expected)
		return
	}
	spans := p.listPreferredSpans(expected)
	if expected == readahead.ScopeHistory || !p.index.Packs.HasLayers() {
		spans = append(spans, p.listMainPackSpans(expected, head)...)
	}
	p.scope.Store(expected)
	blockcache.StartLoads(ctx, spans...)
}

func (p *Prefetcher) listPreferredSpans(expected readahead.Scope) (spans []blockcache.Span) {
	var layers []readahead.LayerPack
	for ordinal, listed := range p.index.Packs.ListPreferred() {
		switch stored, err := p.index.OpenPack(ordinal); {
		case err != nil || ordinal == p.mainOrdinal:
		case listed.IsLayer():
			layers = append(layers, readahead.LayerPack{Pack: stored, LayerSections: listed.Sections})
		default:
			spans = append(spans, readahead.ListPreferredSpans(stored, expected)...)
		}
	}
	return append(spans, readahead.ListLayerSpans(layers, expected, p.index.Packs.HasWarmIndex())...)
}

// listMainPackSpans also makes lookups start with the prefix if that holds the tree of head.
func (p *Prefetcher) listMainPackSpans(expected readahead.Scope, head object.ID) []blockcache.Span {
	if p.mainOrdinal == p.index.Packs.CountPacks() {
		return nil
	}
	stored, err := p.index.OpenPack(p.mainOrdinal)
	if err != nil {
		return nil
	}
	stored.PrefersPrefix.Store(stored.HasTreeInPrefix(head))
	spans := readahead.ListFirstSpans(stored, expected)
	if !head.IsZero() && !stored.PrefersPrefix.Load() && p.index.Packs.PrefersRecentPacks() {
		spans = p.listRecentSpans(expected)
	}
	if !head.IsZero() && !stored.PrefersPrefix.Load() && p.index.Packs.GetFirstLiveOrdinal() == 0 {
		for _, ordinal := range readahead.ListHeadUploads(p.index.Packs, head) {
			if upload, err := p.index.OpenPack(ordinal); err == nil {
				spans = append(spans, upload.GetFileSpan())
			}
		}
	}
	return spans
}

// listRecentSpans returns the indexes of the packs that hold the newest history of a repository with several segments, if it is quiet.
func (p *Prefetcher) listRecentSpans(expected readahead.Scope) []blockcache.Span {
	if expected < readahead.ScopeHistory || !p.index.Packs.IsQuiet() {
		return nil
	}
	var recent []*storedpack.Pack
	for _, ordinal := range p.index.Packs.ListRecentPacks() {
		if stored, err := p.index.OpenPack(ordinal); err == nil {
			recent = append(recent, stored)
		}
	}
	return readahead.ListRecentSpans(recent)
}

// countLikelyPacks returns the number of first packs in which a lookup should go on while the pack at deferredOrdinal loads.
func (p *Prefetcher) countLikelyPacks(deferredOrdinal int) int {
	packs := p.index.Packs
	switch isLive := deferredOrdinal >= packs.GetFirstLiveOrdinal(); {
	case !isLive && packlist.IsFiltered(packs.GetPack(deferredOrdinal)):
		return 0
	case p.isAwaitingPrefix():
		return len(packs.ListPreferred())
	case !isLive && (packs.HasLayers() || !packs.IsQuiet()):
		return packs.GetFirstLiveOrdinal()
	}
	return packs.CountLikelyPacks(deferredOrdinal)
}

// isAwaitingPrefix reports whether the request expects its objects in a prefix that is still loading.
func (p *Prefetcher) isAwaitingPrefix() bool {
	stored, scope := p.index.opened.getPack(p.mainOrdinal), p.scope.Load()
	return stored != nil && stored.PrefersPrefix.Load() && scope < readahead.ScopeHistory &&
		slices.ContainsFunc(readahead.ListFirstSpans(stored, scope), func(span blockcache.Span) bool { return !span.IsLoaded() })
}

// planRound is a blockcache.ReadAheadFunc.
func (p *Prefetcher) planRound(ctx context.Context, missed blockcache.Round) []blockcache.Span {
	packs, newestSmallPack := p.index.Packs, -1
	missed.Misses = slices.DeleteFunc(slices.Clone(missed.Misses), func(miss blockcache.Span) bool { return miss.File.Tag == blockcache.OptionalTag })
	round := readahead.Round{Round: missed, IsQuiet: packs.IsQuiet(), ReadsUploadEnds: packs.HasWarmIndex(), CanRetainTables: p.index.Blocks.CanRetain(packs.GetLaterTableBytes())}
	round.IsCovered, round.HasRoute = packs.IsCovered, func(ordinal int) bool { return packs.GetPack(ordinal).Route.RunID != 0 }
	for _, miss := range round.Misses {
		ordinal := miss.File.Tag
		stored := p.index.opened.getPack(ordinal)
		round.MissedPacks = append(round.MissedPacks, stored)
		if ordinal <= p.mainOrdinal && !packs.IsBusy() && p.scope.Load() == readahead.NoScope && miss.Overlaps(stored.GetLookupSpan()) {
			p.ReadAhead(ctx, readahead.ScopeHistory, object.ID{})
		}
		if stored.Filter != nil && !packs.IsIndexedUpload(ordinal) && !packs.HasWarmIndex() {
			newestSmallPack = max(newestSmallPack, ordinal)
		}
	}
	if packs.IsBusy() && !slices.ContainsFunc(round.MissedPacks, (*storedpack.Pack).IsOptimized) {
		p.unrelatedRoundCount.Add(1)
	}
	round.UnrelatedRoundCount = int(p.unrelatedRoundCount.Load())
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
