package merge_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/merge"
)

func TestPrefetchWalksTheHistoryOnceForAllSources(t *testing.T) {
	const commitCount, sourceCount = 3000, 40
	history, tip := &historyWriter{}, "main"
	history.addCommit(tip, nil)
	for index := range sourceCount { // All trees are equal, so only the walk allocates.
		history.addCommit(strconv.Itoa(index), nil, tip)
	}
	for range commitCount {
		history.addCommit(tip, nil)
	}
	git := history.createRepository(t)
	comparison, tipID := newMergeComparison(t, git), git.ResolveRevision(t, tip)
	sources := git.ListIDs(t, "", "for-each-ref", "refs/heads/[0-9]*")
	measurePrefetch := func(sources []object.ID) int64 {
		return odbtest.MeasureAllocation(func() { merge.PrefetchSources(t.Context(), comparison.objects(), tipID, sources) })
	}
	measurePrefetch(sources) // It fills the caches.
	assert.Less(t, measurePrefetch(sources), 10*measurePrefetch(sources[:1]))
}

func newLimitedContext(t *testing.T, maxRequestMemory int64) context.Context {
	budget := admission.NewBudget(admission.BudgetOptions{
		Pools: map[admission.Resource]admission.PoolOptions{admission.Memory: {Capacity: 2 * maxRequestMemory}}, MaxRequestMemory: maxRequestMemory,
	})
	return budget.NewContext(t.Context(), testRepository, admission.Low)
}

func TestChargeAboveTheLimitOfARequestIsRefused(t *testing.T) {
	ctx := newLimitedContext(t, 50<<20)
	require.NoError(t, merge.ChargeMemory(ctx, 40<<20))
	require.ErrorIs(t, merge.ChargeMemory(ctx, 10<<30), admission.ErrTooLarge)
}

// mergeVersions merges theirs into ours sourceCount times in one call.
func mergeVersions(ctx context.Context, t *testing.T, base, ours, theirs files, sourceCount int) ([]merge.Result, error) {
	history := &historyWriter{}
	history.addCommit("base", base)
	history.addCommit("main", ours, "base")
	history.addCommit("topic", theirs, "base")
	instance := startNode(t, exportBranches(t, history.createRepository(t))(t))
	repo := instance.Repositories.Open(testRepository)
	sources := slices.Repeat([]merge.Source{{Repository: repo, Revision: "topic"}}, sourceCount)
	return instance.Merger.MergeSources(ctx, repo, merge.Request{Actor: "agent", Ref: mainRef, Sources: sources})
}

func TestUpperBoundOfATextMergeDoesNotRefuseIt(t *testing.T) {
	text := "first\n" + strings.Repeat(strings.Repeat("x", 99)+"\n", 20_000) + "last\n"
	results, err := mergeVersions(newLimitedContext(t, 64<<20), t, files{"a": text}, files{"a": "ours\n" + text}, files{"a": text + "theirs\n"}, 1)
	require.NoError(t, err)
	assert.Equal(t, repostate.Merged, results[0].Status)
}

func TestConflictingPathsOfACallAreBounded(t *testing.T) {
	const fileCount, pathLength, sourceCount = 700, 1000, 5
	ours, theirs := files{}, files{}
	for index := range fileCount {
		path := fmt.Sprintf("%s%0200d", strings.Repeat(strings.Repeat("d", 199)+"/", 4), index)
		ours[path], theirs[path] = "ours", "theirs"
	}
	results, err := mergeVersions(t.Context(), t, nil, ours, theirs, sourceCount)
	require.NoError(t, err)
	assert.Len(t, results[0].Paths, fileCount)
	assert.Empty(t, results[0].Reason)
	pathCount := fileCount
	for _, result := range results[1:] {
		pathCount += len(result.Paths)
		assert.Equal(t, results[0].Paths[0], result.Paths[0])
		assert.Contains(t, result.Reason, "more paths conflict")
	}
	assert.LessOrEqual(t, pathCount, 1<<20/pathLength+sourceCount)
}

func TestUnrelatedLFSObjectOfAForkCostsNoWalkOfTheTree(t *testing.T) {
	history, content := &historyWriter{}, files{}
	for index := range 10_000 {
		content[fmt.Sprintf("%d/%d", index%50, index)] = strconv.Itoa(index)
	}
	history.addCommit("main", content)
	history.addCommit("0", content, "main")
	newStore := exportBranches(t, history.createRepository(t))
	measureMerge := func(hasLFSObject bool) (byteCount int64) {
		synctest.Test(t, func(t *testing.T) {
			instance := maintenancetest.StartInstance(t, newStore(t))
			instance.Fork(testRepository, testFork)
			if hasLFSObject {
				uploadToFork(t, instance, "of another branch")
			}
			for range 2 { // The first call fills the caches.
				byteCount = odbtest.MeasureAllocation(func() { require.NoError(t, mergeFork(t.Context(), instance)) })
			}
		})
		return byteCount
	}
	assert.Less(t, measureMerge(true), measureMerge(false)+2<<20)
}
