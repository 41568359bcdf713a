package packlist

import (
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/uploadindex"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func listPacks(list *List) (packs []*repostate.Pack) {
	for _, listed := range list.All() {
		packs = append(packs, listed)
	}
	return packs
}

func newView(uploads []*repostate.Pack) *uploadindex.View {
	var index uploadindex.Index
	for _, upload := range uploads {
		index.AddUpload(upload, uploadindex.Push{Slot: 1})
	}
	return index.NewView(&repostate.State{Metadata: repostate.Metadata{Slot: 1}})
}

func TestPreferringListEqualsAListOfTheLivePacksWithAPrefix(t *testing.T) {
	const keyLimit = 50
	rapid.Check(t, func(t *rapid.T) {
		packs := generateUploads(12, 3, keyLimit)
		for _, pack := range packs {
			if pack.Condemned = rapid.Bool().Draw(t, "is condemned"); rapid.Bool().Draw(t, "is merged") {
				pack.Summary, pack.ObjectCount = nil, rapid.Uint32Range(0, 1000).Draw(t, "object count")
			}
		}
		live := packs[:rapid.IntRange(0, len(packs)).Draw(t, "live count")]
		preferred := rapid.Permutation(packs).Draw(t, "preference")[:rapid.IntRange(0, len(packs)).Draw(t, "preferred count")]
		uploads := generateUploads(rapid.IntRange(0, 5).Draw(t, "indexed count"), 1, keyLimit)
		expected, prefixCount := New(object.SHA1, live), len(preferred)+len(uploads)

		list := NewPreferring(object.SHA1, Preference{Packs: slices.Repeat(preferred, 2), Uploads: newView(uploads)}, NewOrder(live, nil, nil))
		require.True(t, slices.Equal(slices.Concat(preferred, uploads, listPacks(expected)), listPacks(list)))
		require.Equal(t, prefixCount+expected.CountTrustedPacks(), list.CountTrustedPacks())
		key := rapid.Uint32Max(keyLimit).Draw(t, "key")
		for _, ordinal := range expected.ListFilterMatches(key) {
			require.Contains(t, list.ListFilterMatches(key), prefixCount+ordinal)
		}
		var keptOrdinals []int
		for ordinal := range uploads {
			if rapid.Bool().Draw(t, "is kept") {
				keptOrdinals = append(keptOrdinals, len(preferred)+ordinal)
			}
		}
		detached := list.DetachIndex(keptOrdinals)
		require.Equal(t, list.CountPacks()-len(uploads)+len(keptOrdinals), detached.CountPacks())
		for ordinal, start := range new(numbering).computeStarts(listPacks(list)) {
			if require.Equal(t, start, list.GetStart(ordinal)); ordinal == list.CountPacks() || list.GetPack(ordinal).ObjectCount == 0 {
				continue
			}
			listed, last := list.GetPack(ordinal), list.GetStart(ordinal+1)-1
			require.Equal(t, ordinal >= prefixCount && listed.Condemned, list.IsCondemned(last))
			for _, variant := range []*List{list, detached} {
				if variant == list || !list.IsIndexedUpload(ordinal) || slices.Contains(keptOrdinals, ordinal) {
					actualOrdinal, position := variant.SplitLocation(last)
					require.Same(t, listed, variant.GetPack(actualOrdinal))
					require.Equal(t, listed.ObjectCount-1, position)
				}
			}
		}
	})
}

func TestNewListAllocatesNothingPerLivePackOrIndexedUpload(t *testing.T) {
	measureBytes := func(packCount int) int64 {
		uploads := generateUploads(packCount, 10, 1<<31)
		preference, order := Preference{Packs: uploads[:2], Uploads: newView(uploads)}, NewOrder(uploads, nil, nil)
		NewPreferring(object.SHA1, preference, order)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		NewPreferring(object.SHA1, preference, order)
		runtime.ReadMemStats(&after)
		return int64(after.TotalAlloc - before.TotalAlloc)
	}
	require.InDelta(t, measureBytes(1000), measureBytes(10_000), 4096)
}

func TestOrderIsSharedOnlyForEqualLargeSetsOfPacks(t *testing.T) {
	var cache OrderCache
	packs := generateUploads(minSharedPackCount+1, 10, 1000)
	order := cache.GetOrder(packs[1:], nil, nil)
	var requests sync.WaitGroup
	for range 4 {
		requests.Go(func() { assert.Same(t, order, cache.GetOrder(slices.Clone(packs[1:]), nil, nil)) })
	}
	requests.Wait()
	assert.NotSame(t, order, cache.GetOrder(slices.Concat(packs[:1], packs[2:]), nil, nil))
	assert.NotSame(t, cache.GetOrder(packs[2:], nil, nil), cache.GetOrder(slices.Clone(packs[2:]), nil, nil))
}
