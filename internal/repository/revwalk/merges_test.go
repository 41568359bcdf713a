package revwalk_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// addMerges returns base and then mergeCount commits, of which each merges a one-commit branch into the one before.
func addMerges(source *repotest.Objects, base object.ID, mergeCount int) []object.ID {
	tree, tips := source.AddTree(), []object.ID{base}
	for index := range mergeCount {
		tips = append(tips, source.AddCommit(2*index+11, tree, tips[index], source.AddCommit(2*index+10, tree, tips[index])))
	}
	return tips
}

// Allocations stand for the work, which was quadratic when each second parent read its ancestors again.
func TestWorkOfAFetchIsLinearInMerges(t *testing.T) {
	var source repotest.Objects
	tips := addMerges(&source, source.AddCommit(0, source.AddTree()), 1000)
	objects := source.OpenView(t, tips[1000])
	allocationCount := testing.AllocsPerRun(1, func() {
		selection, err := revwalk.NewWalker(objects).SelectObjects(t.Context(), revwalk.Query{Wants: revwalk.Roots{Commits: tips[1000:]}, Haves: tips[:1]})
		require.NoError(t, err)
		require.Equal(t, 2000, selection.Objects.Len())
	})
	require.Less(t, allocationCount, 10*2000.0)
}

func TestPagesOfHistoryRestartNearTheirEnd(t *testing.T) {
	var source repotest.Objects
	tip := addMerges(&source, source.AddCommit(0, source.AddTree()), 100)[100]
	ids, maxOffset := listAllPages(t, source.OpenView(t, tip), tip, 7)
	require.Len(t, ids, 201)
	require.LessOrEqual(t, maxOffset, 1)
}

// The root has the newest time, so it is listed second. A restart would list it again.
func TestPagesOfHistoryAfterARootUseTheCachedOrder(t *testing.T) {
	var source repotest.Objects
	root := source.AddCommit(1e6, source.AddTree())
	tip := source.AddCommit(0, source.AddTree(), addMerges(&source, root, 900)[900], root)
	objects := source.OpenView(t, tip)
	expected, _ := listAllPages(t, objects, tip, 1e4)
	require.Len(t, expected, 1802)
	actual, _ := listAllPages(t, objects, tip, 100)
	require.Equal(t, expected, actual)
}

func TestMergeOfAnOldBranchDoesNotWalkTheHistorySinceItsFork(t *testing.T) {
	var source repotest.Objects
	tree := source.AddTree()
	tips := addMerges(&source, source.AddCommit(0, tree), 2000)
	branch := source.AddCommit(1e6, tree, tips[3])
	merge := source.AddCommit(1e6, tree, tips[2000], branch)
	objects := source.OpenView(t, merge)
	allocationCount := testing.AllocsPerRun(1, func() {
		selection, err := revwalk.NewWalker(objects).SelectObjects(t.Context(), revwalk.Query{Wants: revwalk.Roots{Commits: []object.ID{merge}}, Haves: tips[2000:]})
		require.NoError(t, err)
		ids, err := selection.Objects.ListIDs(t.Context())
		require.NoError(t, err)
		require.ElementsMatch(t, []object.ID{merge, branch}, ids)
	})
	require.Less(t, allocationCount, 2000.0)
}

// The newest merge has the oldest upload as its source, so reading older uploads ahead does not help.
func TestSourcesOfConsecutiveMergesLoadTogether(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		base := f.AddRootCommit(5, 10)
		f.AddCompactedPack(base)
		var sources []object.ID
		for range 300 {
			sources = append(sources, f.AddPush(base))
		}
		tip := base
		for _, source := range slices.Backward(sources) {
			tip = f.AddCommit(f.Files[source], tip, source)
		}
		f.AddPack(f.ListReachable([]object.ID{tip}, sources...), nil)
		branch := f.AddPush(base)

		bases, err := revwalk.NewWalker(f.OpenColdView()).FindMergeBases(f.Context, revwalk.CommitChain{Base: tip}, branch)

		require.NoError(t, err)
		require.Equal(t, []object.ID{base}, bases)
		require.LessOrEqual(t, f.GetCost().RoundTrips, 8)
	})
}
