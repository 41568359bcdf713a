package repolog

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestPushInFlightDuringASilentLossStaysReadable(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		memory, _ := writeSlotAcrossALoss(t, 1, func(store objstore.Store, _ *Log) {
			createBranches(t, openLog(t, store, Options{Strategy: logwriter.Group}), 101, 101)
		})
		_, violation = openLog(t, memory, Options{}).ReadState(t.Context(), Fresh)
	})
	knownbug.ExpectFailure(t, violation, "slot 7 follows a lost slot 6")
}

func readAfterASilentLoss(t *testing.T, profile objstore.Profile) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 6)
		warm, _ := openRecordedLog(t, objstore.WithProfile(memory, profile))
		syncLog(t, warm)
		deleteNewestSlots(t, memory, 1)
		createBranches(t, openLog(t, memory, Options{Strategy: logwriter.Group}), 101, 101)
		if state, err := warm.ReadState(t.Context(), Fresh); err == nil {
			if _, isFound := state.MustViewRefs().Get("refs/heads/101"); !isFound {
				violation = errors.New("the state omits refs/heads/101")
			}
		}
	})
	return violation
}

func TestFirstReadAfterASilentLossShowsALaterPush(t *testing.T) {
	for _, profile := range unsyncedProfiles {
		require.NoError(t, readAfterASilentLoss(t, profile), profile.Name)
	}
}

func TestReadOfAThrottledLogDetectsASilentLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, recorder := openThrottledLog(t, 2)
		head := syncLog(t, log).Slot
		require.NoError(t, recorder.Delete(t.Context(), keys.GetSlotKey(testRepository, head)))
		_, err := log.ReadState(t.Context(), Fresh)
		require.ErrorContains(t, err, "has lost slot")
	})
}

func TestRefListingOfAQuietLogDetectsASilentLoss(t *testing.T) {
	for lostCount := range 3 {
		synctest.Test(t, func(t *testing.T) {
			memory, _ := newHistory(t, 6)
			warm, recorder := openRecordedLog(t, memory)
			syncLog(t, warm)
			if lostCount > 0 {
				deleteNewestSlots(t, memory, lostCount)
				createBranches(t, openLog(t, memory, Options{Strategy: logwriter.Group}), 101, 101)
			}
			recorder.Reset()
			_, err := warm.ReadState(t.Context(), Fresh)
			if lostCount > 0 {
				require.ErrorContains(t, err, "has lost slot 6")
				return
			}
			require.NoError(t, err)
			require.Len(t, recorder.GetStats().Requests, 2)
			require.Equal(t, 1, recorder.GetStats().RoundTrips)
		})
	}
}

func TestCheckpointDoesNotSkipALostSlotWhoseReplyArrivesDuringTheSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, writer := newHistory(t, 2)
		var isArmed atomic.Bool
		released := make(chan struct{})
		releaseReply := sync.OnceFunc(func() { close(released) })
		defer releaseReply()
		warm := openLog(t, objstore.Intercept(storetest.NewRecorder(memory, testLatency), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			response, err := send(ctx)
			if isArmed.Load() && request.Key == keys.GetSlotKey(testRepository, 3) {
				<-released
			} else if isArmed.Load() && request.Kind == objstore.KindGet && strings.HasPrefix(request.Key, keys.GetCheckpointsPrefix(testRepository)) {
				releaseReply()
				time.Sleep(time.Millisecond)
			}
			return response, err
		}), Options{})
		syncLog(t, warm)
		createBranches(t, writer, 3, 3)
		isArmed.Store(true)
		warm.Reader.StartSync()
		time.Sleep(2 * testLatency)
		deleteNewestSlots(t, memory, 1)
		createBranches(t, openLog(t, storetest.NewRecorder(memory, testLatency), Options{Strategy: logwriter.Group}), 101, 130)
		time.Sleep(time.Minute)
		require.NoError(t, memory.Delete(t.Context(), keys.GetTailKey(testRepository), keys.GetLatestKey(testRepository)))

		_, err := warm.ReadState(t.Context(), Fresh)
		require.ErrorContains(t, err, "has lost slot 3")
	})
}

func TestPushAfterAResetDoesNotRelyOnEarlierSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, warm := newHistory(t, 5)
		replacement := &repostate.SlotRecord{Slot: 5, Stamp: repostate.Stamp{WriterID: 1}}
		reset := (&repostate.Reset{State: syncLog(t, warm).NewCheckpoint(0)}).NewRecord("repair", repostate.Stamp{WriterID: 2})
		require.NoError(t, memory.Create(t.Context(), keys.GetSlotKey(testRepository, reset.Slot), reset.Encode()))
		require.Equal(t, reset.Slot, syncLog(t, warm).Slot)
		require.NoError(t, memory.Put(t.Context(), keys.GetSlotKey(testRepository, replacement.Slot), objstore.NewBody(replacement.Encode())))
		result, err := submitPush(t.Context(), warm, newBranchUpdate(6, object.ID{}, newID(6)))
		require.NoError(t, err)
		require.Equal(t, reset.Slot+1, result.Slot)
	})
}

func TestStalledSyncConfirmsItsLastSlotBeforeACheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 3)
		var isStalled atomic.Bool
		resumed := make(chan struct{})
		stalled := openLog(t, objstore.Intercept(storetest.NewRecorder(memory, testLatency), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindList && !isStalled.Swap(true) {
				<-resumed
			}
			return send(ctx)
		}), Options{})
		stalled.Reader.StartSync()
		time.Sleep(testLatency)
		require.Equal(t, uint64(3), syncLog(t, stalled).Slot)
		deleteNewestSlots(t, memory, 1)
		createBranches(t, openLog(t, storetest.NewRecorder(memory, testLatency), Options{Strategy: logwriter.Group}), 101, 130)
		require.NoError(t, memory.Delete(t.Context(), keys.GetTailKey(testRepository)))
		close(resumed)
		time.Sleep(time.Second)

		_, err := stalled.ReadState(t.Context(), Fresh)
		require.ErrorContains(t, err, "has lost slot 3")
	})
}

func TestCheckpointDoesNotSkipALostSlotFromTheTailOfAnEarlierSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, writer := newHistory(t, 7)
		tailKey, tail := keys.GetTailKey(testRepository), readTrueTail(t, writer, 7)
		time.Sleep(time.Second)
		require.NoError(t, memory.Put(t.Context(), tailKey, objstore.NewBody(tail.Encode(testRepository))))
		released := make(chan struct{})
		releaseReply := sync.OnceFunc(func() { close(released) })
		defer releaseReply()
		cold := openLog(t, objstore.Intercept(storetest.NewRecorder(memory, testLatency), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			response, err := send(ctx)
			if request.Key == tailKey && err == nil {
				<-released
			} else if request.Kind == objstore.KindGet && strings.HasPrefix(request.Key, keys.GetCheckpointsPrefix(testRepository)) {
				releaseReply()
				time.Sleep(time.Millisecond)
			}
			return response, err
		}), Options{})
		cold.Activity.ExpectPush()
		cold.Reader.StartSync()
		time.Sleep(2 * testLatency)
		deleteNewestSlots(t, memory, 1)
		require.NoError(t, memory.Delete(t.Context(), tailKey))
		createBranches(t, openLog(t, storetest.NewRecorder(memory, testLatency), Options{Strategy: logwriter.Group}), 101, 130)
		time.Sleep(time.Minute)
		require.NoError(t, memory.Delete(t.Context(), tailKey, keys.GetLatestKey(testRepository)))

		_, err := cold.ReadState(t.Context(), Fresh)
		require.ErrorContains(t, err, "has lost slot 7")
	})
}
