package odb_test

import (
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
)

// cost is what an operation needed from the store.
type cost struct{ roundTrips, requestCount int }

func (f *fixture) getCost() cost {
	stats := f.recorder.GetStats()
	return cost{stats.RoundTrips, len(stats.Requests)}
}

// addLargeHistory returns the tip of 12 MB of history, of which its tree has 2 MB.
func (f *fixture) addLargeHistory() (tip object.ID) {
	for index := range 6 {
		files := f.files[f.addRootCommit(2000, 1000)]
		f.commits = f.commits[:index]
		tip = f.addCommit(files, f.commits[max(index-1, 0):]...)
	}
	return tip
}

// validatePush reads what a thin push on top of tip needs.
func validatePush(f *fixture, snapshot *odb.Snapshot, tip object.ID) {
	ids := f.listReachable([]object.ID{f.getTree(tip)})
	bases := []object.ID{ids[0], ids[20], ids[500], ids[len(ids)-1]}
	require.NoError(f.t, snapshot.Prefetch(f.ctx, bases))
	f.requireContent(snapshot, bases...)
	_, err := snapshot.Lookup(f.ctx, append(ids, tip))
	require.NoError(f.t, err)
}

func cloneShallow(f *fixture, snapshot *odb.Snapshot, tip object.ID) {
	f.writePack(f.selectShallow(snapshot, tip), packgen.Options{OffsetDeltas: true})
}

func TestColdCostsOfALargeRepository(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		tip := f.addLargeHistory()
		stored := f.addCompactedPack(tip)
		validatePush(f, f.openColdSnapshot(), tip)
		assert.Equal(t, cost{1, 3}, f.getCost(), "push")
		assert.Less(t, f.recorder.GetStats().BytesRead, stored.Size/4)
		cloneShallow(f, f.openColdSnapshot(), tip)
		assert.Equal(t, cost{1, 3}, f.getCost(), "depth-1 clone")
		require.NoError(t, cloneAll(f, f.openColdSnapshot(), io.Discard))
		assert.Equal(t, cost{2, 9}, f.getCost(), "full clone")
		validatePush(f, f.openColdSnapshot(), f.commits[2])
		assert.Equal(t, cost{2, 7}, f.getCost(), "push on another branch")

		f.setPacks()
		f.addPack(f.listReachable([]object.ID{tip}), nil)
		validatePush(f, f.openColdSnapshot(), tip)
		assert.Equal(t, cost{2, 4}, f.getCost(), "push before compaction")
		cloneShallow(f, f.openColdSnapshot(), tip)
		assert.Equal(t, cost{4, 5}, f.getCost(), "depth-1 clone before compaction")
	})
}

func TestWorkOnTheDefaultBranchReadsOnlyThePrefix(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		tip := f.addLargeHistory()
		f.addCompactedPack(tip)
		f.addPack(f.listReachable([]object.ID{f.addRootCommit(15_000, 10)}), &trailer.GraphInput{}) // More objects, but no prefix.
		measure := func(readAhead func(*odb.Snapshot), operation func(*fixture, *odb.Snapshot, object.ID), commit object.ID) (roundTrips int, byteCount int64) {
			snapshot := f.openColdSnapshot()
			readAhead(snapshot)
			operation(f, snapshot, commit)
			return f.getCost().roundTrips, f.recorder.GetStats().BytesRead
		}
		readTree := func(snapshot *odb.Snapshot) { snapshot.ReadAheadTree(f.ctx, tip) }
		_, indexBytes := measure(func(snapshot *odb.Snapshot) { snapshot.ReadAhead(f.ctx, object.ID{}) }, validatePush, tip)

		roundTrips, byteCount := measure(readTree, validatePush, tip)
		assert.Equal(t, 1, roundTrips, "push")
		assert.Less(t, byteCount, indexBytes-300_000, "push")
		roundTrips, byteCount = measure(func(snapshot *odb.Snapshot) { snapshot.ReadAheadCommit(f.ctx, tip) }, cloneShallow, tip)
		assert.Equal(t, 1, roundTrips, "depth-1 clone")
		assert.Less(t, byteCount, indexBytes-300_000, "depth-1 clone")
		roundTrips, _ = measure(readTree, validatePush, f.commits[2])
		assert.Equal(t, 3, roundTrips, "new branch from an old commit")
	})
}

func TestPushReadsAPrefixOfSeveralChunksInOneRoundTrip(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		tip := f.addRootCommit(2000, 5000)
		f.addCompactedPack(tip)
		snapshot := f.openColdSnapshot()
		snapshot.ReadAheadTree(f.ctx, tip)
		validatePush(f, snapshot, tip)
		require.Equal(t, 1, f.getCost().roundTrips)
	})
}

func TestMediumPackIsReadWholeUnlessManyPacksAreLive(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addCompactedPack(f.addRootCommit(300, 10))
		ids := f.listReachable([]object.ID{f.addRootCommit(500, 1000)})
		f.addPack(ids, &trailer.GraphInput{IsMerge: true})
		f.requireContent(f.openColdSnapshot(), ids[len(ids)/2])
		assert.Equal(t, 1, f.getCost().roundTrips)
		for range 64 {
			f.addPack(nil, nil)
		}
		f.requireContent(f.openColdSnapshot(), ids[len(ids)/2])
		assert.Equal(t, 2, f.getCost().roundTrips)
	})
}

func TestSmallRepositoryIsOneRequestForAllReaders(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addCompactedPack(f.addEdit(f.addRootCommit(1000, 1000), 10))
		cache := f.newCache(odb.CacheOptions{})
		var group sync.WaitGroup
		for range 20 {
			snapshot := f.openSnapshot(cache)
			group.Go(func() {
				time.Sleep(time.Millisecond)
				snapshot.ReadAhead(f.ctx, object.ID{})
				assert.NoError(t, cloneAll(f, snapshot, io.Discard))
			})
		}
		group.Wait()
		require.Equal(t, cost{1, 1}, f.getCost())
	})
}

func TestLookupAmongManyUploadsReadsOne(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var blobs []object.ID
		for range 2000 {
			blobs = append(blobs, f.addObject(object.TypeBlob, "", f.generateBytes(10)))
			f.addPack(blobs[len(blobs)-1:], nil)
		}
		f.requireContent(f.openColdSnapshot(), blobs[1234])
		require.Equal(t, cost{1, 1}, f.getCost())
	})
}

func TestChainOfUploadsIsReadAhead(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		tip := f.addRootCommit(50, 100)
		f.addCompactedPack(tip)
		for range 150 {
			tip = f.addPush(tip)
		}
		set := f.selectHistory(f.openColdSnapshot(), []object.ID{tip}, nil)
		f.requirePack(f.listReachable(f.commits), f.writePack(set, packgen.Options{}))
		require.Equal(t, 151, f.getCost().requestCount)
		require.LessOrEqual(t, f.getCost().roundTrips, 8, "3 to detect the chain, and 5 to read it 32 packs at a time")
	})
}

func TestFirstReadIncludesTheNewestUploadsOfTheDefaultBranch(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		tip := f.addRootCommit(50, 100)
		f.addCompactedPack(tip)
		for range 7 {
			tip = f.addPush(tip)
		}
		f.addPush(tip) // This upload is of another branch.
		snapshot := f.openColdSnapshot()
		snapshot.ReadAheadCommit(f.ctx, tip)
		cloneShallow(f, snapshot, tip)
		require.Equal(t, cost{1, 1 + 7}, f.getCost())
	})
}

func TestSeededPackIsNotRead(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stored, cache := f.addCompactedPack(f.addRootCommit(3000, 1000)), f.newCache(odb.CacheOptions{})
		cache.Seed(stored, objstore.NewBody(f.readStored(stored)))
		require.NoError(t, cloneAll(f, f.openSnapshot(cache), io.Discard))
		require.Equal(t, cost{}, f.getCost())
	})
}

func TestIdleRepositoryLeavesMemoryAndThenDisk(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addPack(f.listReachable([]object.ID{f.addRootCommit(100, 1000)}), nil)
		cache := f.newCache(odb.CacheOptions{DiskBytes: 1 << 20, Directory: t.TempDir()})
		require.NoError(t, cloneAll(f, f.openSnapshot(cache), io.Discard))
		time.Sleep(odb.DefaultIdleTimeout + time.Second)
		require.Zero(t, cache.GetStats().MemoryBytes)

		require.NoError(t, cloneAll(f, f.openSnapshot(cache), io.Discard))
		require.Equal(t, cost{}, f.getCost())
		time.Sleep(time.Hour)
		require.Zero(t, cache.GetStats().MemoryBytes)
		require.Zero(t, cache.GetStats().DiskBytes)
	})
}
