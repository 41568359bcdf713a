package logreader

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyRepeatedThrottlingSlowsAReader(t *testing.T) {
	for distance, isThrottled := range map[int64]bool{0: true, maxThrottledProbeDistance: true, maxThrottledProbeDistance + 1: false} {
		var activity Activity
		activity.probeCount.Add(1)
		activity.observeThrottling()
		assert.False(t, activity.isRateLimited())
		activity.probeCount.Add(distance)
		activity.observeThrottling()
		assert.Equal(t, isThrottled, activity.isRateLimited(), "distance %d", distance)
	}
}
