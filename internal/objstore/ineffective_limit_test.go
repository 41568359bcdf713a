package objstore_test

import (
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/dev/replay"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

// startPolls reads pollerCount repositories continuously until the end of duration, as event streams do.
func (m *pushModel) startPolls(pollerCount int, duration time.Duration) {
	for index := range pollerCount {
		m.pushes.Go(func() {
			for time.Since(m.start) < duration && ctxtime.Sleep(m.t.Context(), 100*time.Millisecond) {
				_, _ = m.stores[0].Get(m.t.Context(), fmt.Sprintf("log/polled/%d/1", index), objstore.Range{}) // It is only load.
			}
		})
	}
}

func checkWaitUnderRandomThrottling(t *testing.T, pollerCount int, share float64, waitLimit time.Duration) error {
	return checkWaitUnderVaryingThrottling(t, pollerCount, func(time.Duration) float64 { return share }, waitLimit)
}

func checkWaitUnderVaryingThrottling(t *testing.T, pollerCount int, getShare func(elapsed time.Duration) float64, waitLimit time.Duration) (violation error) {
	const seconds, onsetDuration = 130, 4 * time.Second
	synctest.Test(t, func(t *testing.T) {
		model := newPushModel(t, 1, func(model *pushModel, _ string) bool {
			elapsed, draw := time.Since(model.start), model.drawFraction()
			return elapsed < onsetDuration && draw < 0.5 || elapsed < seconds*time.Second && draw < getShare(elapsed)
		})
		model.startPolls(pollerCount, seconds*time.Second)
		model.startPushes(4, seconds)
		if maxWait := model.summarizeWindow(0, seconds).maxWait; maxWait > waitLimit {
			violation = fmt.Errorf("a request waited for %s", maxWait)
		}
	})
	return violation
}

func TestRandomThrottlingBesideManyEventStreamsDelaysNoRequestForAMinute(t *testing.T) {
	require.NoError(t, checkWaitUnderRandomThrottling(t, 20, 0.25, time.Minute))
}

func TestRandomThrottlingBesideFewEventStreamsDelaysNoRequestForAMinute(t *testing.T) {
	for _, share := range []float64{0.15, 0.2, 0.25} {
		for _, pollerCount := range []int{0, 4} {
			require.NoError(t, checkWaitUnderRandomThrottling(t, pollerCount, share, time.Minute), "share %v, pollerCount %d", share, pollerCount)
		}
	}
}

// An instance with few reads underestimates its baseline. The longest wait of 250 runs was 58 s.
func TestUnderestimatedBaselineDoesNotProlongTheBacklog(t *testing.T) {
	for range 5 {
		require.NoError(t, checkWaitUnderRandomThrottling(t, 0, 0.4, 70*time.Second))
	}
}

func TestRandomThrottlingOfNearlyHalfOfTheReadsDelaysNoRequestForAMinute(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, checkWaitUnderRandomThrottling(t, 2, 0.45, time.Minute), "a request waited for")
}

func TestRisingShareOfRandomThrottlingDelaysNoRequestForAMinute(t *testing.T) {
	violation := checkWaitUnderVaryingThrottling(t, 0, func(elapsed time.Duration) float64 {
		if elapsed < 16*time.Second {
			return 0.15
		}
		return 0.35
	}, time.Minute)
	knownbug.ExpectIntermittentFailure(t, violation, "a request waited for")
}

// The model is a fifth of 500 instances on the initial quota of a bucket.
func TestOverloadOfAVeryLargeFleetKeepsGoodput(t *testing.T) {
	if os.Getenv("TEST_LONG") == "" || replay.HasRandomScheduler {
		t.Skip("set TEST_LONG=1 to run it, without the race detector")
	}
	const instanceCount, peakRate, seconds = 100, 42, 40
	var violation error
	synctest.Test(t, func(t *testing.T) {
		model := newQuotaModel(t, instanceCount, peakRate)
		model.toleratesFailures = true
		model.startPushes(3*peakRate, seconds)
		if goodput := model.summarizeWindow(seconds/2, seconds).goodput; goodput < 0.8*peakRate || model.failedReadCount.Load() > 0 {
			violation = fmt.Errorf("goodput is %.0f of %d pushes a second, and %d reads failed", goodput, peakRate, model.failedReadCount.Load())
		}
	})
	knownbug.ExpectIntermittentFailure(t, violation, "goodput is")
}
