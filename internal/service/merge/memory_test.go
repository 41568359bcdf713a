package merge_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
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

func TestChargeAboveTheLimitOfARequestIsRefused(t *testing.T) {
	budget := admission.NewBudget(admission.BudgetOptions{
		Pools: map[admission.Resource]admission.PoolOptions{admission.Memory: {Capacity: 100 << 20}}, MaxRequestMemory: 50 << 20,
	})
	ctx := budget.NewContext(t.Context(), testRepository, admission.Low)
	require.NoError(t, merge.ChargeMemory(ctx, 40<<20))
	require.ErrorIs(t, merge.ChargeMemory(ctx, 10<<30), admission.ErrTooLarge)
}
