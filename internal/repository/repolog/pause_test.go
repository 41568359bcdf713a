package repolog

import (
	"context"
	"fmt"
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
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// pausingStore stops every request after the first remainingCount, until resumed is closed.
type pausingStore struct {
	objstore.Store
	remainingCount  atomic.Int64
	paused, resumed chan struct{}
}

func newPausingStore(store objstore.Store) *pausingStore {
	s := &pausingStore{paused: make(chan struct{}), resumed: make(chan struct{})}
	s.remainingCount.Store(1 << 30)
	s.Store = storetest.NewRecorder(objstore.Intercept(store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if count := s.remainingCount.Add(-1); count >= 0 {
			return send(ctx)
		} else if count == -1 {
			close(s.paused)
		}
		select {
		case <-s.resumed:
			return send(ctx)
		case <-ctx.Done():
			return objstore.Response{}, ctx.Err()
		}
	}), testLatency)
	return s
}

func (s *pausingStore) awaitPause() (isPaused bool) {
	select {
	case <-s.paused:
		return true
	case <-time.After(time.Minute):
		return false
	}
}

func assertBranchIsCreated(t *testing.T, log *Log, branch any) {
	result, err := submitPush(t.Context(), log, newBranchUpdate(branch, object.ID{}, newID(branch)))
	if assert.NoError(t, err) {
		assert.Zero(t, result.Verdict)
	}
}

func requireEachPushDecidedOnce(t *testing.T, store objstore.Store, expectedCount int) {
	counts := countDecisions(t, store)
	require.Len(t, counts, expectedCount)
	for ref, count := range counts {
		require.Equal(t, 1, count, ref)
	}
}

func TestElectedCombinerCanPauseAtEveryRequest(t *testing.T) {
	const followerCount, maxCommitTime = 6, 40 * testLatency
	for requestCount, isPaused := int64(0), true; isPaused; requestCount++ {
		synctest.Test(t, func(t *testing.T) {
			memory, _ := newHistory(t, 2)
			minio := objstore.WithProfile(memory, objstore.MinIOProfile)
			pausing := newPausingStore(minio)
			var claim, followers sync.WaitGroup
			pausing.remainingCount.Store(requestCount)
			claim.Go(func() { assertBranchIsCreated(t, openLog(t, pausing, Options{}), "claimant") })
			for index := range followerCount {
				time.Sleep(testLatency * 2 / 3)
				follower, _ := openRecordedLog(t, minio)
				followers.Go(func() {
					startedAt := time.Now()
					assertBranchIsCreated(t, follower, fmt.Sprint("follower", index))
					assert.Less(t, time.Since(startedAt), maxCommitTime, "pause after %d requests", requestCount)
				})
			}
			followers.Wait()
			isPaused = pausing.awaitPause()
			close(pausing.resumed)
			claim.Wait()
			requireEachPushDecidedOnce(t, memory, 3+followerCount)
		})
	}
}

// The counts are on both sides of an upload's window.
func TestPushCatchesUpAfterAPauseAtEveryRequest(t *testing.T) {
	for _, profile := range []objstore.Profile{objstore.AWSProfile, objstore.MinIOProfile} {
		for _, slotCount := range []int{15, 17} {
			t.Run(fmt.Sprint(profile.Name, slotCount), func(t *testing.T) {
				t.Parallel()
				for requestCount := range int64(12) {
					synctest.Test(t, func(t *testing.T) { checkCatchUp(t, profile, slotCount, requestCount) })
				}
			})
		}
	}
}

func TestPushCatchesUpAfterAPauseThatOutlastsTheTail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { checkCatchUp(t, objstore.AWSProfile, logstore.MaxTailSlotCount+1, 5) })
}

// checkCatchUp alternates two writers, so the log has a tail.
func checkCatchUp(t *testing.T, profile objstore.Profile, slotCount int, requestCount int64) {
	memory, branchCount := objstore.NewMemory(), 0
	writers := []*Log{openLog(t, memory, Options{MaxInlineRefCount: 8}), openLog(t, memory, Options{MaxInlineRefCount: 8})}
	writeSlots := func(count int) {
		for range count {
			branchCount++
			time.Sleep(time.Millisecond)
			syncLog(t, writers[branchCount%2])
			createBranches(t, writers[branchCount%2], branchCount, branchCount)
		}
	}
	pausing := newPausingStore(objstore.WithProfile(memory, profile))
	paused := openLog(t, pausing, Options{MaxInlineRefCount: 8})
	writeSlots(17)
	syncLog(t, paused)
	writeSlots(10)
	time.Sleep(time.Second)

	pausing.remainingCount.Store(requestCount)
	var requests sync.WaitGroup
	requests.Go(func() { assertBranchIsCreated(t, paused, "paused") })
	pausing.awaitPause()
	writeSlots(slotCount)
	time.Sleep(time.Millisecond)
	close(pausing.resumed)

	requireBranch(t, paused, syncLog(t, paused), branchCount, newID(branchCount))
	requests.Wait()
	require.False(t, paused.IsOutdated())
	requireEachPushDecidedOnce(t, memory, branchCount+1)
}

// The reload of a state whose table is lost yields another history, which cannot replace that state.
func TestSyncEndsIfItsRefTableIsLostAndItsLastSlotIsReplaced(t *testing.T) {
	runWithDetachedRefs(t, func(t *testing.T, store objstore.Store, writer *Log) {
		reader, _ := openRecordedLog(t, store)
		applied := syncLog(t, reader)
		commitWithoutRefLookups(t, writer, repostate.Operation{Configure: &repostate.Configure{Head: "refs/heads/2000"}})
		replaced, err := writer.History.ReadRecord(t.Context(), applied.Slot)
		require.NoError(t, err)
		replaced.WriterID++
		require.NoError(t, store.Put(t.Context(), keys.GetSlotKey(testRepository, applied.Slot), objstore.NewBody(replaced.Encode())))
		require.NoError(t, store.Delete(t.Context(), keys.GetRefTableKey(testRepository, applied.Slot)))

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err = reader.ReadState(ctx, Fresh)
		require.ErrorIs(t, err, objstore.ErrUnavailable)
		require.True(t, reader.IsOutdated())
	})
}

func TestPushesAndReadsTolerateConstantShrinkingOfTheirStates(t *testing.T) {
	const instanceCount, pushCount = 3, 12
	runWithDetachedRefs(t, func(t *testing.T, store objstore.Store, settler *Log) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var instances sync.WaitGroup
		for instance := range instanceCount {
			log := openLog(t, storetest.NewRecorder(store, testLatency), Options{MaxInlineRefCount: 100})
			go func() {
				for ctxtime.Sleep(ctx, testLatency/3) {
					log.Refs.UnloadBlocks()
					log.Refs.StartReload()
				}
			}()
			instances.Go(func() {
				for index := range pushCount {
					branch := 1 + instance + 240*index
					push := &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate(branch, newID(branch), newID(-branch))}}
					result, err := log.Submit(t.Context(), repostate.Operation{ValidatedAt: 1, Push: push}, nil)
					if assert.NoError(t, err) && assert.Zero(t, result.Verdict) {
						assert.NoError(t, settler.Settle(t.Context())) // It replaces the ref table.
						requireBranch(t, log, result.GetStateAfterOperation(), branch, newID(-branch))
						requireBranch(t, log, syncLog(t, log), branch+100, newID(branch+100))
					}
				}
			})
		}
		instances.Wait()
	})
}
