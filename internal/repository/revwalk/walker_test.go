package revwalk_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

const commitCount = 40

// storeHistory returns a random history, of which the older half is compacted.
func storeHistory(t *testing.T, clock repotest.Clock) (*repotest.History, *odb.View) {
	t.Helper()
	history := repotest.GenerateHistory(t, repotest.HistoryOptions{Seed: 1, CommitCount: commitCount, Clock: clock})
	repo := repotest.OpenRepository(t, repotest.StoreHistory(t, history, commitCount/2))
	state, err := repo.Log.ReadState(t.Context(), repolog.Fresh)
	require.NoError(t, err)
	return history, repo.OpenObjects(state)
}

func TestIsAncestorIgnoresCommitTimes(t *testing.T) {
	t.Parallel()
	history, objects := storeHistory(t, repotest.Skewed)
	for _, descendant := range history.Commits {
		ancestors := history.ListIDs(t, "", "rev-list", descendant.String())
		for _, candidate := range history.Commits {
			isAncestor, err := revwalk.NewWalker(objects).IsAncestor(t.Context(), candidate, descendant)
			require.NoError(t, err)
			require.Equal(t, slices.Contains(ancestors, candidate), isAncestor, "%s of %s", candidate, descendant)
		}
	}
}

func TestPagesOfHistoryHaveGitLogOrder(t *testing.T) {
	t.Parallel()
	for _, clock := range []repotest.Clock{repotest.Monotonic, repotest.Constant, repotest.Skewed} {
		history, objects := storeHistory(t, clock)
		for index, tip := range history.Commits[commitCount-8:] {
			actual, _ := listAllPages(t, objects, tip, 1+index*index)
			assert.Equal(t, history.ListIDs(t, "", "rev-list", tip.String()), actual, "clock %d", clock)
		}
	}
}

func listAllPages(t *testing.T, objects *odb.View, tip object.ID, pageSize int) (ids []object.ID, maxOffset int) {
	for position := (revwalk.HistoryPosition{Tip: tip}); !position.Tip.IsZero(); {
		page, next, err := revwalk.NewWalker(objects).ListHistory(t.Context(), position, pageSize)
		require.NoError(t, err)
		ids, position, maxOffset = append(ids, page...), next, max(maxOffset, next.Offset)
	}
	return ids, maxOffset
}

func TestDiffTreesMatchesGit(t *testing.T) {
	t.Parallel()
	history, objects := storeHistory(t, repotest.Monotonic)
	walker, format := revwalk.NewWalker(objects), history.Format
	newTree := history.ResolveRevision(t, "refs/commits/20^{tree}")
	for index := 0; index < commitCount; index += 5 {
		oldTree := history.ResolveRevision(t, fmt.Sprintf("refs/commits/%d^{tree}", index))
		changes, err := walker.DiffTrees(t.Context(), oldTree, newTree, 1000)
		require.NoError(t, err)
		var actual, expected []string
		for _, change := range changes {
			actual = append(actual, fmt.Sprintf(":%06o %06o %s %s %s",
				change.OldMode, change.NewMode, format.FormatID(change.OldID), format.FormatID(change.NewID), change.Path))
		}
		for line := range strings.Lines(history.Run(t, "", "diff-tree", "-r", oldTree.String(), newTree.String())) {
			expected = append(expected, strings.Join(slices.Delete(strings.Fields(line), 4, 5), " "))
		}
		assert.Equal(t, expected, actual)
	}
	_, err := walker.DiffTrees(t.Context(), object.ID{}, newTree, 3)
	assert.ErrorIs(t, err, revwalk.ErrTooManyChanges)
}
