package readahead_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/readahead"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

type spans = []blockcache.Span

// describePack returns a pack that has a layout but no bytes.
func describePack(packSize int64, objectCount uint32, graph *storedpack.GraphSummary) *storedpack.Pack {
	summary := &storedpack.Summary{PackSize: packSize, ObjectCount: objectCount, Graph: graph}
	summary.Checksums.TableOffset = storedpack.Open(summary, nil).GetLookupSpan().GetEnd()
	return storedpack.Open(summary, new(blockcache.Reader).OpenFile("pack", summary.Checksums))
}

func isCovered(planned spans, part blockcache.Span) bool {
	return slices.ContainsFunc(planned, func(span blockcache.Span) bool { return span.Offset <= part.Offset && part.GetEnd() <= span.GetEnd() })
}

func assertCoverage(t *testing.T, name string, planned, included, excluded spans) {
	t.Helper()
	for index, part := range slices.Concat(included, excluded) {
		assert.Equal(t, index < len(included), isCovered(planned, part), "%s: span %d", name, index)
	}
}

func TestListFirstSpans(t *testing.T) {
	graph := &storedpack.GraphSummary{PrefixCount: 1000, PrefixSize: 5 << 20, CommitCount: 9000, CommitBytes: 1 << 20, HasPrefixLookup: true}
	small, imported := describePack(1<<20, 1000, nil), describePack(50<<20, 100_000, nil)
	optimized, atHead, huge := describePack(50<<20, 100_000, graph), describePack(50<<20, 100_000, graph), describePack(1<<30, 2e6, graph)
	atHead.PrefersPrefix.Store(true)
	prefix := optimized.GetPackSpan().Slice(0, graph.PrefixSize)
	for name, test := range map[string]struct {
		stored             *storedpack.Pack
		scope              readahead.Scope
		included, excluded spans
	}{
		"small pack":           {small, readahead.ScopeTree, spans{small.GetFileSpan()}, nil},
		"no prefix":            {imported, readahead.ScopeTree, spans{imported.GetTrailerSpan()}, spans{prefix}},
		"push on the head":     {atHead, readahead.ScopeTree, spans{prefix, atHead.GetPrefixLookupSpan()}, spans{atHead.GetLookupSpan(), atHead.ListDefaultCommitSpans()[0]}},
		"push elsewhere":       {optimized, readahead.ScopeTree, spans{prefix, optimized.GetLookupSpan()}, spans{optimized.GetGraphSpan()}},
		"depth-1 clone":        {atHead, readahead.ScopeCommit, atHead.ListDefaultCommitSpans(), spans{atHead.GetGraphSpan()}},
		"history":              {optimized, readahead.ScopeHistory, spans{prefix, optimized.GetTrailerSpan()}, nil},
		"history, large table": {huge, readahead.ScopeHistory, spans{huge.GetGraphSpan()}, spans{huge.GetLookupSpan()}},
	} {
		assertCoverage(t, name, readahead.ListFirstSpans(test.stored, test.scope), test.included, test.excluded)
	}
}

func TestPlanRound(t *testing.T) {
	small, medium, large := describePack(100<<10, 100, nil), describePack(1<<20, 100, nil), describePack(1<<30, 1e6, nil)
	merged := describePack(1<<30, 100_000, &storedpack.GraphSummary{IsMerge: true})
	segment := describePack(1<<30, 1e6, &storedpack.GraphSummary{})
	getBlocks := func(count int64) spans { return spans{large.File.GetSpan(0, count*blockcache.BlockSize)} }
	for name, test := range map[string]struct {
		stored                     *storedpack.Pack
		missOffset                 int64
		roundIndex, unrelatedCount int
		isBusy, exceedsCache       bool
		hasRoute                   bool
		included, excluded         spans
	}{
		"small pack":               {stored: small, isBusy: true, included: spans{small.GetFileSpan()}},
		"medium pack":              {stored: medium, included: spans{medium.GetFileSpan()}},
		"medium pack, busy":        {stored: medium, isBusy: true, excluded: getBlocks(2)},
		"first window":             {stored: large, excluded: getBlocks(2)},
		"fourth window":            {stored: large, roundIndex: 3, included: getBlocks(16), excluded: getBlocks(17)},
		"first round in a segment": {stored: segment, missOffset: segment.GetLookupSpan().Offset, roundIndex: 9, unrelatedCount: 9, excluded: spans{segment.GetLookupSpan()}},
		"later round in a segment": {stored: segment, missOffset: segment.GetLookupSpan().Offset, roundIndex: 9, unrelatedCount: 8, included: spans{segment.GetLookupSpan()}},
		"merged entries":           {stored: merged, roundIndex: 3, excluded: getBlocks(2)},
		"covered entries":          {stored: merged, hasRoute: true, included: getBlocks(2), excluded: getBlocks(3)},
		"merged index": {
			stored: merged, missOffset: merged.GetLookupSpan().Offset, roundIndex: 1,
			included: spans{merged.GetGraphAndLookupSpan()}, excluded: spans{merged.GetTrailerSpan()},
		},
		"first lookup":  {stored: large, missOffset: large.GetLookupSpan().Offset, excluded: spans{large.GetLookupSpan()}},
		"second lookup": {stored: large, missOffset: large.GetLookupSpan().Offset, roundIndex: 1, included: spans{large.GetLookupSpan()}},
		"small cache":   {stored: large, missOffset: large.GetLookupSpan().Offset, roundIndex: 1, exceedsCache: true, excluded: spans{large.GetLookupSpan()}},
	} {
		planned := readahead.PlanRound(&readahead.Round{
			Round:       blockcache.Round{Misses: spans{test.stored.File.GetSpan(test.missOffset, blockcache.BlockSize)}, Index: test.roundIndex, Budget: 32 << 20},
			MissedPacks: []*storedpack.Pack{test.stored}, IsQuiet: !test.isBusy, UnrelatedRoundCount: test.unrelatedCount, CanRetainTables: !test.exceedsCache,
			HasRoute: func(int) bool { return test.hasRoute },
		})
		assertCoverage(t, name, planned, test.included, test.excluded)
	}
}

func TestGetSmallPackLimit(t *testing.T) {
	for roundCount, expected := range map[int]int{2: 0, 3: 32, 4: 128, 5: 512, 100: 512} {
		assert.Equal(t, expected, readahead.GetSmallPackLimit(roundCount), "round %d", roundCount)
	}
}

func TestSelectionOfUploads(t *testing.T) {
	f := odbtest.NewFixture(t, object.SHA1, 1, 0)
	tip := f.AddRootCommit(storedpack.MaxFilteredObjects, 10)
	f.AddCompactedPack(tip)
	for range 12 {
		tip = f.AddPush(tip)
	}
	packs := packlist.New(f.Format, f.State.Packs)
	for commitIndex, expected := range map[int][]int{0: nil, 2: {2, 1}, 11: {11, 10, 9, 8, 7, 6, 5, 4}} {
		assert.Equal(t, expected, readahead.ListHeadUploads(packs, f.Commits[commitIndex]))
	}
	assert.Equal(t, []int{3, 2, 1}, slices.Collect(readahead.IterateOlderSmallPacks(packs, 4)))
}
