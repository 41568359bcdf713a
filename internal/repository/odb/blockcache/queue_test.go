package blockcache

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestSlowLoadThrottlesOnlyBulkReadAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, finished := newLoadQueue(), make(chan struct{})
		var loads sync.WaitGroup
		var runningCount atomic.Int64
		startLoad := func(blockCount int) *load {
			claimed := &load{end: blockCount, urgent: make(chan struct{})}
			loads.Go(func() {
				assert.NoError(t, queue.runLoad(claimed, func() error {
					runningCount.Add(1)
					<-finished
					return nil
				}))
			})
			synctest.Wait()
			return claimed
		}
		startLoad(blocksPerChunk)
		time.Sleep(slowLoadTime + time.Millisecond)
		startLoad(blocksPerChunk)
		throttled := startLoad(blocksPerChunk)
		assert.EqualValues(t, 2, runningCount.Load())

		startLoad(1)
		throttled.markUrgent()
		synctest.Wait()
		assert.EqualValues(t, 4, runningCount.Load())

		close(finished)
		loads.Wait()
		assert.False(t, queue.isThrottled(throttled))
	})
}
