package commitload

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const (
	recoveryRate                   = 100
	recoveryTime, recoveryTailTime = 5 * time.Second, 2 * time.Second
	memorySampleInterval           = 997 * time.Millisecond
)

// recordGoodput counts a successful push. The measurement ends with the last one
// on healthy instances, because a faulty one drains its own queue at its own speed.
func (e *execution) recordGoodput(isFaulty bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	elapsed := time.Since(e.store.loadStartAt) - e.store.outage.end
	if elapsed > 0 {
		e.successCount++
	}
	if !isFaulty {
		e.result.drainedCount, e.result.drainSeconds = e.successCount, elapsed.Seconds()
	}
}

func (e *execution) runRecoveryClients() {
	e.recoveredAt = time.Now().Add(recoveryTime)
	var group sync.WaitGroup
	for branch := e.pushCount + e.tailPushCount; time.Since(e.recoveredAt) < recoveryTailTime; branch++ {
		group.Go(func() { e.runPusher(branch, rand.New(rand.NewPCG(e.store.seed, uint64(branch)))) })
		time.Sleep(time.Second / recoveryRate)
	}
	group.Wait()
}

// startMemorySampling records the growth of the process, which runs no other test.
func (e *execution) startMemorySampling() (stop func()) {
	ctx, cancel := context.WithCancel(e.t.Context())
	var sampler sync.WaitGroup
	if e.measuresRecovery {
		initialSize := measureLiveMemory()
		sampler.Go(func() {
			for ctxtime.Sleep(ctx, memorySampleInterval) {
				e.result.peakMemorySize = max(e.result.peakMemorySize, measureLiveMemory()-initialSize)
			}
		})
	}
	return func() {
		cancel()
		sampler.Wait()
	}
}

func measureLiveMemory() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc + stats.StackInuse)
}
