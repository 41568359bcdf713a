package reach_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
)

func TestHistoryOfTagsTreesAndBlobs(t *testing.T) {
	odbtest.RunWithFixture(t, func(_ *testing.T, f *odbtest.Fixture) {
		blob := f.AddObject(object.TypeBlob, "", nil)
		tips := []object.ID{f.AddTag(f.AddTag(f.AddRootCommit(3, 10))), f.AddTag(f.GetTree(f.AddRootCommit(3, 10))), f.AddTag(blob)}
		f.AddPack(f.ListReachable(tips), &trailer.GraphInput{Tips: tips})
		view := f.OpenColdView()
		f.RequireMembers(f.ListReachable(tips), f.SelectHistory(view, tips, nil))
		f.RequireContent(view, blob)
	})
}

func TestHistoryThroughTheEmptyTree(t *testing.T) {
	odbtest.RunWithFixture(t, func(_ *testing.T, f *odbtest.Fixture) {
		empty := f.AddObject(object.TypeTree, "/", nil)
		tip := f.AddRootCommit(3, 10)
		for _, tree := range []object.ID{empty, f.GetTree(tip)} {
			tip = f.AddObject(object.TypeCommit, "commit", object.EncodeCommit(object.Commit{Tree: tree, Parents: []object.ID{tip}}), tree, tip)
		}
		ids := f.ListReachable([]object.ID{tip})
		f.AddPack(ids, nil)
		f.RequireMembers(ids, f.SelectHistory(f.OpenColdView(), []object.ID{tip}, nil))
	})
}

func TestRepeatedSubtreesAreWalkedOnce(t *testing.T) {
	odbtest.RunWithFixture(t, func(_ *testing.T, f *odbtest.Fixture) {
		tree := f.GetTree(f.AddRootCommit(1, 1))
		for range 100 {
			entries := []object.TreeEntry{{Name: []byte("a"), Mode: object.ModeTree, ID: tree}, {Name: []byte("b"), Mode: object.ModeTree, ID: tree}}
			tree = f.AddObject(object.TypeTree, "/", object.EncodeTree(entries), tree)
		}
		tips := []object.ID{f.AddObject(object.TypeCommit, "commit", object.EncodeCommit(object.Commit{Tree: tree}), tree)}
		f.AddCompactedPack(tips...)
		f.RequireMembers(f.ListReachable(tips), f.SelectHistory(f.OpenColdView(), tips, nil))
	})
}

// The last pack repeats half of its objects, which are enough for a scan of the lookup tables.
func TestLargeSetHasOneCopyOfEachObject(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		tip := f.AddRootCommit(3000, 8)
		expected := f.ListReachable([]object.ID{tip})
		f.AddMergedPack(expected[1500:2200], 5000)
		f.AddMergedPack(expected[2000:], 3000)
		f.AddMergedPack(expected, 0)
		set := f.SelectHistory(f.OpenColdView(), []object.ID{tip}, nil)
		require.NoError(t, set.Add(f.Context, expected...))
		f.RequireMembers(expected, set)
	})
}

func TestSetsFromBeforeAndAfterARefreshAreNotMixed(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		f.AddRandomPacks()
		view, ids := f.OpenColdView(), f.ListReachable(f.Commits)
		f.ReplacePacks(ids)
		attemptCount := 0
		require.NoError(t, view.Retry(f.Context, func() error {
			attemptCount++
			earlier := reach.NewSet(view)
			f.RequireContent(view, ids[0])
			earlier.Subtract(f.SelectHistory(view, f.Commits, nil))
			_, err := earlier.ListIDs(f.Context)
			return err
		}))
		require.Equal(t, 2, attemptCount)
	})
}

// The requests share one cache, so each may find the closure that an earlier one computed.
func TestHistoryOfALargeImportIsExact(t *testing.T) {
	odbtest.RunWithFixture(t, func(_ *testing.T, f *odbtest.Fixture) {
		tip := f.AddRootCommit(3, 30)
		var tips []object.ID
		for range 1100 {
			tip = f.AddEdit(tip, 1)
			tips = append(tips, tip)
		}
		sideTip := f.AddEdit(tips[1050], 2)
		imported := f.ListReachable([]object.ID{tip, sideTip})
		externalID := f.GetTree(sideTip)
		f.AddPack(slices.DeleteFunc(imported, func(id object.ID) bool { return id == externalID }), nil)
		f.AddPack([]object.ID{externalID}, nil)
		pushedTip := f.AddPush(tip)

		cache := f.NewCache(odb.CacheOptions{})
		for _, wants := range [][]object.ID{{tip}, {tips[1060]}, {pushedTip}, {sideTip}, {tips[1060], sideTip}, {tips[10]}} {
			f.RequireMembers(f.ListReachable(wants), f.SelectHistory(f.OpenView(cache), wants, nil))
		}
	})
}
