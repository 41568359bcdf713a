package repolog

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logstore"
)

// failSlotReads returns a store that answers the reads of slot with server errors while isDamaged is true.
// If isUnlisted is true, its listings then omit the slot, as those of MinIO do for damaged metadata.
func failSlotReads(store objstore.Store, slot uint64, isUnlisted bool) (_ objstore.Store, isDamaged *atomic.Bool) {
	isDamaged = new(atomic.Bool)
	isFailing := func(key string) bool { return isDamaged.Load() && key == keys.GetSlotKey(testRepository, slot) }
	return failReads(objstore.Intercept(store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
		response, err := send(ctx)
		response.Page.Objects = slices.DeleteFunc(response.Page.Objects, func(info objstore.ObjectInfo) bool { return isUnlisted && isFailing(info.Key) })
		return response, err
	}), isFailing), isDamaged
}

func TestPushCoversAnUnreadableSlotThatListingsOmit(t *testing.T) {
	for _, slot := range []uint64{1, 2} {
		t.Run(fmt.Sprint(slot), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, isDamaged := failSlotReads(objstore.NewMemory(), slot, true)
				warm, _ := openRecordedLog(t, store)
				createBranches(t, warm, 1, 5)
				time.Sleep(time.Minute)
				isDamaged.Store(true)
				startedAt := time.Now()
				createBranches(t, warm, 6, 7)
				require.Less(t, time.Since(startedAt), 5*time.Second, "the retry period is 10 s")
				require.Equal(t, 7, syncLog(t, openLog(t, store, Options{})).Refs.Len())
			})
		})
	}
}

func TestRefListingsDoNotRetryAnUnreadableSlotThatACheckpointCovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, logstore.CheckpointInterval)
		store, isDamaged := failSlotReads(memory, logstore.CheckpointInterval, false)
		isDamaged.Store(true)
		reader, _ := openRecordedLog(t, store)
		for index := range 12 {
			startedAt := time.Now()
			require.Equal(t, logstore.CheckpointInterval, syncLog(t, reader).Refs.Len())
			if index >= 2 { // The second listing detects the damage.
				require.Less(t, time.Since(startedAt), 500*time.Millisecond, "listing %d", index)
			}
			time.Sleep(time.Duration(index+1) * 100 * time.Millisecond)
		}
		deleteEveryCheckpoint(t, memory)
		require.NoError(t, memory.Delete(t.Context(), keys.GetSlotKey(testRepository, logstore.CheckpointInterval)))
		_, err := reader.ReadState(t.Context(), Fresh)
		require.ErrorContains(t, err, "has lost slot 8")
	})
}

func TestWarmReaderSkipsAnUnreadableSlotThatACheckpointCovers(t *testing.T) {
	for _, idleDuration := range []time.Duration{0, time.Minute} {
		for _, isUnlisted := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				memory, writer := newHistory(t, logstore.CheckpointInterval-1)
				store, isDamaged := failSlotReads(memory, logstore.CheckpointInterval, isUnlisted)
				isDamaged.Store(true)
				reader, _ := openRecordedLog(t, store)
				syncLog(t, reader)
				createBranches(t, writer, logstore.CheckpointInterval, logstore.CheckpointInterval+1)
				time.Sleep(idleDuration)
				startedAt := time.Now()
				require.Equal(t, logstore.CheckpointInterval+1, syncLog(t, reader).Refs.Len())
				require.Less(t, time.Since(startedAt), 5*time.Second, "the retry period is 10 s")
				createBranches(t, reader, 101, 102)
			})
		}
	}
}

func TestReaderRetriesATemporarilyUnreadableSlotWithoutACheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 5)
		store, isDamaged := failSlotReads(memory, 4, false)
		isDamaged.Store(true)
		time.AfterFunc(5*time.Second, func() { isDamaged.Store(false) })
		require.Equal(t, 5, syncLog(t, openLog(t, store, Options{})).Refs.Len())
	})
}

func deleteEveryCheckpoint(t *testing.T, store objstore.Store) {
	t.Helper()
	checkpointKeys := listKeys(t, store, keys.GetCheckpointsPrefix(testRepository))
	require.NoError(t, store.Delete(t.Context(), append(checkpointKeys, keys.GetLatestKey(testRepository))...))
}
