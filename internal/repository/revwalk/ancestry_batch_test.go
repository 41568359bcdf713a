package revwalk_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

func TestFindAncestorsAgreesWithGit(t *testing.T) {
	t.Parallel()
	history, objects := storeHistory(t, repotest.Skewed)
	reachable := map[object.ID][]object.ID{}
	for _, id := range history.Commits {
		reachable[id] = history.ListIDs(t, "", "rev-list", id.String())
	}
	walker := revwalk.NewWalker(objects)
	for round := range commitCount * commitCount { // The later rounds exceed the limit of separate walks.
		ancestors, descendants, expected := history.Commits[round%commitCount:], map[object.ID]uint64{}, uint64(0)
		for index, ancestor := range ancestors {
			descendant := history.Commits[(7*index+round/commitCount)%commitCount]
			descendants[descendant] |= 1 << index
			if slices.Contains(reachable[descendant], ancestor) {
				expected |= 1 << index
			}
		}
		actual, err := walker.FindAncestors(t.Context(), ancestors, descendants)
		require.NoError(t, err)
		require.Equal(t, expected, actual, round)
	}
}

func TestFindAncestorsDoesNotWalkOncePerQuery(t *testing.T) {
	const historyLength, visitsPerCheck, maxWalkCount = 10_000, 256, 16
	var objects repotest.Objects
	tree := objects.AddTree()
	commits := []object.ID{objects.AddCommit(0, tree)}
	for index := range historyLength {
		commits = append(commits, objects.AddCommit(1+index, tree, commits[index]))
	}
	checkCount := 0
	ctx := revwalk.WithGrowthCheck(t.Context(), func(int) error { checkCount++; return nil })
	descendants := map[object.ID]uint64{commits[historyLength]: ^uint64(0)}
	foundMask, err := revwalk.NewWalker(objects.OpenView(t)).FindAncestors(ctx, commits[:revwalk.MaxAncestorQueryCount], descendants)
	require.NoError(t, err)
	require.Equal(t, ^uint64(0), foundMask)
	require.Less(t, checkCount*visitsPerCheck, maxWalkCount*historyLength)
}
