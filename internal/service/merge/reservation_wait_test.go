package merge_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
)

func TestPushIsAcceptedAfterTheMergeThatDelayedItFails(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(2).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 80*time.Second)
		defer cancel()
		store := newStore(t)
		instance, result := maintenancetest.StartInstance(t, store), startSecondMerge(ctx, t, store, time.Hour)
		time.Sleep(4 * time.Second)
		tip := readMain(instance)
		instance.Push(testRepository, "main", tip, maintenancetest.NewCommit("push", tip))
		require.ErrorContains(t, <-result, context.DeadlineExceeded.Error())
	})
}

func TestSlowMergeFinishesBesideMergesWithOld(t *testing.T) {
	const branchCount, attemptDuration = 60, 3 * time.Second
	newStore := exportBranches(t, newAgentHistory(branchCount).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*attemptDuration)
		defer cancel()
		store := newStore(t)
		result := startSecondMerge(ctx, t, store, attemptDuration)
		defer startMerger(t, store, 2, branchCount, true)()
		assert.NoError(t, <-result)
	})
}
