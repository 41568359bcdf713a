package reach_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/repotest"
)

// Each list shifts the packs of the previous one. Some also drop a pack, or prefer copies of what cached closures hold.
func TestCheckoutSetsOfOneCacheFollowChangingPacks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		f := odbtest.NewFixture(t, object.Format(seed%2), seed, 0)
		f.AddRandomPacks()
		source, ids := f.OpenColdView(), f.ListReachable(f.Commits)
		original := f.State.Packs
		for range 30 {
			commit := odbtest.PickRandom(f.Random, f.Commits)
			f.Random.Shuffle(len(ids), func(a, b int) { ids[a], ids[b] = ids[b], ids[a] })
			f.AddPack(ids[:len(ids)/20], nil)
			copies := slices.Clone(f.State.Packs[max(len(original), len(f.State.Packs)-3):])
			view := source.NewSource(packlist.NewPreferring(f.Format, packlist.Preference{Packs: copies}, packlist.NewOrder(original, nil, nil))).OpenView()

			set, err := reach.NewCheckoutSet(f.Context, view, f.GetTree(commit), false)

			require.NoError(t, err)
			require.NoError(t, set.RemoveDuplicates(f.Context))
			actual, err := set.ListIDs(f.Context)
			require.NoError(t, err)
			require.ElementsMatch(t, f.ListReachable([]object.ID{f.GetTree(commit)}), actual, "seed %d", seed)
		}
	}
}

func TestCheckoutSetHoldsOneOfTwoCopies(t *testing.T) {
	t.Parallel()
	f := odbtest.NewFixture(t, object.SHA1, 1, 0)
	first := f.AddRootCommit(100, 10)
	files := maps.Clone(f.Files[first])
	files["copy"] = files["d0/d0/d0/f0"]
	second := f.AddCommit(files, first)
	live := []*repostate.Pack{f.AddPack(f.ListReachable(f.Commits), nil)}
	view := f.OpenColdView()
	before, err := reach.NewCheckoutSet(f.Context, view, f.GetTree(first), false)
	require.NoError(t, err)
	packs := packlist.NewPreferring(f.Format, packlist.Preference{Packs: []*repostate.Pack{f.AddPack([]object.ID{files["copy"]}, nil)}}, packlist.NewOrder(live, nil, nil))

	after, err := reach.NewCheckoutSet(f.Context, view.NewSource(packs).OpenView(), f.GetTree(second), false)

	require.NoError(t, err)
	require.Equal(t, before.Len()+1, after.Len())
	require.NoError(t, after.RemoveDuplicates(f.Context))
	require.Equal(t, before.Len(), after.Len())
}

// Only the walk within the limit omits the blob.
func TestCheckoutSetOnBothSidesOfTheDepthLimit(t *testing.T) {
	t.Parallel()
	for depth, blobCount := range map[int]int{reach.MaxCheckoutDepth: 0, reach.MaxCheckoutDepth + 1: 1} {
		var objects repotest.Objects
		entry := object.TreeEntry{Mode: object.ModeFile, Name: []byte("name"), ID: objects.AddObject(object.TypeBlob, nil)}
		for range depth {
			entry.ID = objects.AddTree(entry)
			entry.Mode = object.ModeTree
		}
		set, err := reach.NewCheckoutSet(t.Context(), objects.OpenView(t), entry.ID, true)
		require.NoError(t, err)
		require.Equal(t, depth+blobCount, set.Len())
	}
}
