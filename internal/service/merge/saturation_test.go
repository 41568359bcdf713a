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

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

// The store's capacity is shared equally by the running attempts, each of which needs all of it for attemptDuration, as for the reads of
// thousands of packs. One attempt at a time would answer every call within twice that. See journal/mixed-workload.md.
func TestCallsToOneBranchFinishOnASaturatedStore(t *testing.T) {
	const callCount, callInterval, callTimeout = 40, 250 * time.Millisecond, 15 * time.Second
	const attemptDuration, stepDuration = 4 * time.Second, 100 * time.Millisecond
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
	var violation error
	if count := failureCount.Load(); count > 0 {
		violation = fmt.Errorf("%d of %d calls timed out", count, callCount)
	}
	knownbug.ExpectFailure(t, violation, `^\d+ of \d+ calls timed out`)
}
