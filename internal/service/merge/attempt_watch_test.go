package merge_test

import (
	"context"
	"strings"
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
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// checkDelayedReplies delays each reply for the key of the call's store request number requestIndex, counted from its upload.
// If main has moved by then, isRewound moves it back. It reports whether the call sent that request.
func checkDelayedReplies(t *testing.T, store objstore.Store, requestIndex int64, hasOld, isRewound bool) (isSent bool) {
	other := maintenancetest.StartInstance(t, store)
	tip := readMain(other)
	var requestCount atomic.Int64
	var delayedKey atomic.Value
	var hasRewound atomic.Bool
	instance := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		response, err := send(ctx)
		if (isPackUpload(request) || requestCount.Load() > 0) && requestCount.Add(1) == requestIndex+1 {
			delayedKey.Store(request.Key)
		}
		if err != nil || delayedKey.Load() != request.Key {
			return response, err
		}
		if merged := readMain(other); isRewound && merged.ID != tip.ID && !hasRewound.Swap(true) {
			other.Push(testRepository, "main", merged, tip)
		}
		ctxtime.Sleep(ctx, 5*time.Second)
		return response, ctx.Err()
	}))
	request := newRequest(instance, repostate.BySquash, "0")
	if hasOld {
		request.Old = tip.ID
	}
	result := requireResults(t, instance, request)[0]
	time.Sleep(10 * time.Second)
	logged, batchCount := readOutcomes(t, store)
	assert.Equal(t, repostate.Merged, result.Status)
	assert.Equal(t, logged["agent"], result.MergeResult)
	assert.Equal(t, 1, batchCount)
	assert.Equal(t, hasRewound.Load(), readMain(other).ID == tip.ID)
	assert.Empty(t, maintenancetest.ListKeys(t, store, keys.GetDerivedKey(testRepository, keys.MergeRequest, "")))
	return requestCount.Load() > requestIndex
}

func TestCallThatReadsItsOwnPushFromTheLogMergesOnce(t *testing.T) {
	t.Parallel()
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	for _, test := range []struct{ hasOld, isRewound bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		for requestIndex, isSent := int64(0), true; isSent; requestIndex++ {
			synctest.Test(t, func(t *testing.T) {
				t.Logf("request %d, %+v", requestIndex, test)
				isSent = checkDelayedReplies(t, newStore(t), requestIndex, test.hasOld, test.isRewound)
			})
		}
	}
}

// The store restarts at the write of the slot, and is slow afterwards. Only the author of the push can store the pack again.
func TestAcceptedAttemptStoresAPackThatARestartHasLost(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		var packKey atomic.Value
		var hasRestarted atomic.Bool
		restarting := objstore.Intercept(objstore.WithProfile(store, objstore.MinIOProfile),
			func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				switch {
				case isPackUpload(request):
					packKey.Store(request.Key)
				case request.Kind == objstore.KindCreate && request.Key == keys.GetSlotKey(testRepository, 2) && !hasRestarted.Swap(true):
					assert.NoError(t, store.Delete(ctx, packKey.Load().(string)))
					return objstore.Response{}, objstore.ErrTransient
				case request.Key == packKey.Load() && !ctxtime.Sleep(ctx, 3*time.Second):
					return objstore.Response{}, ctx.Err()
				}
				return send(ctx)
			})
		requireSquash(t, maintenancetest.StartInstance(t, new(objstore.Retrier).Wrap(restarting)), "0")
		require.True(t, hasRestarted.Load())
		maintenancetest.RequireIntact(t, store, testRepository)
	})
}

// The builder stops renewing its lease after 45 s. The leases that followed it must not preempt its attempt then.
func TestLaterLeasesDoNotPreemptAnAttemptThatOutlastsItsLease(t *testing.T) {
	const attemptDuration, leaseCount = 80 * time.Second, 4
	newStore := exportBranches(t, newAgentHistory(2).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		other, result, startedAt := maintenancetest.StartInstance(t, store), startSecondMerge(t.Context(), t, store, attemptDuration), time.Now()
		for _, delay := range []time.Duration{40 * time.Second, 25 * time.Second} {
			time.Sleep(delay)
			for index := range byte(leaseCount) {
				reserve := &repostate.ReserveRef{Ref: mainRef, Holder: repostate.MergeRequestID{1, index}, LifetimeSeconds: 30}
				other.Submit(testRepository, repostate.Operation{ValidatedAt: other.Sync(testRepository).Slot, ReserveRef: reserve})
			}
		}
		require.Len(t, other.Sync(testRepository).RefLeases, leaseCount)
		require.NoError(t, <-result)
		assert.Less(t, time.Since(startedAt), attemptDuration+time.Second)
	})
}

// A remaining notice would make the next deletion of that source supersede the running attempts of the repository.
func TestLostAttemptDeletesItsNotices(t *testing.T) {
	const fork = "acme/fork"
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		other, noticePrefix := maintenancetest.StartInstance(t, store), keys.GetDerivedKey(fork, keys.MergeSourceNotice, "")
		other.Fork(testRepository, fork)
		var hasLost atomic.Bool
		instance := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			response, err := send(ctx)
			if request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, noticePrefix) && !hasLost.Swap(true) {
				other.Push(testRepository, "main", readMain(other), maintenancetest.NewCommitWithFiles(map[string]string{"shared": "base"}, readMain(other)))
				<-ctx.Done()
				return response, ctx.Err()
			}
			return response, err
		}))
		request := newRequest(instance, repostate.BySquash, "0")
		request.Sources[0].Repository = instance.Open(fork)
		assert.Equal(t, repostate.Merged, requireResults(t, instance, request)[0].Status)
		require.True(t, hasLost.Load())
		assert.Empty(t, maintenancetest.ListKeys(t, store, noticePrefix))
	})
}
