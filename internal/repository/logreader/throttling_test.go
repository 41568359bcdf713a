package logreader

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

const testProbeInterval = 20 * time.Millisecond

// sendProbes throttles throttledShare of the probes during duration, and returns the share that found history rate-limited.
func sendProbes(history *throttleHistory, random *rand.Rand, duration time.Duration, throttledShare float64) float64 {
	probeCount, limitedCount := int(duration/testProbeInterval), 0
	for range probeCount {
		time.Sleep(testProbeInterval)
		if history.probeCount.Add(1); random.Float64() < throttledShare {
			history.observeThrottling()
		}
		if history.isRateLimited() {
			limitedCount++
		}
	}
	return float64(limitedCount) / float64(probeCount)
}

func TestRandomThrottlingRarelySlowsAReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var history throttleHistory
		assert.Less(t, sendProbes(&history, rand.New(rand.NewPCG(1, 1)), time.Hour, 0.005), 0.04)
	})
}

func TestRateLimitIsDetectedBesideRandomThrottling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for seed := range uint64(20) {
			var history throttleHistory
			random := rand.New(rand.NewPCG(seed, 1))
			sendProbes(&history, random, 2*time.Minute, 0.005)
			sendProbes(&history, random, 2*time.Second, 0.3)
			assert.True(t, history.isRateLimited(), "seed %d", seed)
		}
	})
}

func TestRandomThrottlingIsForgottenAfterAQuietPeriod(t *testing.T) {
	for pause, expectsLimit := range map[time.Duration]bool{time.Second: false, maxThrottlingPause + time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			var history throttleHistory
			for range minIsolatedCount {
				history.observeThrottling()
				history.probeCount.Add(maxThrottledProbeDistance + 1)
			}
			time.Sleep(pause)
			history.observeThrottling()
			history.observeThrottling()
			assert.Equal(t, expectsLimit, history.isRateLimited(), "pause %s", pause)
		})
	}
}
