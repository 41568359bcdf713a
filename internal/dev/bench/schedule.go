package bench

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/process/ctxtime"
)

// drawArrivals returns count sorted offsets within window: a Poisson process with that many arrivals.
func drawArrivals(random *rand.Rand, count int, window time.Duration) []time.Duration {
	offsets := make([]time.Duration, count)
	for i := range offsets {
		offsets[i] = time.Duration(random.Float64() * float64(window))
	}
	slices.Sort(offsets)
	return offsets
}

// getArrivalCount returns the arrivals in window at rate per second.
func getArrivalCount(rate float64, window time.Duration) int { return int(rate * window.Seconds()) }

// getArrivalWindow returns the time in which count operations arrive at rate per second.
func getArrivalWindow(count int, rate float64) time.Duration {
	return time.Duration(float64(count) / rate * float64(time.Second))
}

// runOpenLoop starts operation at each offset from start, whether or not earlier
// ones have ended, and waits for all. Latency must be counted from scheduledAt.
func runOpenLoop(ctx context.Context, start time.Time, offsets []time.Duration, operation func(index int, scheduledAt time.Time)) {
	var group sync.WaitGroup
	defer group.Wait()
	for index, offset := range offsets {
		scheduledAt := start.Add(offset)
		if !ctxtime.SleepUntil(ctx, scheduledAt) {
			return
		}
		group.Go(func() { operation(index, scheduledAt) })
	}
}

// runConcurrently calls work for each index below count, each in its own goroutine.
func runConcurrently(count int, work func(index int)) {
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { work(index) })
	}
	group.Wait()
}

// loadFunc sends one kind of traffic of a run, from results.startedAt on, and returns when it has ended.
type loadFunc func(results *recorder)

// runLoads runs loads concurrently.
func runLoads(results *recorder, loads ...loadFunc) {
	runConcurrently(len(loads), func(index int) { loads[index](results) })
}

// runWorkers calls work for each index below count on workerCount goroutines, and stops at the first error.
func runWorkers(ctx context.Context, workerCount, count int, work func(index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	for range min(workerCount, count) {
		group.Go(func() error {
			for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
				if err := ctx.Err(); err != nil {
					return err
				}
				if err := work(index); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
