package objstore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestWindowGrowsFasterAboveTheLastThrottledSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const prefix = "uploads/acme/app/"
		var windows throttleWindows
		addSuccesses := func(count int) (size float64) {
			for range count {
				windows.growWindow(prefix)
			}
			return windows.byPrefix[prefix].size
		}
		windows.shrinkWindow(prefix, time.Now())
		assert.InDelta(t, 33, addSuccesses(9*32+1), 0.1, "from 24, by 1/32 per success")
		assert.InDelta(t, 40, addSuccesses(7*4), 0.1, "from 33, by 1/4 per success")
		windows.shrinkWindow(prefix, time.Now())
		assert.InDelta(t, 40, addSuccesses(10*32), 0.1, "from 30, by 1/32 per success")
		windows.shrinkWindow(prefix, time.Now())
		time.Sleep(fastIncreaseDelay + 1)
		assert.InDelta(t, 32, addSuccesses(2*4), 0.1, "from 30, by 1/4 per success after fastIncreaseDelay")
	})
}
