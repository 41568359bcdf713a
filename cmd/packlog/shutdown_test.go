package main

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestCleanupEndsWithTheDrainTimeout(t *testing.T) {
	for _, test := range []struct{ drainTime, cleanupTime, expectedTime time.Duration }{
		{0, time.Second, time.Second},
		{time.Second, time.Hour, time.Minute},
		{time.Minute, time.Hour, time.Minute + minCleanupTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			runCleanup := limitCleanup(ctx, time.Minute, slog.New(slog.DiscardHandler), func() { time.Sleep(test.cleanupTime) })
			time.Sleep(time.Hour)
			cancel()
			canceledAt := time.Now()

			time.Sleep(test.drainTime)
			runCleanup()

			assert.Equal(t, test.expectedTime, time.Since(canceledAt))
			time.Sleep(test.cleanupTime)
		})
	}
}
