package s3store

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestWatchdogWaitsLongerOnlyDuringCongestion(t *testing.T) {
	for _, test := range []struct{ otherLatency, otherAge, expectedTimeout time.Duration }{
		{otherLatency: 80 * time.Millisecond, expectedTimeout: 5 * time.Second},
		{otherLatency: 2 * time.Second, expectedTimeout: 13 * time.Second},
		{otherLatency: 2 * time.Second, otherAge: time.Minute, expectedTimeout: 5 * time.Second},
		{otherLatency: time.Hour, expectedTimeout: congestionLifetime + time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			var congestion congestionEstimator
			congestion.recordLatency(test.otherLatency)
			time.Sleep(test.otherAge)
			ctx, cancel := context.WithCancelCause(t.Context())
			watchdog := startWatchdog(&congestion, defaultStallTimeout, cancel)
			defer watchdog.stop()
			<-ctx.Done()
			assert.Equal(t, test.expectedTimeout, time.Since(watchdog.sentAt), "%+v", test)
		})
	}
}
