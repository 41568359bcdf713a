package merge_test

import (
	"context"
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
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
)

// saturationResult counts what happened to the calls of runOnSaturatedStore.
type saturationResult struct {
	// failedIndexes is ascending.
	failedIndexes            []int
	attemptCount, batchCount int
	// remainingRequestCount is the number of requests in the queue after the last call.
	remainingRequestCount int
}

// runOnSaturatedStore starts 4 calls a second, each on its own instance. The running attempts share the store's capacity equally. One alone takes
// the result of getAttemptDuration for the time since the first call. See journal/merge-builders.md.
func runOnSaturatedStore(t *testing.T, callCount int, callTimeout time.Duration, getAttemptDuration func(time.Duration) time.Duration) (result saturationResult) {
	const callInterval, stepDuration = 250 * time.Millisecond, 100 * time.Millisecond
	newStore := exportBranches(t, newAgentHistory(callCount).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		var runningCount, attemptCount atomic.Int64
		memory, startedAt := newStore(t), time.Now()
		store := objstore.Intercept(memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if isPackUpload(request) {
				attemptCount.Add(1)
				runningCount.Add(1)
				for remaining := getAttemptDuration(time.Since(startedAt)); remaining > 0 && ctxtime.Sleep(ctx, stepDuration); {
					remaining -= stepDuration / time.Duration(runningCount.Load())
				}
				runningCount.Add(-1)
			}
			return send(ctx)
		})
		var calls sync.WaitGroup
		errs := make([]error, callCount)
		for index := range callCount {
			instance := maintenancetest.StartInstance(t, store)
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
				defer cancel()
				_, errs[index] = squashBranch(ctx, instance, strconv.Itoa(index))
			})
			time.Sleep(callInterval)
		}
		calls.Wait()
		for index, err := range errs {
			if err != nil {
				result.failedIndexes = append(result.failedIndexes, index)
			}
		}
		_, result.batchCount = readOutcomes(t, memory)
		result.attemptCount = int(attemptCount.Load())
		result.remainingRequestCount = len(maintenancetest.ListKeys(t, memory, keys.GetDerivedKey(testRepository, keys.MergeRequest, "")))
	})
	return result
}

func TestEachBatchHasOneBuilderOnASaturatedStore(t *testing.T) {
	t.Parallel()
	for _, attemptDuration := range []time.Duration{2 * time.Second, 4 * time.Second, 6 * time.Second} {
		result := runOnSaturatedStore(t, 40, 15*time.Second, func(time.Duration) time.Duration { return attemptDuration })
		assert.Empty(t, result.failedIndexes, attemptDuration)
		assert.Equal(t, result.batchCount, result.attemptCount, attemptDuration)
	}
}

func TestCallsToOneBranchFinishOnASaturatedStoreWithLongerAttempts(t *testing.T) {
	t.Parallel()
	result := runOnSaturatedStore(t, 40, 15*time.Second, func(time.Duration) time.Duration { return 7 * time.Second })
	assert.Empty(t, result.failedIndexes)
}

// The oldest call is always about to time out after such a stall, so it cannot finish an attempt.
func TestCallsRecoverFromAStallThatExceedsTheirTimeout(t *testing.T) {
	t.Parallel()
	const callCount, callTimeout, stallDuration = 80, 8 * time.Second, 9 * time.Second
	result := runOnSaturatedStore(t, callCount, callTimeout, func(elapsed time.Duration) time.Duration {
		return max(stallDuration-elapsed, 0) + 2500*time.Millisecond
	})
	require.NotEmpty(t, result.failedIndexes)
	assert.Less(t, slices.Max(result.failedIndexes), 4*int(stallDuration.Seconds()), "the calls that start after the stall succeed")
	assert.Zero(t, result.remainingRequestCount)
}

func TestAttemptEndsSoonAfterItHasLost(t *testing.T) {
	const attemptDuration = 20 * time.Second
	newStore := exportBranches(t, newAgentHistory(2).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		committer := maintenancetest.StartInstance(t, store)
		result, startedAt := startSecondMerge(t.Context(), t, store, attemptDuration), time.Now()
		time.Sleep(time.Second)
		pushToMain(t, committer, committer, 0)
		require.NoError(t, <-result)
		assert.InDelta(t, attemptDuration+2*time.Second, time.Since(startedAt), float64(time.Second))
	})
}

func TestCanceledCallRemovesItsRequest(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(3).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Second) // The call has renewed its request under a second key.
		defer cancel()
		require.ErrorIs(t, <-startSecondMerge(ctx, t, store, time.Hour), repolog.ErrOutcomeUnknown)
		startedAt := time.Now()
		requireSquash(t, maintenancetest.StartInstance(t, store), "2")
		assert.Less(t, time.Since(startedAt), time.Second)
		logged, _ := readOutcomes(t, store)
		assert.NotContains(t, logged, "agent-1")
	})
}

func TestWaitingCallReadsNoMoreThanItsSourceCommit(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(2).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		other, waiting := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
		first := other.Push(testRepository, "waiting", maintenancetest.Commit{}, maintenancetest.NewCommit("first", readMain(other)))
		parent := readBranch(t, other, "waiting")
		other.Push(testRepository, "waiting", parent, maintenancetest.NewCommit("second", parent))
		parentPackKey := first.State.Packs[len(first.State.Packs)-1].Key
		result := startSecondMerge(t.Context(), t, store, time.Second)
		time.Sleep(500 * time.Millisecond)
		var calls sync.WaitGroup
		calls.Go(func() { // It builds the batch after the running one.
			_, err := squashBranch(t.Context(), other, "main")
			assert.NoError(t, err)
		})
		time.Sleep(100 * time.Millisecond)
		requireSquash(t, waiting, "waiting")
		calls.Wait()
		require.NoError(t, <-result)
		assert.False(t, slices.ContainsFunc(waiting.Recorder.GetStats().Requests, func(request objstore.Request) bool { return request.Key == parentPackKey }))
	})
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
		assert.Less(t, time.Since(startedAt), 8*time.Second, "6 s until the takeover, and the merge")
		cancel()
		t.Log("stalled call:", <-stalledResult)
	})
}
