package odb_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// addRandomPacks stores a random history in packs of every kind. They overlap,
// and hold deltas in opposite directions.
func (f *fixture) addRandomPacks() {
	f.addRootCommit(5+f.random.IntN(60), 200)
	for storedCount, remaining := 0, 1+f.random.IntN(6); remaining > 0; remaining-- {
		for range 1 + f.random.IntN(pickRandom(f.random, []int{1, 10, 90})) {
			f.addRandomCommit()
		}
		ids := f.listReachable(f.commits, f.commits[:max(storedCount-f.random.IntN(5), 0)]...)
		if f.random.IntN(2) == 0 {
			slices.Reverse(ids)
		}
		tips := []object.ID{f.commits[len(f.commits)-1], pickRandom(f.random, f.commits)}
		f.addPack(ids, pickRandom(f.random, []*trailer.GraphInput{
			nil, {IsMerge: true}, {IsMerge: true, Objects: f.openColdSnapshot()}, {Tips: tips, MaxForwardBytes: 1 << (8 + len(f.commits)%12)}, {Tips: tips, Objects: f.openColdSnapshot()},
		}))
		storedCount = len(f.commits)
	}
}

func TestRandomRepositoriesMatchTheModel(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, object.Format(seed%2), seed, 0)
			f.addRandomPacks()
			checkRepository(f)
		})
	}
}

func checkRepository(f *fixture) {
	cache := f.newCache(odb.CacheOptions{MemoryBytes: pickRandom(f.random, []int64{1, 1 << 30})})
	for _, stored := range f.state.Packs {
		require.NoError(f.t, verifyPack(f.ctx, f.openSnapshot(cache), f.bucket, stored))
	}
	checkObjects(f, f.openSnapshot(cache))
	checkCommits(f, f.openSnapshot(cache))
	for range 4 {
		checkFetch(f, f.openSnapshot(cache))
		checkSelection(f, f.openSnapshot(cache))
		checkShallowFetch(f, f.openSnapshot(cache))
	}
}

func checkObjects(f *fixture, snapshot *odb.Snapshot) {
	ids := f.listReachable(f.commits)
	infos, err := snapshot.Lookup(f.ctx, append(ids, f.format.HashObject(object.TypeBlob, []byte("absent")), object.ID{}))
	require.NoError(f.t, err)
	for index, id := range ids {
		require.Equal(f.t, odb.Info{Type: f.objects[id].objectType, Size: int64(len(f.objects[id].content))}, infos[index])
	}
	require.Equal(f.t, []odb.Info{{}, {}}, infos[len(ids):])
	f.requireContent(snapshot, ids...)
	visited := make([]object.ID, len(f.commits))
	require.NoError(f.t, snapshot.VisitObjects(f.ctx, f.commits, object.TypeCommit, func(index int, content []byte) error {
		visited[index] = f.format.HashObject(object.TypeCommit, content)
		return nil
	}))
	require.Equal(f.t, f.commits, visited)
}

func checkCommits(f *fixture, snapshot *odb.Snapshot) {
	generations := map[object.ID]uint32{}
	for index, id := range f.commits {
		chains, err := snapshot.ReadCommits(f.ctx, []object.ID{id}, 3)
		require.NoError(f.t, err)
		commit, ancestorID := chains[0][0], id
		require.LessOrEqual(f.t, len(chains[0]), 4)
		for _, ancestor := range chains[0] {
			references := append([]object.ID{ancestor.Tree}, ancestor.Parents...)
			require.Equal(f.t, f.objects[ancestorID].references, references)
			ancestorID = references[min(1, len(references)-1)]
		}
		require.EqualValues(f.t, 1_700_000_000+index, commit.Time)
		generations[id] = 1
		for _, parent := range commit.Parents {
			generations[id] = max(generations[id], generations[parent]+1)
		}
		require.Contains(f.t, []uint32{0, generations[id]}, commit.Generation)
	}
}

func checkFetch(f *fixture, snapshot *odb.Snapshot) {
	wants := []object.ID{f.commits[len(f.commits)-1], pickRandom(f.random, f.commits)}
	haves := []object.ID{pickRandom(f.random, f.commits), pickRandom(f.random, f.commits)}[:f.random.IntN(3)]
	clientObjects := f.selectHistory(snapshot, haves, nil)
	f.requireMembers(f.listReachable(haves), clientObjects)
	set, expected := f.selectHistory(snapshot, wants, clientObjects), f.listReachable(wants, haves...)
	f.requireMembers(expected, set)

	areMembers, err := set.ContainsEach(f.ctx, f.commits)
	require.NoError(f.t, err)
	for index, id := range f.commits {
		require.Equal(f.t, slices.Contains(expected, id), areMembers[index])
	}

	options := packgen.Options{OffsetDeltas: f.random.IntN(2) == 0}
	f.requirePack(expected, f.writePack(set, options))
	options.ClientObjects = clientObjects
	options.DeltaHints = packgen.DeltaHints{ClientVersions: map[object.ID]object.ID{}, Paths: map[object.ID]string{}}
	for _, id := range expected {
		options.DeltaHints.Paths[id] = f.objects[id].path
	}
	for _, have := range haves {
		for path, id := range f.files[wants[0]] {
			options.DeltaHints.ClientVersions[id] = f.files[have][path]
		}
	}
	f.requirePack(expected, f.writePack(set, options), f.listReachable(haves)...)

	require.NoError(f.t, set.Filter(f.ctx, func(info odb.Info) bool { return info.Type != object.TypeBlob }))
	expected = slices.DeleteFunc(expected, func(id object.ID) bool { return f.objects[id].objectType == object.TypeBlob })
	f.requirePack(expected, f.writePack(set, packgen.Options{OffsetDeltas: true}))
}

// checkShallowFetch selects a commit with its parents as the shallow boundary.
func checkShallowFetch(f *fixture, snapshot *odb.Snapshot) {
	tip := pickRandom(f.random, f.commits)
	parents := f.objects[tip].references[1:]
	var trees []object.ID
	for _, parent := range parents {
		trees = append(trees, f.getTree(parent))
	}
	set := reach.NewSet(snapshot)
	require.NoError(f.t, set.AddChanges(f.ctx, []object.ID{tip}))
	require.NoError(f.t, set.AddTrees(f.ctx, trees, nil))
	require.NoError(f.t, set.Add(f.ctx, parents...))
	expected := slices.Concat(f.listReachable(append(trees, f.getTree(tip))), parents, []object.ID{tip})
	f.requirePack(expected, f.writePack(set, packgen.Options{OffsetDeltas: true}))
}

// checkSelection plans a thin pack as a fetch does.
func checkSelection(f *fixture, snapshot *odb.Snapshot) {
	wants, haves := f.commits[len(f.commits)-1:], []object.ID{pickRandom(f.random, f.commits)}
	selection, err := revwalk.NewWalker(snapshot).SelectObjects(f.ctx, revwalk.Query{Wants: revwalk.Roots{Commits: wants}, Haves: haves, IsThin: true})
	require.NoError(f.t, err)
	sent, err := selection.Objects.ListIDs(f.ctx)
	require.NoError(f.t, err)
	clientIDs := f.listReachable(haves)
	require.Equal(f.t, sortIDs(f.listReachable(slices.Concat(wants, haves))), slices.Compact(sortIDs(slices.Concat(sent, clientIDs))))
	data := f.writePack(selection.Objects, packgen.Options{OffsetDeltas: true, ClientObjects: selection.ClientObjects, DeltaHints: selection.DeltaHints})
	f.requirePack(sent, data, slices.DeleteFunc(clientIDs, func(id object.ID) bool { return slices.Contains(sent, id) })...)
}
