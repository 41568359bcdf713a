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
	"github.com/veltrane/packlog/internal/process/ctxtime"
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
			newLoad := func() *load { return newChunk(chunkKey{}, ChunkSize).addLoadLocked(0, blocksPerChunk) }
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

func TestStalledLoadsOfOneCloneDelayOtherClonesOnlyBriefly(t *testing.T) {
	for name, test := range map[string]struct {
		isRepositoryLimited, staysCongested bool
		expectedDelay                       time.Duration
	}{
		"throttled repository": {isRepositoryLimited: true},
		"congestion ends":      {expectedDelay: congestionPeriod + yieldCheckInterval},
		"congestion lasts":     {staysCongested: true, expectedDelay: 10 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			queue := newLoadQueue()
			queue.link.GetRoundTrip = func() time.Duration { return 50 * time.Millisecond }
			queue.link.ReportCongestion()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			cloneContext := admission.WithBulk(ctx, admission.Bulk{StartedAt: time.Now(), HasBurst: func() bool { return true }, IsSmall: true})
			runLoad := func(read func(*load)) {
				claimed := newChunk(chunkKey{}, ChunkSize).addLoadLocked(0, blocksPerChunk)
				queue.assignPacedSlot(cloneContext, claimed, nil)
				claimed.addWaiter(cloneContext)
				assert.NoError(t, queue.runLoad(claimed, func() error {
					read(claimed)
					return nil
				}))
			}
			for range maxYieldingLoadsInFlight {
				go runLoad(func(claimed *load) {
					if test.isRepositoryLimited {
						claimed.leaveQueue()
					}
					for ctxtime.Sleep(ctx, time.Second) {
						if test.staysCongested {
							queue.link.ReportCongestion()
						}
					}
				})
			}
			synctest.Wait()
			startedAt := time.Now()

			runLoad(func(*load) {})

			assert.Equal(t, test.expectedDelay, time.Since(startedAt), name)
		})
	}
}
