package objstore_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestClockCorrectsOnlyALargeSkew(t *testing.T) {
	for _, test := range []struct{ skew, sampleAge, expectedSkew time.Duration }{
		{skew: 3 * time.Hour, expectedSkew: 3 * time.Hour},
		{skew: -3 * time.Hour, expectedSkew: -3 * time.Hour},
		{skew: 2 * time.Second},
		{skew: 2 * time.Minute, sampleAge: 2 * time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			var clock objstore.Clock
			assert.Zero(t, clock.GetSkew())
			clock.AddSample(time.Now().Add(-test.skew), time.Now().Add(-test.sampleAge))
			time.Sleep(time.Hour)
			assert.Equal(t, test.expectedSkew, time.Since(clock.ReadTime()), "%+v", test)
		})
	}
}

func TestStartTimeIsNotBeforeTheFirstRequestOnTheStoreClock(t *testing.T) {
	for _, skew := range []time.Duration{0, 20 * time.Second, -20 * time.Second, time.Hour, -time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			var clock objstore.Clock
			assert.Zero(t, clock.GetStartTime())
			time.Sleep(700 * time.Millisecond)
			expected := time.Now().Add(-skew)
			for range 3 {
				clock.AddSample(time.Now().Add(-skew).Truncate(time.Second), time.Now())
				assert.WithinRange(t, clock.GetStartTime(), expected, expected.Add(min(skew.Abs(), 2*time.Second)))
				time.Sleep(time.Minute + 400*time.Millisecond)
			}
		})
	}
}

// A response that is read after a pause of the process has a Date from before that pause.
func TestDelayedResponseDoesNotLowerTheMinimumStoreTime(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, 10 * time.Second, 11 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var clock objstore.Clock
			sentAt := time.Now()
			clock.AddSample(sentAt, sentAt)
			time.Sleep(delay)
			clock.AddSample(sentAt, sentAt)
			assert.Zero(t, time.Since(clock.GetMinStoreTime(time.Now())), delay)

			clock.AddSample(time.Now().Add(-time.Second), time.Now())
			assert.Equal(t, time.Second, time.Since(clock.GetMinStoreTime(time.Now())), "a step of the store's clock")
		})
	}
}
