package odb_test

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
)

func TestEmptyRepositoryHasNoObjects(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		snapshot := f.openColdSnapshot()
		snapshot.ReadAhead(f.ctx, object.ID{})
		_, _, err := snapshot.ReadObject(f.ctx, f.addRootCommit(1, 1))
		require.ErrorIs(t, err, odb.ErrNotFound)
		require.ErrorIs(t, reach.NewSet(snapshot).AddHistory(f.ctx, f.commits), odb.ErrNotFound)
		f.requirePack(nil, f.writePack(reach.NewSet(snapshot), packgen.Options{}))
		require.Empty(t, f.recorder.GetStats().Requests)
	})
}

func TestLookupPrefersTrustedPacks(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		commit := f.addRootCommit(100, 10)
		f.addCompactedPack(commit).Condemned = true
		f.addPack(nil, nil)
		f.addPack([]object.ID{commit}, nil)
		infos, err := f.openColdSnapshot().Lookup(f.ctx, []object.ID{commit, f.getTree(commit)})
		require.NoError(t, err)
		require.Equal(t, []object.Type{object.TypeCommit, object.TypeTree}, []object.Type{infos[0].Type, infos[1].Type})
		require.Equal(t, []bool{false, true}, []bool{infos[0].Condemned, infos[1].Condemned})
	})
}

func TestCachedObjectsOfOtherPacksAreAbsent(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		secret, cache := f.addRootCommit(10, 10), f.newCache(odb.CacheOptions{})
		f.addPack(f.listReachable(f.commits), nil)
		f.writePack(f.selectHistory(f.openSnapshot(cache), f.commits, nil), packgen.Options{})
		f.setPacks()
		f.addCompactedPack(f.addRootCommit(10, 10))

		snapshot := f.openSnapshot(cache)
		_, _, err := snapshot.ReadObject(f.ctx, secret)
		require.ErrorIs(t, err, odb.ErrNotFound)
		_, err = snapshot.ReadCommits(f.ctx, []object.ID{secret}, 0)
		require.ErrorIs(t, err, odb.ErrNotFound)
		require.ErrorIs(t, reach.NewSet(snapshot).AddTrees(f.ctx, []object.ID{f.getTree(secret)}, nil), odb.ErrNotFound)
	})
}

func TestHistoryOfTagsTreesAndBlobs(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		blob := f.addObject(object.TypeBlob, "", nil)
		tips := []object.ID{f.addTag(f.addTag(f.addRootCommit(3, 10))), f.addTag(f.getTree(f.addRootCommit(3, 10))), f.addTag(blob)}
		f.addPack(f.listReachable(tips), &trailer.GraphInput{Tips: tips})
		snapshot := f.openColdSnapshot()
		f.requireMembers(f.listReachable(tips), f.selectHistory(snapshot, tips, nil))
		f.requireContent(snapshot, blob)
	})
}

func TestHistoryThroughTheEmptyTree(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		empty := f.addObject(object.TypeTree, "/", nil)
		tip := f.addRootCommit(3, 10)
		for _, tree := range []object.ID{empty, f.getTree(tip)} {
			tip = f.addObject(object.TypeCommit, "commit", object.EncodeCommit(object.Commit{Tree: tree, Parents: []object.ID{tip}}), tree, tip)
		}
		ids := f.listReachable([]object.ID{tip})
		f.addPack(ids, nil)
		f.requireMembers(ids, f.selectHistory(f.openColdSnapshot(), []object.ID{tip}, nil))
	})
}

func TestRepeatedSubtreesAreWalkedOnce(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		tree := f.getTree(f.addRootCommit(1, 1))
		for range 100 {
			entries := []object.TreeEntry{{Name: []byte("a"), Mode: object.ModeTree, ID: tree}, {Name: []byte("b"), Mode: object.ModeTree, ID: tree}}
			tree = f.addObject(object.TypeTree, "/", object.EncodeTree(entries), tree)
		}
		tips := []object.ID{f.addObject(object.TypeCommit, "commit", object.EncodeCommit(object.Commit{Tree: tree}), tree)}
		f.addCompactedPack(tips...)
		f.requireMembers(f.listReachable(tips), f.selectHistory(f.openColdSnapshot(), tips, nil))
	})
}

func TestCloneOfOnePackCopiesItsEntries(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		tip := f.addEdit(f.addEdit(f.addRootCommit(50, 1000), 30), 30)
		stored := f.addCompactedPack(tip)
		snapshot := f.openColdSnapshot()
		source, err := snapshot.OpenPack(f.ctx, stored)
		require.NoError(t, err)
		sent := f.writePack(f.selectHistory(snapshot, []object.ID{tip}, nil), packgen.Options{OffsetDeltas: true})
		require.LessOrEqual(t, int64(len(sent)), source.Size())
	})
}

func TestStockGitRecoversAStoredPack(t *testing.T) {
	f, git := newFixture(t, object.SHA1, 1, 0), gittest.InitGit(t, object.SHA1)
	tip := f.addEdit(f.addRootCommit(20, 100), 5)
	git.Run(t, string(f.readStored(f.addCompactedPack(tip))), "index-pack", "--stdin")
	git.Run(t, "", "rev-list", "--objects", tip.String())
}

func TestClientVersionsShrinkAnIncrementalFetch(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		parent := f.addRootCommit(1, 100_000)
		tip := f.addEdit(parent, 1)
		f.addCompactedPack(tip)
		snapshot := f.openColdSnapshot()
		options := packgen.Options{ClientObjects: f.selectHistory(snapshot, []object.ID{parent}, nil)}
		set := f.selectHistory(snapshot, []object.ID{tip}, options.ClientObjects)
		require.Greater(t, len(f.writePack(set, options)), 100_000)

		const path = "d0/d0/d0/f0"
		options.DeltaHints.ClientVersions = map[object.ID]object.ID{f.files[tip][path]: f.files[parent][path]}
		options.DeltaHints.Paths = map[object.ID]string{f.files[tip][path]: path}
		require.Less(t, len(f.writePack(set, options)), 1000)
	})
}

func TestVersionsOfOnePathBecomeDeltas(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		parent := f.addRootCommit(1, 100_000)
		f.addCompactedPack(parent)
		tips := []object.ID{f.addPush(parent)}
		set, options := f.selectHistory(f.openColdSnapshot(), tips, nil), packgen.Options{OffsetDeltas: true}
		require.Greater(t, len(f.writePack(set, options)), 200_000)

		const path = "d0/d0/d0/f0"
		options.DeltaHints.Paths = map[object.ID]string{f.files[tips[0]][path]: path, f.files[parent][path]: path}
		data := f.writePack(set, options)
		require.Less(t, len(data), 102_000)
		f.requirePack(f.listReachable(tips), data)
	})
}

func TestDamageIsAnError(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stored := f.addCompactedPack(f.addEdit(f.addRootCommit(300, 300), 5))
		intact := f.readStored(stored)
		for offset := 0; offset < int(stored.Size)-100; offset += 9973 {
			damaged := slices.Clone(intact)
			damaged[offset] ^= 1
			for _, data := range [][]byte{damaged, intact[:offset+1]} {
				f.overwriteStored(stored, data)
				require.ErrorIs(t, cloneAll(f, f.openColdSnapshot(), io.Discard), odb.ErrDamaged, "offset %d", offset)
				require.Error(t, verifyPack(f.ctx, f.openColdSnapshot(), f.bucket, stored), "offset %d", offset)
			}
		}
		intact[stored.Size-1] ^= 1
		f.overwriteStored(stored, intact)
		require.ErrorContains(t, verifyPack(f.ctx, f.openColdSnapshot(), f.bucket, stored), "footer")
	})
}

func TestUnknownVersionIsAnError(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addCompactedPack(f.addRootCommit(1, 1)).Summary[0]++
		_, err := f.openColdSnapshot().Lookup(f.ctx, f.commits)
		require.ErrorContains(t, err, "unsupported stored pack version")
	})
}

func TestRepositoryLargerThanTheCache(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stored := f.addCompactedPack(f.addEdit(f.addRootCommit(300, 100_000), 50))
		cache := f.newCache(odb.CacheOptions{MemoryBytes: 4 << 20})
		var output bytes.Buffer
		require.NoError(t, cloneAll(f, f.openSnapshot(cache), &output))
		f.requirePack(f.listReachable(f.commits), output.Bytes())
		require.LessOrEqual(t, cache.GetStats().MemoryBytes, int64(4<<20))
		require.Less(t, f.recorder.GetStats().BytesRead, stored.Size*3/2)
	})
}

func cloneAll(f *fixture, snapshot *odb.Snapshot, output io.Writer) error {
	var plan *packgen.Plan
	err := snapshot.Retry(f.ctx, func() (err error) {
		set := reach.NewSet(snapshot)
		if err = set.AddHistory(f.ctx, f.commits); err == nil {
			plan, err = packgen.PlanPack(f.ctx, set, packgen.Options{OffsetDeltas: true})
		}
		return err
	})
	if err != nil {
		return err
	}
	return plan.Write(f.ctx, output)
}
