package repolog

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/commitpolicy"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// advertiseOnColdInstance serves a fetch and then the advertisement of a push that sends no pack. It returns the number of new slots.
func advertiseOnColdInstance(t *testing.T, memory objstore.Store) (slotCount uint64) {
	log, recorder := openRecordedLog(t, objstore.WithProfile(memory, objstore.CephProfile))
	syncLog(t, log)
	log.Activity.ExpectPush()
	previous := syncLog(t, log)
	log.Writer.ExpectPush(nil)
	time.Sleep(5 * time.Second)
	stats := recorder.GetStats()
	time.Sleep(2 * time.Minute)
	assert.Equal(t, stats, recorder.GetStats(), "requests for an idle repository")
	return syncLog(t, openLog(t, memory, Options{})).Slot - previous.Slot
}

func TestAdvertisementsWithoutAPushWriteABoundedNumberOfEmptySlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 2)
		for round := range 2 {
			slotCount := uint64(0)
			for range 3 * commitpolicy.MaxEmptySlotCount {
				slotCount += advertiseOnColdInstance(t, memory)
			}
			assert.EqualValues(t, commitpolicy.MaxEmptySlotCount, slotCount, "round %d", round)
			log, _ := openRecordedLog(t, objstore.WithProfile(memory, objstore.CephProfile))
			require.NoError(t, pushToColdInstance(t, log, 100+round))
		}
	})
}

// An earlier release refuses a log whose last slot has a later format version.
func TestAdvertisementLeavesALogOfVersion3ReadableByItsRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, writer := newHistory(t, 2)
		record := syncLog(t, writer).Decide(nil, repostate.Stamp{Time: repostate.NewTimestamp(time.Now()), WriterID: 1})
		record.KeepVersion3()
		require.NoError(t, memory.Create(t.Context(), keys.GetSlotKey(testRepository, record.Slot), record.Seal()))
		assert.Zero(t, advertiseOnColdInstance(t, memory))
	})
}

func TestAdvertisementWritesNoSlotForAnAbsentOrDeletedRepository(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 0)
		assert.Zero(t, advertiseOnColdInstance(t, memory))

		memory, writer := newHistory(t, 2)
		result, err := writer.Submit(t.Context(), repostate.Operation{ValidatedAt: syncLog(t, writer).Slot, Delete: &repostate.Delete{}}, nil)
		require.NoError(t, err)
		require.True(t, result.Verdict.IsAccepted(), result.Verdict.Message)
		assert.Zero(t, advertiseOnColdInstance(t, memory))
	})
}

// A fast instance acknowledges the slot that has replaced an empty one long before the read-back delay of a slow instance has passed.
func TestSlowInstanceAdvertisesNoRefsOfAnEmptySlotWhoseReplacementIsAcknowledged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, writer := newHistory(t, 2)
		previous := syncLog(t, writer)
		log := openLog(t, storetest.NewRecorder(objstore.WithProfile(memory, objstore.CephProfile), 10*testLatency), Options{})
		for range 20 {
			syncLog(t, log)
		}
		appendEmptySlot(t, memory, previous, repostate.Stamp{WriterID: 1})
		syncLog(t, log)
		appendEmptySlot(t, memory, previous, repostate.Stamp{WriterID: 2})
		time.Sleep(testReadBackDelay + testLatency)
		state, err := log.ReadState(t.Context(), Fresh)
		if err == nil {
			err = log.Verdicts.AwaitFinalRefs(t.Context(), state.Slot, state.Stamp)
		}
		require.ErrorContains(t, err, "has lost slot 3")
	})
}

// Every other writer waits for the period, and the latency of an instance includes its retries.
func TestInstanceWithSlowReadsStatesABoundedPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 2)
		log, _ := openRecordedLog(t, addLatency(objstore.WithProfile(memory, objstore.CephProfile), func(request objstore.Request) time.Duration {
			if request.Kind == objstore.KindGet {
				return 3 * time.Second
			}
			return 0
		}))
		var pushes sync.WaitGroup
		for index := range 6 {
			pushes.Go(func() {
				time.Sleep(time.Duration(index/2) * time.Minute)
				assert.NoError(t, pushToColdInstance(t, log, 100+index))
			})
		}
		pushes.Wait()
		var maxPeriod time.Duration
		for _, stamp := range readStamps(t, memory, 3) {
			maxPeriod = max(maxPeriod, stamp.GetExclusivePeriod())
		}
		assert.Equal(t, 2*time.Second, maxPeriod)
	})
}
