package packlist

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

type countingRunCache struct {
	runs       map[FilterRunKey]*FilterRun
	buildCount int
}

func newCountingRunCache() *countingRunCache {
	return &countingRunCache{runs: map[FilterRunKey]*FilterRun{}}
}

func (c *countingRunCache) GetFilterRun(key FilterRunKey) *FilterRun { return c.runs[key] }

func (c *countingRunCache) SetFilterRun(key FilterRunKey, run *FilterRun) {
	c.runs[key] = run
	c.buildCount++
}

// generateUploads returns packs of 20 objects each, whose keys are below keyLimit.
func generateUploads(packCount, packsPerSlot int, keyLimit uint32) (packs []*repostate.Pack) {
	random := rand.New(rand.NewPCG(1, 1))
	for index := range packCount {
		summary := storedpack.Summary{ObjectCount: 20}
		for range summary.ObjectCount {
			summary.Filter = binary.BigEndian.AppendUint32(summary.Filter, random.Uint32N(keyLimit))
		}
		packs = append(packs, &repostate.Pack{
			Key: fmt.Sprint(index), Size: int64(index), Slot: uint64(index / packsPerSlot), ObjectCount: summary.ObjectCount, Summary: summary.Encode(),
		})
	}
	return packs
}

func TestSharedFilterRunsMatchThePrivateTable(t *testing.T) {
	const keyLimit = 1000
	uploads, cache := generateUploads(400, 10, keyLimit), newCountingRunCache()
	for _, testCase := range []struct{ preferred, live []*repostate.Pack }{
		{nil, uploads},
		{[]*repostate.Pack{uploads[399], uploads[0], uploads[15]}, uploads},
		// These two have different runs with the same FilterRunKey.
		{nil, slices.Concat(uploads[:15], uploads[16:])},
		{nil, slices.Concat(uploads[:16], uploads[17:])},
	} {
		shared := NewPreferring(object.SHA1, Preference{Packs: testCase.preferred}, NewOrder(testCase.live, nil, cache))
		private := New(object.SHA1, slices.Concat(testCase.preferred, testCase.live))
		for key := range uint32(keyLimit) {
			require.NotEmpty(t, private.ListFilterMatches(key))
			require.Equal(t, private.ListFilterMatches(key), shared.ListFilterMatches(key))
		}
	}
}

func TestNewListBuildsOnlyTheTablesOfChangedSlots(t *testing.T) {
	uploads, cache := generateUploads(2*minSharedPackCount, 16, 1000), newCountingRunCache()
	countBuilds := func(live []*repostate.Pack, preferred ...*repostate.Pack) int {
		cache.buildCount = 0
		NewPreferring(object.SHA1, Preference{Packs: preferred}, NewOrder(live, nil, cache)).ListFilterMatches(0)
		return cache.buildCount
	}
	require.Zero(t, countBuilds(uploads[:minSharedPackCount-1]))
	require.Equal(t, minSharedPackCount/16, countBuilds(uploads[:minSharedPackCount]))
	require.Zero(t, countBuilds(slices.Clone(uploads[:minSharedPackCount])))
	require.Zero(t, countBuilds(uploads[:minSharedPackCount], uploads[20]))
	require.Equal(t, 1, countBuilds(uploads[16:minSharedPackCount+16]))
}

func TestManyLookupsUseOneTable(t *testing.T) {
	const packsPerSlot = 4
	index := newFilterIndex(generateUploads(minSharedPackCount, packsPerSlot, 1000), newCountingRunCache())
	for range probesPerPack*packsPerSlot + 1 {
		require.Len(t, index.selectRuns(), minSharedPackCount/packsPerSlot)
	}
	require.Len(t, index.selectRuns(), 1)
}

func BenchmarkFirstLookups(b *testing.B) {
	uploads := generateUploads(20_000, 200, 1<<32-1)
	for _, cache := range []FilterRunCache{nil, newCountingRunCache()} {
		b.Run(fmt.Sprint("shared=", cache != nil), func(b *testing.B) {
			var orders OrderCache
			b.ReportAllocs()
			for b.Loop() {
				list := NewPreferring(object.SHA1, Preference{Packs: []*repostate.Pack{uploads[rand.N(len(uploads))]}}, orders.GetOrder(uploads, nil, cache))
				for range 30 {
					list.ListFilterMatches(rand.Uint32())
				}
			}
		})
	}
}
