package odb_test

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

const mergeFanIn = 8

// pushInterleaved pushes commitCount commits to each of branchCount branches in turn, and returns
// their tips. It merges the packs as compaction does under load, and never optimizes them.
func (r *benchmarkRepository) pushInterleaved(branchCount, commitCount int) (tips []repogen.Version) {
	agents := make([]*repogen.Agent, branchCount)
	for index := range agents {
		agents[index], tips = r.source.NewAgent(1, fmt.Sprint("agent-", index)), append(tips, r.source.GetHeadVersion())
	}
	cache := r.NewCache(odb.CacheOptions{})
	defer cache.Close()
	for number := range branchCount * commitCount {
		push, err := agents[number%branchCount].CreateCommit(tips[number%branchCount])
		require.NoError(r.T, err)
		tips[number%branchCount] = push.Version
		r.ingestPack(r.OpenView(cache), push.Pack)
		for count := number + 1; count%mergeFanIn == 0; count /= mergeFanIn {
			r.mergeLastPacks(cache)
		}
	}
	return tips
}

func (r *benchmarkRepository) mergeLastPacks(cache *odb.Cache) {
	packs := r.State.Packs
	kept, inputs := packs[:len(packs)-mergeFanIn], packs[len(packs)-mergeFanIn:]
	result, err := repack.MergePacks(r.Context, cache.OpenView(&repostate.State{}, nil), inputs, repack.Options{})
	require.NoError(r.T, err)
	defer result.Close()
	r.SetPacks(kept...)
	r.StorePack(result.Pack, result.NewReader())
	for _, input := range inputs {
		require.NoError(r.T, r.Bucket.Delete(r.Context, input.Key))
	}
}

// measureFetch runs query on an empty cache, and returns the object count of the answer and its cost.
func (r *benchmarkRepository) measureFetch(query revwalk.Query, cacheBytes int64) (int, storetest.Stats) {
	view := r.OpenView(r.NewCache(odb.CacheOptions{MemoryBytes: cacheBytes}))
	view.ReadAhead(r.Context, object.ID{})
	selection, err := revwalk.NewWalker(view).SelectObjects(r.Context, query)
	require.NoError(r.T, err)
	plan, err := packgen.PlanPack(r.Context, selection.Objects, packgen.Options{OffsetDeltas: true, ClientObjects: selection.ClientObjects, DeltaHints: selection.DeltaHints})
	require.NoError(r.T, err)
	require.NoError(r.T, plan.Write(r.Context, io.Discard))
	time.Sleep(time.Second) // Count the loads that nothing has waited for.
	stats := r.Recorder.GetStats()
	r.T.Logf("%d haves, cache of %d MiB: %d objects of %.1f MB for %d round trips, %d requests and %.1f MB", len(query.Haves), cacheBytes>>20,
		plan.GetObjectCount(), float64(plan.EstimateSize())/1e6, stats.RoundTrips, len(stats.Requests), float64(stats.BytesRead)/1e6)
	return plan.GetObjectCount(), stats
}

func TestMergeStoresTheChangesOfACommitWhoseParentItCanRead(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		root := f.AddRootCommit(20, 20)
		f.AddCompactedPack(root)
		tip := f.AddPush(root)
		base, inputs := f.State.Packs[0], f.State.Packs[1:]
		var recordBytes []int64
		for _, visible := range [][]*repostate.Pack{nil, {base}} {
			f.SetPacks(visible...)
			result, err := repack.MergePacks(f.Context, f.OpenColdView(), inputs, repack.Options{})
			require.NoError(t, err)
			f.SetPacks(base)
			f.StorePack(result.Pack, result.NewReader())
			require.NoError(t, result.Close())
			f.RequireMembers(f.ListReachable([]object.ID{tip}), f.SelectHistory(f.OpenColdView(), []object.ID{tip}, nil))
			summary, err := storedpack.ParseSummary(result.Pack.Summary)
			require.NoError(t, err)
			recordBytes = append(recordBytes, summary.Graph.CommitBytes)
		}
		changeCount := len(f.ListReachable([]object.ID{tip}, root)) - 1
		require.EqualValues(t, 1+changeCount, recordBytes[1]-recordBytes[0])
	})
}

// TestFetchFromMergedPacks fetches 4 of $TEST_BRANCHES branches of 100 commits: see journal/long-histories.md.
func TestFetchFromMergedPacks(t *testing.T) {
	const commitCount = 100
	branchCount, err := strconv.Atoi(cmp.Or(os.Getenv("TEST_BRANCHES"), strconv.Itoa(odbtest.ScaleCount(15, 2))))
	require.NoError(t, err)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newBenchmarkRepository(t, "small")
		r.compact()
		var wants []object.ID
		expectedCount := 0
		for group := range slices.Chunk(r.pushInterleaved(branchCount, commitCount), (branchCount+3)/4) {
			wants, expectedCount = append(wants, group[0].ID), expectedCount+group[0].Counts.Full
		}
		r.Recorder = storetest.NewRecorder(r.Bucket, 50*time.Millisecond)
		for _, cacheBytes := range []int64{1 << 20, 512 << 20} {
			query := revwalk.Query{Wants: revwalk.Roots{Commits: wants}}
			_, stats := r.measureFetch(query, cacheBytes)
			assert.Less(t, stats.RoundTrips, commitCount)

			query.Haves, query.IsThin = []object.ID{r.source.GetHead().ID}, true
			objectCount, stats := r.measureFetch(query, cacheBytes)
			assert.Equal(t, expectedCount, objectCount)
			assert.Less(t, stats.RoundTrips, commitCount)
		}
	})
}
