package merge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOneStallDoesNotExtendALeaseByMinutes(t *testing.T) {
	var latencies latencyRange
	latencies.addLatency(200 * time.Millisecond)
	latencies.addLatency(9 * time.Minute)
	interval, lifetime := latencies.computeSchedule(10 * time.Minute)
	assert.Equal(t, minRenewalInterval, interval)
	assert.Less(t, lifetime, 31*time.Second)
}
