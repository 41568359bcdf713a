package odb_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

func TestRandomRepositoriesMatchTheModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(odbtest.ScaleCount(40, 6)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f := odbtest.NewFixture(t, object.Format(seed%2), seed, 0)
			f.AddRandomPacks()
			checkRepository(f)
		})
	}
}

func checkRepository(f *odbtest.Fixture) {
	cache := f.NewCache(odb.CacheOptions{MemoryBytes: odbtest.PickRandom(f.Random, []int64{1, 1 << 30})})
	for _, stored := range f.State.Packs {
		require.NoError(f.T, odbtest.VerifyPack(f.Context, f.OpenView(cache), f.Bucket, stored))
	}
	checkObjects(f, f.OpenView(cache))
	checkCommits(f, f.OpenView(cache))
	checkAbbreviations(f, f.OpenView(cache))
	for range 4 {
		checkFetch(f, f.OpenView(cache))
		checkSelection(f, f.OpenView(cache))
		checkShallowFetch(f, f.OpenView(cache))
	}
}

func checkObjects(f *odbtest.Fixture, view *odb.View) {
	ids := f.ListReachable(f.Commits)
	infos, err := view.Lookup(f.Context, append(ids, f.Format.HashObject(object.TypeBlob, []byte("absent")), object.ID{}))
	require.NoError(f.T, err)
	for index, id := range ids {
		require.Equal(f.T, odb.Info{Type: f.Objects[id].Type, Size: int64(len(f.Objects[id].Content))}, infos[index])
	}
	require.Equal(f.T, []odb.Info{{}, {}}, infos[len(ids):])
	f.RequireContent(view, ids...)
	visited := make([]object.ID, len(f.Commits))
	require.NoError(f.T, view.VisitObjects(f.Context, f.Commits, object.TypeCommit, func(index int, content []byte) error {
		visited[index] = f.Format.HashObject(object.TypeCommit, content)
		return nil
	}))
	require.Equal(f.T, f.Commits, visited)
}

func checkAbbreviations(f *odbtest.Fixture, view *odb.View) {
	for _, id := range f.Commits {
		ids, err := view.ExpandAbbreviation(f.Context, id.String()[:odb.MinAbbreviationLength])
		require.NoError(f.T, err)
		require.Equal(f.T, []object.ID{id}, ids)
	}
}

func checkCommits(f *odbtest.Fixture, view *odb.View) {
	generations := map[object.ID]uint32{}
	for index, id := range f.Commits {
		chains, err := view.ReadCommits(f.Context, []object.ID{id}, 3)
		require.NoError(f.T, err)
		commit, ancestorID := chains[0][0], id
		require.LessOrEqual(f.T, len(chains[0]), 4)
		for _, ancestor := range chains[0] {
			references := append([]object.ID{ancestor.Tree}, ancestor.Parents...)
			require.Equal(f.T, f.Objects[ancestorID].References, references)
			ancestorID = references[min(1, len(references)-1)]
		}
		require.EqualValues(f.T, 1_700_000_000+index, commit.Time)
		generations[id] = 1
		for _, parent := range commit.Parents {
			generations[id] = max(generations[id], generations[parent]+1)
		}
		require.Contains(f.T, []uint32{0, generations[id]}, commit.Generation)
	}
}

func checkFetch(f *odbtest.Fixture, view *odb.View) {
	wants := []object.ID{f.Commits[len(f.Commits)-1], odbtest.PickRandom(f.Random, f.Commits)}
	haves := []object.ID{odbtest.PickRandom(f.Random, f.Commits), odbtest.PickRandom(f.Random, f.Commits)}[:f.Random.IntN(3)]
	clientObjects := f.SelectHistory(view, haves, nil)
	f.RequireMembers(f.ListReachable(haves), clientObjects)
	set, expected := f.SelectHistory(view, wants, clientObjects), f.ListReachable(wants, haves...)
	f.RequireMembers(expected, set)

	areMembers, err := set.ContainsEach(f.Context, f.Commits)
	require.NoError(f.T, err)
	for index, id := range f.Commits {
		require.Equal(f.T, slices.Contains(expected, id), areMembers[index])
	}

	options := packgen.Options{OffsetDeltas: f.Random.IntN(2) == 0}
	f.RequirePack(expected, f.WritePack(set, options))
	options.ClientObjects = clientObjects
	options.DeltaHints = packgen.DeltaHints{ClientVersions: map[object.ID]object.ID{}, Paths: map[object.ID]string{}}
	for _, id := range expected {
		options.DeltaHints.Paths[id] = f.Objects[id].Path
	}
	for _, have := range haves {
		for path, id := range f.Files[wants[0]] {
			options.DeltaHints.ClientVersions[id] = f.Files[have][path]
		}
	}
	f.RequirePack(expected, f.WritePack(set, options), f.ListReachable(haves)...)

	require.NoError(f.T, set.Filter(f.Context, func(info odb.Info) bool { return info.Type != object.TypeBlob }))
	expected = slices.DeleteFunc(expected, func(id object.ID) bool { return f.Objects[id].Type == object.TypeBlob })
	f.RequirePack(expected, f.WritePack(set, packgen.Options{OffsetDeltas: true}))
}

// checkShallowFetch selects a commit with its parents as the shallow boundary.
func checkShallowFetch(f *odbtest.Fixture, view *odb.View) {
	tip := odbtest.PickRandom(f.Random, f.Commits)
	parents := f.Objects[tip].References[1:]
	var trees []object.ID
	for _, parent := range parents {
		trees = append(trees, f.GetTree(parent))
	}
	set := reach.NewSet(view)
	require.NoError(f.T, set.AddChanges(f.Context, []object.ID{tip}))
	require.NoError(f.T, set.AddTrees(f.Context, trees, nil))
	require.NoError(f.T, set.Add(f.Context, parents...))
	expected := slices.Concat(f.ListReachable(append(trees, f.GetTree(tip))), parents, []object.ID{tip})
	f.RequirePack(expected, f.WritePack(set, packgen.Options{OffsetDeltas: true}))
}

// checkSelection plans a thin pack as a fetch does.
func checkSelection(f *odbtest.Fixture, view *odb.View) {
	wants, haves := f.Commits[len(f.Commits)-1:], []object.ID{odbtest.PickRandom(f.Random, f.Commits)}
	selection, err := revwalk.NewWalker(view).SelectObjects(f.Context, revwalk.Query{Wants: revwalk.Roots{Commits: wants}, Haves: haves, IsThin: true})
	require.NoError(f.T, err)
	sent, err := selection.Objects.ListIDs(f.Context)
	require.NoError(f.T, err)
	clientIDs := f.ListReachable(haves)
	require.Equal(f.T, odbtest.SortIDs(f.ListReachable(slices.Concat(wants, haves))), slices.Compact(odbtest.SortIDs(slices.Concat(sent, clientIDs))))
	data := f.WritePack(selection.Objects, packgen.Options{OffsetDeltas: true, ClientObjects: selection.ClientObjects, DeltaHints: selection.DeltaHints})
	f.RequirePack(sent, data, slices.DeleteFunc(clientIDs, func(id object.ID) bool { return slices.Contains(sent, id) })...)
}
