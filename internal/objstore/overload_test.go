package objstore_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
)

// quotaFleet is a set of instances that share one bucket's quota of fleetReadRate reads a second.
type quotaFleet struct {
	limiters     []*objstore.Limiter
	stores       []objstore.Store
	attemptCount atomic.Int64
}

const fleetReadRate, fleetSize = 1000, 20

func newQuotaFleet() *quotaFleet {
	fleet := &quotaFleet{}
	bucket := objstore.Intercept(newStoreWithQuota(fleetReadRate/int(time.Second/priorityTestRoundTrip)), func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
		time.Sleep(time.Duration(fleet.attemptCount.Add(1)*7919%10_000) * time.Microsecond) // Equal latencies would fix the order of the attempts.
		return send(ctx)
	})
	for range fleetSize {
		limiter := objstore.NewLimiter()
		fleet.limiters, fleet.stores = append(fleet.limiters, limiter), append(fleet.stores, new(objstore.Retrier).Wrap(limiter.Wrap(bucket)))
	}
	return fleet
}

func TestThreeTimesTheBucketQuotaKeepsGoodputAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readsPerPush, peakRate, loadSeconds = 10, fleetReadRate / 10, 10
		fleet, random := newQuotaFleet(), rand.New(rand.NewPCG(1, 1))
		var pushes sync.WaitGroup
		var completedCount atomic.Int64
		startPushes := func(rate, seconds int, maxLatency time.Duration) {
			for range rate * seconds {
				index, repository, start := random.IntN(fleetSize), fmt.Sprint("acme/", random.IntN(1000)), time.Now()
				pushes.Go(func() {
					assert.NoError(t, fleet.limiters[index].AwaitCapacity(t.Context(), repository))
					for range readsPerPush {
						_, err := fleet.stores[index].Get(t.Context(), "log/"+repository+"/1", objstore.Range{})
						assert.NoError(t, err)
					}
					completedCount.Add(1)
					assert.Less(t, time.Since(start), maxLatency)
				})
				time.Sleep(time.Second / time.Duration(rate))
			}
		}
		startPushes(3*peakRate, loadSeconds, time.Minute)
		assert.Greater(t, completedCount.Load(), int64(peakRate*loadSeconds*8/10))
		pushes.Wait()
		assert.Less(t, fleet.attemptCount.Load(), completedCount.Load()*readsPerPush*7/4)
		time.Sleep(time.Second)
		startPushes(peakRate/2, 4, time.Minute)
		startPushes(peakRate/2, 2, readsPerPush*priorityTestRoundTrip*5/4)
		pushes.Wait()
	})
}

func TestSweepsYieldToFetchesOnOtherInstances(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newQuotaFleet()
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		contexts := []context.Context{admission.WithPriority(ctx, admission.Low), objstore.WithSweepPriority(ctx)}
		var readers sync.WaitGroup
		var answeredCounts [2]atomic.Int64
		for index := range 16 * fleetSize {
			readers.Go(func() {
				for ctx.Err() == nil {
					if _, err := measureGet(contexts[index%2], fleet.stores[index%fleetSize]); err == nil {
						answeredCounts[index%2].Add(1)
					}
				}
			})
		}
		readers.Wait()
		assert.Greater(t, answeredCounts[0].Load(), 10*answeredCounts[1].Load())
		assert.Greater(t, answeredCounts[1].Load(), int64(200), "sweeps do not starve")
	})
}

// newPeriodicallyThrottledStore throttles one in period attempts, whatever their rate.
func newPeriodicallyThrottledStore(limiter *objstore.Limiter, period int64, attemptCount *atomic.Int64) objstore.Store {
	return limiter.Wrap(objstore.Intercept(nil, func(context.Context, objstore.Request, objstore.Sender) (objstore.Response, error) {
		time.Sleep(priorityTestRoundTrip)
		if attemptCount.Add(1)%period == 0 {
			return objstore.Response{}, objstore.ErrThrottled
		}
		return objstore.Response{}, nil
	}))
}

func TestEachClassIsDelayedOnlyAboveItsThrottledShare(t *testing.T) {
	for name, test := range map[string]struct {
		withClass                      func(context.Context) context.Context
		toleratedPeriod, limitedPeriod int64
	}{
		"high":  {func(ctx context.Context) context.Context { return ctx }, 4, 2},
		"low":   {admission.Demote, 25, 5},
		"sweep": {objstore.WithSweepPriority, 100, 25},
	} {
		for _, period := range []int64{test.toleratedPeriod, test.limitedPeriod} {
			synctest.Test(t, func(t *testing.T) {
				limiter := objstore.NewLimiter()
				store := newPeriodicallyThrottledStore(limiter, period, new(atomic.Int64))
				var reads sync.WaitGroup
				var isDelayed atomic.Bool
				for range 1000 {
					reads.Go(func() {
						start := time.Now()
						assert.NoError(t, limiter.AwaitCapacity(t.Context(), "acme/app"))
						_, _ = measureGet(test.withClass(t.Context()), store)
						isDelayed.CompareAndSwap(false, time.Since(start) > priorityTestRoundTrip)
					})
					time.Sleep(7 * time.Millisecond)
				}
				reads.Wait()
				assert.Equal(t, period == test.limitedPeriod, isDelayed.Load(), "class %s, period %d", name, period)
			})
		}
	}
}

func TestThrottlingThatIgnoresTheLoadStopsDelayingAdmissions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, start := objstore.NewLimiter(), time.Now()
		store := newPeriodicallyThrottledStore(limiter, 2, new(atomic.Int64))
		var requests sync.WaitGroup
		defer requests.Wait()
		for ; time.Since(start) < 45*time.Second; time.Sleep(20 * time.Millisecond) {
			requests.Go(func() {
				arrival := time.Now()
				assert.NoError(t, limiter.AwaitCapacity(t.Context(), fmt.Sprint("acme/", arrival.UnixNano())))
				assert.Less(t, time.Since(arrival), 30*time.Second)
				if arrival.Sub(start) > 35*time.Second {
					assert.Zero(t, time.Since(arrival))
				}
				for range 10 {
					_, _ = measureGet(t.Context(), store)
				}
			})
		}
	})
}

func TestThrottlingOfEveryAttemptIsAnOutageWithBoundedLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 1000
		var attemptCount atomic.Int64
		store, start := new(objstore.Retrier).Wrap(newPeriodicallyThrottledStore(objstore.NewLimiter(), 1, &attemptCount)), time.Now()
		var calls sync.WaitGroup
		for range callCount {
			calls.Go(func() {
				_, err := measureGet(t.Context(), store)
				assert.ErrorIs(t, err, objstore.ErrUnavailable)
			})
		}
		calls.Wait()
		assert.Less(t, time.Since(start), 21*time.Second)
		assert.Less(t, attemptCount.Load(), int64(callCount+200))
	})
}
