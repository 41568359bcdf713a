package objstore_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
)

const priorityTestRoundTrip = 50 * time.Millisecond

// newRateLimitedStore throttles the requests past maxCount in each priorityTestRoundTrip.
func newRateLimitedStore(maxCount int) objstore.Store {
	return objstore.NewLimiter().Wrap(newStoreWithQuota(maxCount))
}

func newStoreWithQuota(maxCount int) objstore.Store {
	var mutex sync.Mutex
	tokens, refilledAt := float64(maxCount), time.Now()
	return objstore.Intercept(nil, func(context.Context, objstore.Request, objstore.Sender) (_ objstore.Response, err error) {
		defer time.Sleep(priorityTestRoundTrip)
		mutex.Lock()
		defer mutex.Unlock()
		tokens = min(tokens+float64(maxCount)*float64(time.Since(refilledAt))/float64(priorityTestRoundTrip), float64(maxCount))
		refilledAt = time.Now()
		if tokens < 1 {
			return objstore.Response{}, objstore.ErrThrottled
		}
		tokens--
		return objstore.Response{}, nil
	})
}

func measureGet(ctx context.Context, store objstore.Store) (time.Duration, error) {
	start := time.Now()
	_, err := store.Get(ctx, "uploads/acme/app/key", objstore.Range{Length: 1})
	return time.Since(start), err
}

func TestQueuedReadsDelayNeitherPushesNorOtherNamespaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, budget := newRateLimitedStore(1e6), admission.NewBudget(admission.BudgetOptions{})
		noisy := budget.NewContext(t.Context(), "noisy/app", admission.Low)
		var reads sync.WaitGroup
		defer reads.Wait()
		for range 5000 {
			reads.Go(func() { _, _ = measureGet(noisy, store) })
		}
		synctest.Wait()
		promotion := admission.NewPromotion()
		time.AfterFunc(time.Millisecond, func() { promotion.AddWaiter(t.Context()) })
		for _, ctx := range []context.Context{promotion.Attach(noisy), t.Context(), budget.NewContext(t.Context(), "quiet/app", admission.Low)} {
			duration, _ := measureGet(ctx, store)
			assert.LessOrEqual(t, duration, priorityTestRoundTrip+time.Millisecond)
		}
		duration, _ := measureGet(noisy, store)
		assert.Greater(t, duration, 20*priorityTestRoundTrip)
	})
}

func TestLowPriorityBacksOffFirstUnderThrottling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quota, roundTripCount = 20, 400
		store := newRateLimitedStore(quota)
		low, stop := context.WithCancel(admission.WithPriority(t.Context(), admission.Low))
		var readers sync.WaitGroup
		var answeredCount, throttledCount atomic.Int64
		for range 10 * quota {
			readers.Go(func() {
				for low.Err() == nil {
					if _, err := measureGet(low, store); err == nil {
						answeredCount.Add(1)
					} else if low.Err() == nil {
						throttledCount.Add(1)
					}
				}
			})
		}
		for range roundTripCount {
			duration, _ := measureGet(t.Context(), store)
			assert.Equal(t, priorityTestRoundTrip, duration)
		}
		stop()
		readers.Wait()
		assert.Greater(t, answeredCount.Load(), int64(quota*roundTripCount*6/10))
		assert.Less(t, throttledCount.Load(), answeredCount.Load()/10, "without a window, 9 of 10 requests are throttled")
	})
}
