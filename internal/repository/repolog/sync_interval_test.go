package repolog

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const testSlotInterval = 180 * time.Millisecond

// syncBesideCombiner writes slotCount slots, testSlotInterval apart, and syncs log at syncInterval meanwhile.
// It requires that each sync returns every slot from before its start, and returns the duration of the slowest.
func syncBesideCombiner(t *testing.T, memory objstore.Store, log *Log, isPaced bool, slotCount int, syncInterval time.Duration) (maxDuration time.Duration) {
	var syncs sync.WaitGroup
	var mutex sync.Mutex
	state := new(repostate.State)
	for range slotCount {
		record := state.Decide(nil, repostate.Stamp{Time: repostate.NewTimestamp(time.Now()), WriterID: 1, Combining: true})
		if isPaced {
			record.IntervalMilliseconds = uint16(testSlotInterval.Milliseconds())
		}
		require.NoError(t, memory.Create(t.Context(), keys.GetSlotKey(testRepository, record.Slot), record.Seal()))
		state = state.Apply(record)
		for range testSlotInterval / syncInterval {
			syncs.Go(func() {
				startedAt := time.Now()
				log.Activity.ExpectPush()
				assert.GreaterOrEqual(t, syncLog(t, log).Slot, record.Slot)
				mutex.Lock()
				defer mutex.Unlock()
				maxDuration = max(maxDuration, time.Since(startedAt))
			})
			time.Sleep(syncInterval)
		}
	}
	syncs.Wait()
	return maxDuration
}

func TestPacedLogGetsTwoFreshSyncsPerSlotAtAnyRequestRate(t *testing.T) {
	const slotCount = 40
	for _, syncInterval := range []time.Duration{10 * time.Millisecond, time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			memory := objstore.NewMemory()
			log, recorder := openRecordedLog(t, objstore.WithProfile(memory, objstore.AWSProfile))
			maxDuration := syncBesideCombiner(t, memory, log, true, slotCount, syncInterval)
			assert.Less(t, len(recorder.GetStats().Requests), 4*slotCount, "the read of each slot, and two that find none")
			assert.LessOrEqual(t, maxDuration, testSlotInterval/2+2*testLatency)
		})
	}
}

func TestOverlappingSyncsAreSpacedOnlyWhileTheReaderWasJustCold(t *testing.T) {
	countRequests := func(slotCount int) (requestCount int) {
		synctest.Test(t, func(t *testing.T) {
			memory := objstore.NewMemory()
			log, recorder := openRecordedLog(t, objstore.WithProfile(memory, objstore.AWSProfile))
			syncBesideCombiner(t, memory, log, false, slotCount, 10*time.Millisecond)
			requestCount = len(recorder.GetStats().Requests)
		})
		return requestCount
	}
	const coldSlotCount, warmSlotCount = 3, 30
	coldCount := countRequests(coldSlotCount)
	assert.Less(t, coldCount, 35*coldSlotCount)
	assert.Greater(t, countRequests(coldSlotCount+warmSlotCount)-coldCount, 45*warmSlotCount)
}

func TestRepeatedThrottlingSpacesTheSyncsOfAnUnpacedLog(t *testing.T) {
	const slotCount = 40
	countRequests := func(throttledCount int64) (requestCount int) {
		synctest.Test(t, func(t *testing.T) {
			var probeCount atomic.Int64
			memory := objstore.NewMemory()
			recorder := storetest.NewRecorder(objstore.Intercept(objstore.WithProfile(memory, objstore.AWSProfile), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				if _, isSlot := keys.ParseSlotKey(request.Key); isSlot && probeCount.Add(1) <= throttledCount {
					return objstore.Response{}, objstore.ErrThrottled
				}
				return send(ctx)
			}), testLatency)
			syncBesideCombiner(t, memory, openLog(t, new(objstore.Retrier).Wrap(recorder), Options{}), false, slotCount, 10*time.Millisecond)
			requestCount = len(recorder.GetStats().Requests)
		})
		return requestCount
	}
	assert.Less(t, 4*countRequests(2), countRequests(0))
}
