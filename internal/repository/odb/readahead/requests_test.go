package readahead_test

import (
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
)

// addLargeHistory returns the tip of 12 MB of history, of which its tree has 2 MB.
func addLargeHistory(f *odbtest.Fixture) (tip object.ID) {
	for index := range 6 {
		files := f.Files[f.AddRootCommit(2000, 1000)]
		f.Commits = f.Commits[:index]
		tip = f.AddCommit(files, f.Commits[max(index-1, 0):]...)
	}
	return tip
}

// validatePush reads what a thin push on top of tip needs.
func validatePush(f *odbtest.Fixture, snapshot *odb.View, tip object.ID) {
	ids := f.ListReachable([]object.ID{f.GetTree(tip)})
	bases := []object.ID{ids[0], ids[20], ids[500], ids[len(ids)-1]}
	require.NoError(f.T, snapshot.Prefetch(f.Context, bases))
	f.RequireContent(snapshot, bases...)
	_, err := snapshot.Lookup(f.Context, append(ids, tip))
	require.NoError(f.T, err)
}

func cloneShallow(f *odbtest.Fixture, snapshot *odb.View, tip object.ID) {
	f.WritePack(f.SelectShallow(snapshot, tip), packgen.Options{OffsetDeltas: true})
}

func TestColdCostsOfALargeRepository(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		tip := addLargeHistory(f)
		stored := f.AddCompactedPack(tip)
		validatePush(f, f.OpenColdView(), tip)
		assert.Equal(t, odbtest.Cost{RoundTrips: 1, RequestCount: 3}, f.GetCost(), "push")
		assert.Less(t, f.Recorder.GetStats().BytesRead, stored.Size/4)
		cloneShallow(f, f.OpenColdView(), tip)
		assert.Equal(t, odbtest.Cost{RoundTrips: 1, RequestCount: 3}, f.GetCost(), "depth-1 clone")
		require.NoError(t, odbtest.CloneAll(f, f.OpenColdView(), io.Discard))
		assert.Equal(t, odbtest.Cost{RoundTrips: 2, RequestCount: 9}, f.GetCost(), "full clone")
		validatePush(f, f.OpenColdView(), f.Commits[2])
		assert.Equal(t, odbtest.Cost{RoundTrips: 2, RequestCount: 7}, f.GetCost(), "push on another branch")

		f.SetPacks()
		f.AddPack(f.ListReachable([]object.ID{tip}), nil)
		validatePush(f, f.OpenColdView(), tip)
		assert.Equal(t, odbtest.Cost{RoundTrips: 2, RequestCount: 4}, f.GetCost(), "push before compaction")
		cloneShallow(f, f.OpenColdView(), tip)
		assert.Equal(t, odbtest.Cost{RoundTrips: 4, RequestCount: 5}, f.GetCost(), "depth-1 clone before compaction")
	})
}

func TestWorkOnTheDefaultBranchReadsOnlyThePrefix(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		tip := addLargeHistory(f)
		f.AddCompactedPack(tip)
		f.AddPack(f.ListReachable([]object.ID{f.AddRootCommit(15_000, 10)}), &trailer.GraphInput{}) // More objects, but no prefix.
		measure := func(readAhead func(*odb.View), operation func(*odbtest.Fixture, *odb.View, object.ID), commit object.ID) (roundTrips int, byteCount int64) {
			snapshot := f.OpenColdView()
			readAhead(snapshot)
			operation(f, snapshot, commit)
			synctest.Wait() // A reply that the operation did not need must not count toward the next one.
			return f.GetCost().RoundTrips, f.Recorder.GetStats().BytesRead
		}
		readTree := func(snapshot *odb.View) { snapshot.ReadAheadTree(f.Context, tip) }
		_, indexBytes := measure(func(snapshot *odb.View) { snapshot.ReadAhead(f.Context, object.ID{}) }, validatePush, tip)

		roundTrips, byteCount := measure(readTree, validatePush, tip)
		assert.Equal(t, 1, roundTrips, "push")
		assert.Less(t, byteCount, indexBytes-300_000, "push")
		roundTrips, byteCount = measure(func(snapshot *odb.View) { snapshot.ReadAheadCommit(f.Context, tip) }, cloneShallow, tip)
		assert.Equal(t, 1, roundTrips, "depth-1 clone")
		assert.Less(t, byteCount, indexBytes-300_000, "depth-1 clone")
		roundTrips, _ = measure(readTree, validatePush, f.Commits[2])
		assert.Equal(t, 3, roundTrips, "new branch from an old commit")
	})
}

func TestPushReadsAPrefixOfSeveralChunksInOneRoundTrip(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		tip := f.AddRootCommit(2000, 5000)
		f.AddCompactedPack(tip)
		snapshot := f.OpenColdView()
		snapshot.ReadAheadTree(f.Context, tip)
		validatePush(f, snapshot, tip)
		require.Equal(t, 1, f.GetCost().RoundTrips)
	})
}

func TestMediumPackIsReadWholeUnlessManyPacksAreLive(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		f.AddCompactedPack(f.AddRootCommit(300, 10))
		ids := f.ListReachable([]object.ID{f.AddRootCommit(500, 1000)})
		f.AddPack(ids, &trailer.GraphInput{IsMerge: true})
		f.RequireContent(f.OpenColdView(), ids[len(ids)/2])
		assert.Equal(t, 1, f.GetCost().RoundTrips)
		for range 64 {
			f.AddPack(nil, nil)
		}
		f.RequireContent(f.OpenColdView(), ids[len(ids)/2])
		assert.Equal(t, 2, f.GetCost().RoundTrips)
	})
}

func TestSmallRepositoryIsOneRequestForAllReaders(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		f.AddCompactedPack(f.AddEdit(f.AddRootCommit(1000, 1000), 10))
		cache := f.NewCache(odb.CacheOptions{})
		var group sync.WaitGroup
		for range 20 {
			snapshot := f.OpenView(cache)
			group.Go(func() {
				time.Sleep(time.Millisecond)
				snapshot.ReadAhead(f.Context, object.ID{})
				assert.NoError(t, odbtest.CloneAll(f, snapshot, io.Discard))
			})
		}
		group.Wait()
		require.Equal(t, odbtest.Cost{RoundTrips: 1, RequestCount: 1}, f.GetCost())
	})
}

func TestChainOfUploadsIsReadAhead(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		tip := f.AddRootCommit(50, 100)
		f.AddCompactedPack(tip)
		for range 150 {
			tip = f.AddPush(tip)
		}
		set := f.SelectHistory(f.OpenColdView(), []object.ID{tip}, nil)
		f.RequirePack(f.ListReachable(f.Commits), f.WritePack(set, packgen.Options{}))
		require.Equal(t, 151, f.GetCost().RequestCount)
		require.LessOrEqual(t, f.GetCost().RoundTrips, 8, "3 to detect the chain, and 5 to read it 32 packs at a time")
	})
}

func TestFirstReadIncludesTheNewestUploadsOfTheDefaultBranch(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		tip := f.AddRootCommit(50, 100)
		f.AddCompactedPack(tip)
		for range 7 {
			tip = f.AddPush(tip)
		}
		f.AddPush(tip) // This upload is of another branch.
		snapshot := f.OpenColdView()
		snapshot.ReadAheadCommit(f.Context, tip)
		cloneShallow(f, snapshot, tip)
		require.Equal(t, odbtest.Cost{RoundTrips: 1, RequestCount: 1 + 7}, f.GetCost())
	})
}
