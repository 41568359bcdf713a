package repolog

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxIsolatedFailureCount equals the limit of objstore.CorruptionCheck.
const maxIsolatedFailureCount = 7

// throttleReads returns a store without retries that throttles the reads which isThrottled selects.
func throttleReads(store objstore.Store, isThrottled func(key string) bool) objstore.Store {
	return objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if request.Kind == objstore.KindGet && isThrottled(request.Key) {
			return objstore.Response{}, objstore.ErrThrottled
		}
		return send(ctx)
	})
}

func TestPushSkipsACoveredUnreadableSlotDuringThrottling(t *testing.T) {
	for _, throttledSlot := range []uint64{1, logstore.CheckpointInterval} {
		t.Run(fmt.Sprint(throttledSlot), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var readCount atomic.Int64
				store, isDamaged := failSlotReads(throttleReads(objstore.NewMemory(), func(key string) bool {
					return key == keys.GetSlotKey(testRepository, throttledSlot) && readCount.Add(1)%5 == 0
				}), logstore.CheckpointInterval, false)
				warm, _ := openRecordedLog(t, store)
				createBranches(t, warm, 1, logstore.CheckpointInterval)
				time.Sleep(time.Minute)
				isDamaged.Store(true)
				createBranches(t, warm, 101, 102)
			})
		})
	}
}

func TestThrottlingAfterServerErrorsDoesNotProveDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, logstore.CheckpointInterval)
		checkpointKey := listCheckpointKeys(t, memory)[0]
		var readCount atomic.Int64
		store := throttleReads(memory, func(key string) bool { return key == checkpointKey && readCount.Add(1) > maxIsolatedFailureCount })
		log := openLog(t, failReads(store, func(key string) bool { return key == checkpointKey }), Options{})
		_, err := log.Store.ReadDerivedObject(t.Context(), checkpointKey, objstore.Range{})
		require.ErrorIs(t, err, objstore.ErrUnavailable)
		require.NotErrorIs(t, err, repostate.ErrDamaged)
	})
}

// openLogBeforeUnreadableSlots returns a Log at slot 3 of 50, whose store fails the reads of slots 3 and 4. With listsETags, its ETags are digests.
func openLogBeforeUnreadableSlots(t *testing.T, listsETags bool) *Log {
	t.Helper()
	memory, writer := newHistory(t, 3)
	store := withoutETags(memory)
	if listsETags {
		store = memory
	}
	var isDamaged atomic.Bool
	warm, _ := openRecordedLog(t, failReads(store, func(key string) bool {
		return isDamaged.Load() && (key == keys.GetSlotKey(testRepository, 3) || key == keys.GetSlotKey(testRepository, 4))
	}))
	syncLog(t, warm)
	createBranches(t, writer, 4, 50)
	time.Sleep(time.Minute)
	isDamaged.Store(true)
	return warm
}

func TestWarmReaderWithTwoCoveredUnreadableSlotsIsInvalidated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		warm := openLogBeforeUnreadableSlots(t, false)
		startedAt := time.Now()
		_, err := submitPush(t.Context(), warm, newBranchUpdate(newID(101), object.ID{}, newID(-101)))
		require.True(t, warm.IsOutdated(), "the push returned: %v", err)
		require.Less(t, time.Since(startedAt), 15*time.Second, "the documented 14 s, in virtual time")
		require.Equal(t, 50, syncLog(t, warm.client.Open(testRepository)).Refs.Len())
	})
}

func TestFirstPushAfterTwoCoveredUnreadableSlotsSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		warm, startedAt := openLogBeforeUnreadableSlots(t, true), time.Now()
		createBranches(t, warm, 101, 101)
		require.Less(t, time.Since(startedAt), 15*time.Second)
		require.Equal(t, 51, syncLog(t, warm).Refs.Len())
	})
}

func TestFirstPushAfterTwoCoveredUnreadableSlotsWithoutETagsSucceeds(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		_, violation = submitPush(t.Context(), openLogBeforeUnreadableSlots(t, false), newBranchUpdate(newID(101), object.ID{}, newID(-101)))
	})
	knownbug.ExpectFailure(t, violation, "has lost slot 3")
}
