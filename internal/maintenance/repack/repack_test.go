package repack_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const maxDepth = 50

func hashBlob(content []byte) object.ID { return object.SHA1.HashObject(object.TypeBlob, content) }

func (f *fixture) pushFiles(random *rand.Rand, count, size int) (files [][]byte) {
	var builder packtest.Builder
	for range count {
		files = append(files, packtest.GenerateText(random, size))
		builder.AddObject(object.TypeBlob, files[len(files)-1])
	}
	f.pushPack(builder.BuildPack())
	return files
}

// addEdit adds a new version of base as a thin delta, and returns it.
func addEdit(builder *packtest.Builder, random *rand.Rand, base []byte) []byte {
	edited := packtest.EditText(random, base)
	builder.AddRefDelta(hashBlob(base), packtest.CreateDelta(base, edited))
	return edited
}

func TestOppositeDeltasFormNoCycle(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	first := packtest.GenerateText(random, 1000)
	second := packtest.EditText(random, first)
	for name, mode := range modes {
		f := newFixture(t, object.SHA1)
		for _, pair := range [][2][]byte{{first, second}, {second, first}} {
			var builder packtest.Builder
			builder.AddOffsetDelta(builder.AddObject(object.TypeBlob, pair[0]), packtest.CreateDelta(pair[0], pair[1]))
			f.pushPack(builder.BuildPack())
		}
		require.Equal(t, []int{0, 1}, measureDepths(t, f.replacePacks(mode, 0)), name)
	}
}

func TestLongChainKeepsOneWholeCopy(t *testing.T) {
	t.Parallel()
	for name, mode := range modes {
		f, random := newFixture(t, object.SHA1), rand.New(rand.NewPCG(1, 1))
		file := f.pushFiles(random, 1, 50_000)[0]
		for range 10 {
			var builder packtest.Builder
			for range 40 {
				file = addEdit(&builder, random, file)
			}
			f.pushPack(builder.BuildPack())
			f.replacePacks(repack.MergePacks, 0)
		}
		depths := measureDepths(t, f.replacePacks(mode, 0))
		require.Len(t, depths, 401, name)
		require.LessOrEqual(t, slices.Max(depths), maxDepth, name)
		require.NotContains(t, depths[1:], 0, name)
	}
}

func TestOptimizeObjectsKeepsExactlyThoseObjects(t *testing.T) {
	f, random := newFixture(t, object.SHA1), rand.New(rand.NewPCG(1, 1))
	file := f.pushFiles(random, 3, 5000)[0]
	var ids []object.ID
	for i := range 10 {
		var builder packtest.Builder
		if file = addEdit(&builder, random, file); i%2 == 1 {
			ids = append(ids, hashBlob(file))
		}
		f.pushPack(builder.BuildPack())
	}
	entries := f.replacePacks(func(ctx context.Context, objects *odb.View, _ []*repostate.Pack, options repack.Options) (*repack.Result, error) {
		return repack.OptimizeObjects(ctx, objects, append(ids, ids[0]), options)
	}, 0)
	require.ElementsMatch(t, ids, listIDs(entries))
	require.NotContains(t, measureDepths(t, entries)[1:], 0)

	_, err := repack.OptimizeObjects(t.Context(), f.openSnapshot(), []object.ID{hashBlob(nil)}, f.options)
	require.ErrorIs(t, err, odb.ErrNotFound)
}

func TestOptimizeCompressesThinBases(t *testing.T) {
	f, random := newFixture(t, object.SHA1), rand.New(rand.NewPCG(1, 1))
	var builder packtest.Builder
	addEdit(&builder, random, f.pushFiles(random, 1, 5000)[0])
	f.pushPack(builder.BuildPack())
	base := f.replacePacks(repack.OptimizePacks, 1)[0]
	require.Less(t, base.Length, base.Size/2)
}

func TestOptimizeSearchesObjectsTooLargeForConcurrentWorkers(t *testing.T) {
	f, random := newFixture(t, object.SHA1), rand.New(rand.NewPCG(1, 1))
	f.options.Concurrency, f.options.MemoryLimit = 32, 1<<20
	var builder packtest.Builder
	builder.AddObject(object.TypeBlob, packtest.EditText(random, f.pushFiles(random, 1, 100_000)[0]))
	f.pushPack(builder.BuildPack())
	require.Equal(t, []int{0, 1}, measureDepths(t, f.replacePacks(repack.OptimizePacks, 0)))
}

func TestVerificationCatchesWrongIndex(t *testing.T) {
	var builder packtest.Builder
	builder.AddObject(object.TypeBlob, []byte("content"))
	indexed, err := pack.Index(t.Context(), bytes.NewReader(builder.BuildPack()), pack.IndexOptions{})
	require.NoError(t, err)
	indexed.Entries[0].ID = hashBlob([]byte("other"))
	f := newFixture(t, object.SHA1)
	f.storeIndexedPack(indexed)
	for name, mode := range modes {
		_, err := mode(t.Context(), f.openSnapshot(), f.packs, f.options)
		require.ErrorContains(t, err, "not among the inputs", name)
	}
}

func TestFailureLeavesNoGoroutine(t *testing.T) {
	for name, mode := range modes {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, object.SHA1)
			f.pushFiles(rand.New(rand.NewPCG(1, 1)), 300, 5000)
			f.replacePacks(mode, 0)
			ctx, cancel := context.WithCancel(t.Context())
			cancel()
			_, err := mode(ctx, f.openSnapshot(), f.packs, f.options)
			require.ErrorIs(t, err, context.Canceled, name)

			f.pushFiles(rand.New(rand.NewPCG(2, 2)), 1, 100)
			require.NoError(t, f.store.Delete(t.Context(), f.packs[1].Key))
			_, err = mode(t.Context(), f.openSnapshot(), f.packs, f.options)
			require.ErrorIs(t, err, odb.ErrPackMissing, name)
		})
	}
}

// TestRandomRepacksKeepEveryObject interleaves pushes, which repeat old objects
// against other bases, with repacks of the newest packs.
func TestRandomRepacksKeepEveryObject(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(choices *rapid.T) {
		f := newFixture(t, object.SHA1)
		f.options.Concurrency = rapid.IntRange(1, 3).Draw(choices, "concurrency")
		f.options.MemoryLimit = rapid.SampledFrom([]int64{100, 30_000, 0}).Draw(choices, "memoryLimit")
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(choices, "seed"), 0))
		files := f.pushFiles(random, 3, 600)
		for range rapid.IntRange(1, 8).Draw(choices, "pushCount") {
			var builder packtest.Builder
			for range rapid.IntRange(0, 60).Draw(choices, "editCount") {
				files = append(files, addEdit(&builder, random, files[len(files)-1-random.IntN(2)]))
			}
			builder.AddRefDelta(hashBlob(files[len(files)-1]), packtest.CreateDelta(files[len(files)-1], files[random.IntN(len(files))]))
			f.pushPack(builder.BuildPack())
			mode := modes[rapid.SampledFrom([]string{"merge", "optimize"}).Draw(choices, "mode")]
			entries := f.replacePacks(mode, rapid.IntRange(0, len(f.packs)-1).Draw(choices, "first"))
			require.LessOrEqual(choices, slices.Max(measureDepths(choices, entries)), maxDepth)
		}
		require.Len(choices, f.replacePacks(repack.OptimizePacks, 0), len(files))
		for _, expected := range files {
			_, actual, err := f.openSnapshot().ReadObject(t.Context(), hashBlob(expected))
			require.NoError(choices, err)
			require.Equal(choices, expected, actual)
		}
	})
}

func TestMergeOutOfOrderKeepsOneWholeCopy(t *testing.T) {
	f, random := newFixture(t, object.SHA1), rand.New(rand.NewPCG(1, 1))
	file := f.pushFiles(random, 1, 10_000)[0]
	for range 20 {
		var builder packtest.Builder
		file = addEdit(&builder, random, file)
		f.pushPack(builder.BuildPack())
	}
	slices.Reverse(f.packs)
	depths := measureDepths(t, f.replacePacks(repack.MergePacks, 0))
	require.Len(t, depths, 21)
	require.Len(t, slices.DeleteFunc(depths, func(depth int) bool { return depth > 0 }), 1)
}

// pushCommit pushes a commit of one file, in git's order. parent may be the zero ID.
func (f *fixture) pushCommit(parent object.ID, content []byte) object.ID {
	tree := object.EncodeTree([]object.TreeEntry{{Name: []byte("file"), Mode: object.ModeFile, ID: hashBlob(content)}})
	commit := object.EncodeCommit(object.Commit{
		Tree: object.SHA1.HashObject(object.TypeTree, tree), Parents: slices.DeleteFunc([]object.ID{parent}, object.ID.IsZero),
	})
	var builder packtest.Builder
	builder.AddObject(object.TypeCommit, commit)
	builder.AddObject(object.TypeTree, tree)
	builder.AddObject(object.TypeBlob, content)
	f.pushPack(builder.BuildPack())
	return object.SHA1.HashObject(object.TypeCommit, commit)
}

func TestMergeKeepsEachBranchInOneRange(t *testing.T) {
	const branchCount, commitCount = 3, 8
	f := newFixture(t, object.SHA1)
	var tips [branchCount]object.ID
	branches := map[object.ID]int{}
	for number := range branchCount * commitCount {
		branch, content := number%branchCount, fmt.Append(nil, number)
		tips[branch] = f.pushCommit(tips[branch], content)
		branches[tips[branch]], branches[hashBlob(content)] = branch, branch
		if (number+1)%(2*branchCount) == 0 {
			f.replacePacks(repack.MergePacks, len(f.packs)-2*branchCount)
		}
	}
	var order []int
	for _, entry := range f.replacePacks(repack.MergePacks, 0) {
		if entry.Type != object.TypeTree {
			order = append(order, branches[entry.ID])
		}
	}
	require.Len(t, slices.Compact(order), branchCount)
	require.False(t, odb.IsOptimized(f.packs[0]))

	chains, err := f.openSnapshot().ReadCommits(t.Context(), []object.ID{tips[0]}, 2*commitCount)
	require.NoError(t, err)
	require.Len(t, chains[0], commitCount)
}
