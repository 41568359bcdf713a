package admission

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"golang.org/x/time/rate"

	"github.com/veltrane/packlog/internal/process/trace"
)

const (
	// timeSlice is how long work of priority Low runs between two waits in Yield.
	timeSlice = 2 * time.Millisecond
	// A saturated CPU is checked at cpuPollInterval, at most maxCPUPollCount
	// times in a row, so that priority Low is never starved.
	cpuPollInterval = time.Millisecond
	maxCPUPollCount = 10
	// Work that uses less than 1/ungatedShare of the cores, in bursts of up to
	// ungatedSliceCount, delays nobody, and is spared the cost of the gate.
	ungatedShare      = 8
	ungatedSliceCount = 32
)

// cpuGate keeps goroutines of priority Low out of the run queues of the Go
// scheduler, which has no priorities. Nobody holds it while computing, so a
// caller may hold any lock.
type cpuGate struct {
	isSaturated func() bool
	// turns admits the one goroutine that polls isSaturated.
	turns         *Pool
	epoch         time.Time
	ungatedSlices *rate.Limiter
	machine       *loadMeter
}

func newCPUGate(isSaturated func() bool) cpuGate {
	ungatedRate := rate.Every(timeSlice * ungatedShare / time.Duration(runtime.GOMAXPROCS(0)))
	return cpuGate{
		isSaturated: isSaturated, turns: NewPool(PoolOptions{Capacity: 1}), epoch: time.Now(),
		ungatedSlices: rate.NewLimiter(ungatedRate, ungatedSliceCount), machine: &loadMeter{readIdleTime: readIdleTime},
	}
}

// HasRunnableGoroutines reports whether a goroutine waits for a processor.
func HasRunnableGoroutines() bool {
	samples := [...]metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples[:])
	return samples[0].Value.Uint64() > 0
}

// Yield makes work of priority Low wait while other work needs the CPU. Long
// computations call it about every millisecond; within a timeSlice it only reads the clock.
func Yield(ctx context.Context) {
	owner := getClass(ctx)
	if owner.priority == High || owner.account == nil {
		return
	}
	gate := &owner.account.cpu
	if gate.isSaturated != nil && int64(time.Since(gate.epoch)) >= owner.account.timeSliceEnd.Load() {
		if IsPaced(ctx) {
			gate.machine.pauseUnderLoad(ctx)
		}
		gate.waitForIdleCPU(ctx)
		owner.account.startTimeSlice()
	}
}

func (a *account) startTimeSlice() { a.timeSliceEnd.Store(int64(time.Since(a.cpu.epoch) + timeSlice)) }

func (g *cpuGate) waitForIdleCPU(ctx context.Context) {
	if g.ungatedSlices.Allow() {
		return
	}
	turn, _ := g.turns.Acquire(ctx, 1) // The caller's next step reports a canceled ctx.
	defer turn.Release()
	for pollCount := 0; turn != nil && pollCount < maxCPUPollCount && g.isSaturated(); pollCount++ {
		endWait := trace.StartWait(ctx, trace.PhaseQueue)
		time.Sleep(cpuPollInterval)
		endWait()
	}
}
