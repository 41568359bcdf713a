package repolog

import (
	"context"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// startPushLoad runs one client on each of logs, which waits for interval between its pushes, until the test ends.
func startPushLoad(t *testing.T, interval time.Duration, logs ...*Log) {
	t.Helper()
	var clients sync.WaitGroup
	var branchCount atomic.Int64
	t.Cleanup(clients.Wait)
	for _, log := range logs {
		clients.Go(func() {
			for ctxtime.Sleep(t.Context(), interval) {
				branch := branchCount.Add(1)
				_, err := submitPush(t.Context(), log, newBranchUpdate(branch, object.ID{}, newID(branch)))
				assert.True(t, err == nil || t.Context().Err() != nil, err)
			}
		})
	}
	time.Sleep(time.Second)
}

// assertCommitWithin pushes branch with a manifest of about manifestSize bytes.
func assertCommitWithin(t *testing.T, timeout time.Duration, log *Log, branch any, manifestSize int) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	push := &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate(branch, object.ID{}, newID(branch))}, Options: []string{strings.Repeat("x", manifestSize)}}
	result, err := log.Submit(ctx, repostate.Operation{Push: push}, nil)
	assert.NoError(t, err)
	assert.True(t, result.Verdict.IsAccepted())
}

// addLatency returns a store that delays each request by getDelay before it takes effect.
func addLatency(store objstore.Store, getDelay func(objstore.Request) time.Duration) objstore.Store {
	return objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		ctxtime.Sleep(ctx, getDelay(request))
		return send(ctx)
	})
}

func TestSequentialPushesDoNotStarveASlowInstance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := objstore.NewMemory()
		fast, _ := openRecordedLog(t, memory)
		startPushLoad(t, 3*testLatency, fast)
		assertCommitWithin(t, 30*time.Second, openLog(t, storetest.NewRecorder(memory, 10*testLatency), Options{}), "slow", 1)
	})
}

func TestSmallPushesDoNotStarveALargeManifest(t *testing.T) {
	for _, instanceCount := range []int{1, 4} {
		synctest.Test(t, func(t *testing.T) {
			store := addLatency(objstore.NewMemory(), func(request objstore.Request) time.Duration { return time.Duration(request.Size) * time.Microsecond })
			logs := make([]*Log, instanceCount+1)
			for index := range logs {
				logs[index], _ = openRecordedLog(t, store)
			}
			startPushLoad(t, 2*testLatency, logs[1:]...)
			assertCommitWithin(t, time.Minute, logs[0], "large", 2<<20)
		})
	}
}

func TestLargeManifestsOfASlotAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := objstore.NewMemory()
		var pushes sync.WaitGroup
		for instance := range 2 {
			log, _ := openRecordedLog(t, memory)
			for branch := range 6 {
				pushes.Go(func() { assertCommitWithin(t, time.Minute, log, 10*instance+branch, 1<<20) })
			}
		}
		pushes.Wait()
		for info, err := range objstore.ListAll(t.Context(), memory, objstore.ListQuery{Prefix: keys.GetSlotsPrefix(testRepository)}) {
			require.NoError(t, err)
			assert.Less(t, info.Size, int64(4<<20))
		}
	})
}

func TestSuccessiveShortLivedClientsDoNotWaitForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := objstore.NewMemory()
		record := repostate.SlotRecord{Slot: 1, Stamp: repostate.Stamp{Time: repostate.NewTimestamp(time.Now()), Combining: true}}
		require.NoError(t, memory.Create(t.Context(), keys.GetSlotKey(testRepository, 1), record.Encode()))
		for branch := range 8 {
			log := openLog(t, storetest.NewRecorder(memory, testLatency), Options{IsShortLived: true})
			assertCommitWithin(t, 20*testLatency, log, branch, 1)
			log.client.Close()
		}
	})
}

func TestAttachmentCheckDoesNotStarveAQuietInstanceOfTheGroupStrategy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newStoreWithVaryingLatency()
		busy, quiet := openLog(t, store, Options{Strategy: logwriter.Group}), openLog(t, store, Options{Strategy: logwriter.Group})
		startPushLoad(t, time.Millisecond, busy, busy)
		for branch := range 3 {
			assertCommitWithin(t, 5*time.Minute, quiet, -1-branch, 1) // Each takes about 10 s.
			time.Sleep(time.Second)
		}
	})
}

func newStoreWithVaryingLatency() objstore.Store {
	var requestCount atomic.Int64
	return objstore.Intercept(objstore.NewMemory(), func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
		oneWayDelay := time.Duration(15_000+requestCount.Add(1)*15_451%25_000) * time.Microsecond
		ctxtime.Sleep(ctx, oneWayDelay)
		defer ctxtime.Sleep(ctx, oneWayDelay)
		return send(ctx)
	})
}

func TestCooperativeInstanceCommitsSoonBesideABusyOneOfTheGroupStrategy(t *testing.T) {
	if os.Getenv("TEST_LONG") == "" {
		t.Skip("set TEST_LONG=1 to run this test")
	}
	synctest.Test(t, func(t *testing.T) {
		store := newStoreWithVaryingLatency()
		busy, quiet := openLog(t, store, Options{Strategy: logwriter.Group}), openLog(t, store, Options{})
		startPushLoad(t, 50*time.Millisecond, slices.Repeat([]*Log{busy}, 60)...)
		for branch := range 12 {
			assertCommitWithin(t, 10*time.Second, quiet, -1-branch, 1)
			time.Sleep(time.Second)
		}
	})
}

// With a constant latency, no other instance wins a race against back-to-back writes.
func TestBusyInstanceThatNeverListsLeavesSlotsToOthers(t *testing.T) {
	for _, busyStrategy := range []logwriter.Strategy{logwriter.Group, logwriter.Backoff} {
		for _, quietStrategy := range []logwriter.Strategy{logwriter.Cooperative, logwriter.Group} {
			synctest.Test(t, func(t *testing.T) {
				memory := objstore.NewMemory()
				busy := openLog(t, storetest.NewRecorder(memory, testLatency), Options{Strategy: busyStrategy})
				startPushLoad(t, time.Millisecond, busy, busy)
				time.Sleep(testLatency / 2)
				startPushLoad(t, 3*time.Millisecond, busy, busy)
				quiet := openLog(t, storetest.NewRecorder(memory, testLatency+time.Millisecond), Options{Strategy: quietStrategy})
				assertCommitWithin(t, 10*time.Second, quiet, "quiet", 1)
			})
		}
	}
}
