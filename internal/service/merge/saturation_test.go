package merge_test

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

// The store's capacity is shared equally by the running attempts, each of which needs all of it for attemptDuration, as for the reads of
// thousands of packs. One attempt at a time would answer every call within twice that. See journal/bugs/merge-calls-time-out-on-saturated-store.md.
func checkCallsOnASaturatedStore(t *testing.T, callCount int, attemptDuration time.Duration) error {
	const callInterval, callTimeout, stepDuration = 250 * time.Millisecond, 15 * time.Second, 100 * time.Millisecond
	newStore := exportBranches(t, newAgentHistory(callCount).createRepository(t))
	var failureCount, attemptCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		store := objstore.Intercept(newStore(t), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if isPackUpload(request) {
				attemptCount.Add(1)
				for remaining := attemptDuration; remaining > 0 && ctxtime.Sleep(ctx, stepDuration); {
					remaining -= stepDuration / time.Duration(attemptCount.Load())
				}
				attemptCount.Add(-1)
			}
			return send(ctx)
		})
		var calls sync.WaitGroup
		for index := range callCount {
			instance := maintenancetest.StartInstance(t, store)
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
				defer cancel()
				if _, err := squashBranch(ctx, instance, strconv.Itoa(index)); err != nil {
					failureCount.Add(1)
				}
			})
			time.Sleep(callInterval)
		}
		calls.Wait()
	})
	if count := failureCount.Load(); count > 0 {
		return fmt.Errorf("%d of %d calls timed out", count, callCount)
	}
	return nil
}

func TestCallsToOneBranchFinishOnASaturatedStore(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkCallsOnASaturatedStore(t, 40, 4*time.Second))
}

func TestCallsToOneBranchFinishOnASaturatedStoreWithLongerAttempts(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, checkCallsOnASaturatedStore(t, 40, 7*time.Second), `^\d+ of \d+ calls timed out`)
}

func TestCallTakesOverFromAStalledCallThatKeepsItsLease(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(3).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		ctx, cancel := context.WithCancel(t.Context())
		stalledResult := startSecondMerge(ctx, t, store, time.Hour)
		time.Sleep(3 * time.Second)
		startedAt := time.Now()
		_, err := squashBranch(t.Context(), maintenancetest.StartInstance(t, store), "2")
		require.NoError(t, err)
		assert.Less(t, time.Since(startedAt), 8*time.Second, "1.5 s until the takeover, 5 s for the lease, and the merge")
		cancel()
		t.Log("stalled call:", <-stalledResult)
	})
}
