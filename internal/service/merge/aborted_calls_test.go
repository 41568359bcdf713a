package merge_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// overloadedFleet models a fleet whose proxy aborts calls and repeats them with their key. See journal/merge-builders.md.
type overloadedFleet struct {
	seed         uint64
	callCount    int
	callInterval time.Duration
	// getAttemptDuration takes the time since the first call.
	getAttemptDuration func(random *rand.Rand, elapsed time.Duration) time.Duration
}

// runCalls returns the indexes of the calls that timed out, and the number of calls whose source was merged.
func (f overloadedFleet) runCalls(t *testing.T) (failedIndexes []int, mergedCount int) {
	const instanceCount, storeLatency, callTimeout, meanTimeToAbort = 4, 200 * time.Millisecond, 30 * time.Second, 33 * time.Second
	newStore := exportBranches(t, newAgentHistory(f.callCount).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		var attemptCount atomic.Uint64
		memory, startedAt := newStore(t), time.Now()
		store := objstore.Intercept(storetest.NewRecorder(memory, storeLatency), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if isPackUpload(request) {
				ctxtime.Sleep(ctx, f.getAttemptDuration(rand.New(rand.NewPCG(f.seed, attemptCount.Add(1)<<32)), time.Since(startedAt)))
			}
			return send(ctx)
		})
		var instances []*maintenancetest.Instance
		for range instanceCount {
			instances = append(instances, maintenancetest.StartInstance(t, store))
		}
		var calls sync.WaitGroup
		isAnswered := make([]bool, f.callCount)
		for index := range f.callCount {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
				defer cancel()
				for random := rand.New(rand.NewPCG(f.seed, uint64(index))); ctx.Err() == nil && !isAnswered[index]; {
					instance := instances[random.IntN(instanceCount)]
					request := newRequest(instance, repostate.BySquash, strconv.Itoa(index))
					request.Actor, request.ID = strconv.Itoa(index), repostate.RequestID(index+1)
					copyContext, abort := context.WithTimeout(ctx, time.Duration(random.ExpFloat64()*float64(meanTimeToAbort)))
					calls.Go(func() { // The proxy does not wait for an aborted copy.
						defer abort()
						if _, err := sendRequest(copyContext, instance, request); copyContext.Err() == nil {
							isAnswered[index] = assert.NoError(t, err)
						}
					})
					if <-copyContext.Done(); errors.Is(copyContext.Err(), context.Canceled) {
						return
					}
				}
			})
			time.Sleep(f.callInterval)
		}
		calls.Wait()
		for index := range f.callCount {
			if !isAnswered[index] {
				failedIndexes = append(failedIndexes, index)
			}
		}
		logged, batchCount := readOutcomes(t, memory)
		mergedCount = len(logged)
		t.Logf("%d of %d calls failed, %d merged; %d attempts, %d batches", len(failedIndexes), f.callCount, mergedCount, attemptCount.Load(), batchCount)
	})
	return failedIndexes, mergedCount
}

// A builder has waited for up to 20 s of its 30 s, so most builders are canceled during their attempt.
func TestBatchesFinishAlthoughTheirBuildersAreCanceled(t *testing.T) {
	t.Parallel()
	const callCount = 100
	fleet := overloadedFleet{callCount: callCount, callInterval: time.Second}
	fleet.getAttemptDuration = func(*rand.Rand, time.Duration) time.Duration { return 20 * time.Second }
	_, mergedCount := fleet.runCalls(t)
	assert.Greater(t, mergedCount, callCount*8/10)
}

func TestAbortedCallsRecoverFromAStallThatExceedsTheirTimeout(t *testing.T) {
	t.Parallel()
	const stallDuration, callInterval = 35 * time.Second, time.Second
	fleet := overloadedFleet{callCount: 80, callInterval: callInterval}
	fleet.getAttemptDuration = func(_ *rand.Rand, elapsed time.Duration) time.Duration {
		return max(stallDuration-elapsed, 0) + 6*time.Second
	}
	failedIndexes, _ := fleet.runCalls(t)
	require.NotEmpty(t, failedIndexes)
	assert.Less(t, slices.Max(failedIndexes), int(stallDuration/callInterval), "the calls that start after the stall succeed")
}

func TestAttemptOfACanceledCallEndsAfterAMinute(t *testing.T) {
	const callTimeout = 10 * time.Second
	newStore := exportBranches(t, newAgentHistory(2).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, objstore.Intercept(newStore(t), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if isPackUpload(request) {
				<-ctx.Done()
			}
			return send(ctx)
		}))
		ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
		defer cancel()
		startedAt := time.Now()
		var calls sync.WaitGroup
		for _, branch := range []string{"0", "1"} {
			calls.Go(func() {
				_, err := squashBranch(ctx, instance, branch)
				assert.ErrorIs(t, err, repolog.ErrOutcomeUnknown)
			})
		}
		calls.Wait()
		assert.InDelta(t, callTimeout+time.Minute, time.Since(startedAt), float64(time.Second))
		assert.Empty(t, instance.Sync(testRepository).RefLeases)
	})
}
