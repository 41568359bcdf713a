package repack_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// splitHistory returns the objects of each segment of the history of f.
func splitHistory(t *testing.T, f *odbtest.Fixture, limit repack.SegmentLimit) (segments [][]object.ID) {
	objects := f.OpenColdView()
	require.NoError(t, repack.SplitObjects(t.Context(), objects, f.SelectHistory(objects, f.Commits, nil), limit, func(segment *reach.Set, _ bool) error {
		ids, err := segment.ListIDs(t.Context())
		segments = append(segments, ids)
		return err
	}))
	return segments
}

// replaceWithSegments builds each segment without the others, so it must compute the generations of its parents.
func replaceWithSegments(t *testing.T, f *odbtest.Fixture, segments [][]object.ID) (packs []*repostate.Pack) {
	objects := f.OpenColdView()
	for _, ids := range segments {
		result, err := repack.OptimizeObjects(t.Context(), objects, ids, repack.Options{Format: f.Format, Tips: f.Commits[len(f.Commits)-1:]})
		require.NoError(t, err)
		f.StorePack(result.Pack, result.NewReader())
		require.NoError(t, result.Close())
		packs = append(packs, result.Pack)
	}
	f.SetPacks(packs...)
	return packs
}

func TestSegmentsOfRandomHistoriesReachWhatAWalkReaches(t *testing.T) {
	t.Parallel()
	for seed := range uint64(odbtest.ScaleCount(30, 4)) {
		t.Log("seed", seed)
		f := odbtest.NewFixture(t, []object.Format{object.SHA1, object.SHA256}[seed%2], seed, 0)
		f.AddRandomPacks()
		limit := repack.SegmentLimit{ObjectCount: 30 + f.Random.IntN(600), ByteCount: 16 << 10 << f.Random.IntN(6)}
		segments := splitHistory(t, f, limit)
		require.Equal(t, odbtest.SortIDs(f.ListReachable(f.Commits)), odbtest.SortIDs(slices.Concat(segments...)))
		for index, ids := range segments {
			require.LessOrEqual(t, len(ids), limit.ObjectCount)
			if index > 0 { // Thin pushes leave such duplicates.
				segments[index] = append(ids, segments[index-1][0])
			}
		}

		replaceWithSegments(t, f, segments)

		objects, generations := f.OpenColdView(), map[object.ID]uint32{}
		for _, id := range f.Commits {
			tips := []object.ID{id, odbtest.PickRandom(f.Random, f.Commits)}
			f.RequireMembers(f.ListReachable(tips), f.SelectHistory(objects, tips, nil))
			chains, err := objects.ReadCommits(t.Context(), tips[:1], 0)
			require.NoError(t, err)
			generations[id] = 1
			for _, parent := range chains[0][0].Parents {
				generations[id] = max(generations[id], generations[parent]+1)
			}
			require.Equal(t, generations[id], chains[0][0].Generation)
		}
		f.RequirePack(f.ListReachable(f.Commits), f.WritePack(f.SelectHistory(objects, f.Commits, nil), packgen.Options{OffsetDeltas: true}))
	}
}

func TestSplitCutsAtTheObjectLimitOldestFirst(t *testing.T) {
	f := odbtest.NewFixture(t, object.SHA1, 1, 0)
	parent := f.AddEdit(f.AddRootCommit(20, 200), 2)
	f.SetPacks(f.AddCompactedPack(f.AddEdit(parent, 2)))
	objectCount := len(f.ListReachable(f.Commits))

	require.Len(t, splitHistory(t, f, repack.SegmentLimit{ObjectCount: objectCount, ByteCount: 1 << 30}), 1)
	segments := splitHistory(t, f, repack.SegmentLimit{ObjectCount: objectCount - 1, ByteCount: 1 << 30})
	require.Len(t, segments, 2)
	require.ElementsMatch(t, f.ListReachable([]object.ID{parent}), segments[0])
}

func TestLargeSegmentsWithDuplicatesCountEachObjectOnce(t *testing.T) {
	t.Parallel()
	f := odbtest.NewFixture(t, object.SHA1, 1, 0)
	tip := f.AddRootCommit(40, 60)
	for range 1200 {
		tip = f.AddEdit(tip, 2)
	}
	f.SetPacks(f.AddCompactedPack(tip))
	segments := splitHistory(t, f, repack.SegmentLimit{ObjectCount: 1500, ByteCount: 1 << 30})
	require.Greater(t, len(segments), 3)
	for index := range segments[1:] {
		segments[index+1] = append(segments[index+1], segments[index][:400]...)
	}
	replaceWithSegments(t, f, segments)

	objects := f.OpenColdView()
	for _, id := range []object.ID{f.Commits[10], tip, f.Commits[10], f.Commits[700]} { // The tip's walk caches the duplicates.
		f.RequireMembers(f.ListReachable([]object.ID{id}), f.SelectHistory(objects, []object.ID{id}, nil))
	}
}

func TestSubsetOfRandomPacksHoldsExactlyItsObjects(t *testing.T) {
	t.Parallel()
	for seed := range uint64(odbtest.ScaleCount(20, 4)) {
		f := odbtest.NewFixture(t, object.SHA1, seed, 0)
		f.AddRandomPacks()
		tips := []object.ID{odbtest.PickRandom(f.Random, f.Commits)}
		expected := f.ListReachable(tips)

		result, err := repack.OptimizePacks(t.Context(), f.OpenColdView(), f.State.Packs, repack.Options{Tips: tips, KeptIDs: expected})

		require.NoError(t, err, "seed %d", seed)
		require.Len(t, expected, int(result.Pack.ObjectCount), "seed %d", seed)
		f.StorePack(result.Pack, result.NewReader())
		require.NoError(t, result.Close())
		f.SetPacks(result.Pack)
		f.RequirePack(expected, f.WritePack(f.SelectHistory(f.OpenColdView(), tips, nil), packgen.Options{OffsetDeltas: true}))
	}
}

func TestLocatedExternalsFollowTheLiveSegments(t *testing.T) {
	for _, fileCount := range []int{1023, 1024} {
		f := odbtest.NewFixture(t, object.SHA1, 1, 0)
		f.AddCompactedPack(f.AddRootCommit(fileCount, 32))
		expected := f.ListReachable(f.Commits)
		infos, err := f.OpenColdView().Lookup(t.Context(), expected)
		require.NoError(t, err)
		byIsBlob := map[bool][]object.ID{}
		for index, info := range infos {
			byIsBlob[info.Type == object.TypeBlob] = append(byIsBlob[info.Type == object.TypeBlob], expected[index])
		}
		blobs := byIsBlob[true]
		require.Len(t, blobs, fileCount)
		packs := replaceWithSegments(t, f, [][]object.ID{blobs, byIsBlob[false], blobs[:300], blobs[200:]})
		cache := f.NewCache(odb.CacheOptions{})
		for _, live := range [][]*repostate.Pack{packs[:2], packs[:2], packs[1:], packs[:2]} {
			f.SetPacks(live...)
			f.RequireMembers(expected, f.SelectHistory(f.OpenView(cache), f.Commits, nil))
		}
	}
}
