package repolog

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

// earlyProbeCount equals the constant of logreader.
const earlyProbeCount = 2

// delayRequests returns a store on which each request of kind takes delay longer.
func delayRequests(store objstore.Store, kind objstore.Kind, delay time.Duration) objstore.Store {
	return objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if request.Kind == kind {
			time.Sleep(delay)
		}
		return send(ctx)
	})
}

func TestColdPushReadsTheFirstSlotsBesideASlowListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 1+earlyProbeCount) // The latest checkpoint is that of slot 1.
		log, _ := openRecordedLog(t, delayRequests(memory, objstore.KindList, 2*testLatency))
		startedAt := time.Now()
		log.Activity.ExpectPush()
		assert.EqualValues(t, 1+earlyProbeCount, syncLog(t, log).Slot)
		assert.Equal(t, 3*testLatency, time.Since(startedAt))
	})
}

func TestListingThatShowsTheAppliedSlotEndsTheRollbackCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, _ := openRecordedLog(t, delayRequests(objstore.NewMemory(), objstore.KindGet, testLatency))
		createBranches(t, log, 1, 3)
		time.Sleep(time.Minute)
		startedAt := time.Now()
		syncLog(t, log)
		assert.Equal(t, testLatency, time.Since(startedAt))
	})
}

func TestOnlyAnotherClientsReadMakesAPushListUploads(t *testing.T) {
	for advertisementCount, expectedListingCount := range []int{0, 0, 1} {
		synctest.Test(t, func(t *testing.T) {
			memory, _ := newHistory(t, 1)
			log, recorder := openRecordedLog(t, memory)
			_, err := log.ReadState(t.Context(), Recent)
			require.NoError(t, err)
			for range advertisementCount {
				log.Activity.ExpectPush()
				syncLog(t, log)
			}
			recorder.Reset()
			createBranches(t, log, 2, 2)
			assert.Equal(t, expectedListingCount, recorder.GetStats().Counts[objstore.KindList], "after %d advertisements", advertisementCount)
		})
	}
}
