package blockcache

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/process/admission"
)

func TestClonesYieldOnlyDuringPushesOnACongestedLink(t *testing.T) {
	const roundTrip, loadCount = 50 * time.Millisecond, 6
	for name, test := range map[string]struct {
		firstReadTime, idleTime time.Duration
		hasBurst                bool
		expectedCount           int
	}{
		"congested":       {4 * roundTrip, 0, true, maxYieldingLoadsInFlight},
		"no pushes":       {4 * roundTrip, 0, false, loadCount},
		"fast link":       {2 * roundTrip, 0, true, loadCount},
		"past congestion": {4 * roundTrip, congestionPeriod, true, loadCount},
	} {
		synctest.Test(t, func(t *testing.T) {
			queue, finished := newLoadQueue(), make(chan struct{})
			queue.link.GetRoundTrip = func() time.Duration { return roundTrip }
			newLoad := func() *load { return newChunk(chunkKey{}, blocksPerChunk).addLoadLocked(0, blocksPerChunk) }
			assert.NoError(t, queue.runLoad(newLoad(), func() error {
				time.Sleep(test.firstReadTime)
				return nil
			}))
			time.Sleep(test.idleTime)
			cloneContext := admission.WithBulk(t.Context(), admission.Bulk{StartedAt: time.Now(), HasBurst: func() bool { return test.hasBurst }, IsSmall: true})
			var running sync.WaitGroup
			var runningCount atomic.Int64
			var loads []*load
			for range loadCount {
				claimed := newLoad()
				queue.assignPacedSlot(cloneContext, claimed, nil)
				running.Go(func() {
					assert.NoError(t, queue.runLoad(claimed, func() error {
						runningCount.Add(1)
						<-finished
						return nil
					}))
				})
				loads = append(loads, claimed)
			}
			countRunningLoads := func(waiter context.Context) int {
				for _, claimed := range loads {
					claimed.addWaiter(waiter)
				}
				synctest.Wait()
				return int(runningCount.Load())
			}

			assert.Equal(t, test.expectedCount, countRunningLoads(cloneContext), name)
			assert.Equal(t, loadCount, countRunningLoads(t.Context()), "%s: a push waits for the loads", name)

			close(finished)
			running.Wait()
		})
	}
}
