package packlist

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestPreferringListEqualsAListOfTheOtherPacksWithAPrefix(t *testing.T) {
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
		expected := New(object.SHA1, slices.DeleteFunc(slices.Clone(live), func(pack *repostate.Pack) bool { return slices.Contains(preferred, pack) }))

		list := NewPreferring(object.SHA1, slices.Repeat(preferred, 2), NewOrder(live), nil)
		require.True(t, slices.Equal(slices.Concat(preferred, expected.Ordered), list.Ordered))
		require.Equal(t, len(preferred)+expected.CountTrustedPacks(), list.CountTrustedPacks())
		recomputed := *list
		recomputed.computeStarts()
		require.Equal(t, recomputed.Starts, list.Starts)
		key := rapid.Uint32Max(keyLimit).Draw(t, "key")
		for _, ordinal := range expected.ListFilterMatches(key) {
			require.Contains(t, list.ListFilterMatches(key), len(preferred)+ordinal)
		}
	})
}

func TestOrderIsSharedOnlyForEqualLargeSetsOfPacks(t *testing.T) {
	var cache OrderCache
	packs := generateUploads(minSharedPackCount+1, 10, 1000)
	order := cache.GetOrder(packs[1:])
	var requests sync.WaitGroup
	for range 4 {
		requests.Go(func() { assert.Same(t, order, cache.GetOrder(slices.Clone(packs[1:]))) })
	}
	requests.Wait()
	assert.NotSame(t, order, cache.GetOrder(slices.Concat(packs[:1], packs[2:])))
	assert.NotSame(t, cache.GetOrder(packs[2:]), cache.GetOrder(slices.Clone(packs[2:])))
}
