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
