package ctxtime_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/process/ctxtime"
)

func TestSleepEndsAtTheDurationOrWithTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()

		assert.True(t, ctxtime.Sleep(ctx, time.Second))
		assert.True(t, ctxtime.SleepUntil(ctx, start))
		assert.Equal(t, time.Second, time.Since(start))

		assert.False(t, ctxtime.Sleep(ctx, time.Hour))
		assert.False(t, ctxtime.Sleep(ctx, 0))
		assert.Equal(t, time.Minute, time.Since(start))
	})
}
