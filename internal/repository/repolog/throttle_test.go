package repolog

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// openThrottledLog returns a Log that has read a paced slot 1. Its next throttledCount probes are throttled.
func openThrottledLog(t *testing.T, throttledCount int64) (*Log, *storetest.Recorder) {
	var remainingCount atomic.Int64
	recorder := storetest.NewRecorder(objstore.Intercept(newBusyStore(t), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if !strings.Contains(request.Key, "/slots/") || remainingCount.Load() == 0 {
			return send(ctx)
		}
		remainingCount.Add(-1)
		return objstore.Response{}, objstore.ErrThrottled
	}), testLatency)
	log := openLog(t, new(objstore.Retrier).Wrap(recorder), Options{})
	syncLog(t, log)
	remainingCount.Store(throttledCount)
	recorder.Reset()
	return log, recorder
}

func TestThrottledReaderSharesEveryProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTripCount, syncsPerRoundTrip = 6, 8
		log, recorder := openThrottledLog(t, 1)
		syncLog(t, log)
		recorder.Reset()
		var syncs sync.WaitGroup
		for range roundTripCount * syncsPerRoundTrip {
			log.Activity.ExpectPush()
			syncs.Go(func() { syncLog(t, log) })
			time.Sleep(testLatency / syncsPerRoundTrip)
		}
		syncs.Wait()
		probeCount, confirmationCount := countSlotReads(recorder)
		assert.Less(t, probeCount, 4*roundTripCount, "probes of the two slots that may exist")
		assert.Less(t, confirmationCount, 2*roundTripCount, "reads of the last slot")
	})
}

func TestProbeOfAppliedSlotIsNotRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, recorder := openThrottledLog(t, 5)
		time.AfterFunc(testLatency/4, func() {
			log.prober.PublishRecord(&repostate.SlotRecord{Slot: 2, PredecessorHash: log.Reader.GetState().Hash}, 0)
		})
		require.NoError(t, log.prober.RequestSlot(t.Context(), 2))
		assert.Len(t, recorder.GetStats().Requests, 1)
	})
}
