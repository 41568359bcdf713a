package objstore_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestCorrectedClockKeepsTheFractionOfASecondAndFollowsAStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clock objstore.Clock
		for _, skew := range []time.Duration{time.Hour, -time.Hour, time.Hour} {
			for index := range 20 {
				clock.AddSample(time.Now().Add(skew).Truncate(time.Second), time.Now())
				maxError := time.Second
				if index >= 10 {
					maxError = 100 * time.Millisecond
				}
				assert.WithinDuration(t, time.Now().Add(skew), clock.ReadTime(), maxError, "skew %s, sample %d", skew, index)
				time.Sleep(300 * time.Millisecond)
			}
		}
	})
}
