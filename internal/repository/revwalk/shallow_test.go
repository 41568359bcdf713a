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

func TestShallowExcludeIgnoresCommitTimes(t *testing.T) {
	t.Parallel()
	var objects repotest.Objects
	tree := objects.AddTree()
	excluded := objects.AddCommit(1000, tree)
	tips := []object.ID{objects.AddCommit(2000, tree, excluded)}
	for timeOffset := range 200 {
		excluded = objects.AddCommit(timeOffset, tree, excluded)
	}
	for _, optimizedTips := range [][]object.ID{nil, {excluded}} {
		walker := revwalk.NewWalker(objects.OpenView(t, optimizedTips...))
		update, err := walker.FindShallowUpdate(t.Context(), tips, nil, revwalk.HistoryLimit{Excluded: []object.ID{excluded}})
		require.NoError(t, err)
		require.Equal(t, tips, update.Shallow)
	}
}

// The packs overlap, so a walk reads some commits with a generation number and some without.
func TestShallowExcludeDoesNotDependOnPacks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		f := odbtest.NewFixture(t, object.SHA1, seed, 0)
		f.AddRandomPacks()
		snapshot := f.OpenColdView()
		for range 30 {
			tips, excluded := []object.ID{odbtest.PickRandom(f.Random, f.Commits)}, []object.ID{odbtest.PickRandom(f.Random, f.Commits)}

			update, err := revwalk.NewWalker(snapshot).FindShallowUpdate(f.Context, tips, nil, revwalk.HistoryLimit{Excluded: excluded})

			if excluded = f.ListReachable(excluded); slices.Contains(excluded, tips[0]) {
				require.ErrorIs(t, err, revwalk.ErrEmptyHistory)
				continue
			}
			require.NoError(t, err)
			require.ElementsMatch(t, listBoundaryCommits(f.History, tips[0], excluded), update.Shallow, "seed %d", seed)
		}
	}
}

func listBoundaryCommits(history *odbtest.History, tip object.ID, excluded []object.ID) (boundary []object.ID) {
	for _, id := range history.ListReachable([]object.ID{tip}, excluded...) {
		if commit := history.Objects[id]; commit.Type == object.TypeCommit &&
			slices.ContainsFunc(commit.References[1:], func(parent object.ID) bool { return slices.Contains(excluded, parent) }) {
			boundary = append(boundary, id)
		}
	}
	return boundary
}
