package transfer

import (
	"context"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
)

const (
	// minTimeoutDuration is just below the time after which a store's client gives up an attempt.
	minTimeoutDuration = 4 * time.Second
	// maxRequeuedSize excludes multipart uploads, which repeat only the part that has failed.
	maxRequeuedSize = 16 << 20
	// timeoutDivisor lowers the limit from 256 to 1 within four timeouts, so an outage is reported less than a minute later.
	timeoutDivisor = 4
)

// uploadLimit adapts the number of concurrent uploads to the link. A client cannot see the progress of bytes in a socket's
// buffer, and so times out an upload that gets less than 64 KiB/s. With too many on a slow link, all of them do, in every attempt.
type uploadLimit struct {
	maxCount float64
	permits  *admission.Pool

	mutex sync.Mutex
	count float64
}

// LimitUploads returns a Store with at most maxCount uploads in flight, and fewer after timeouts. store must retry.
func LimitUploads(store objstore.Store, maxCount int) objstore.Store {
	limit := &uploadLimit{maxCount: float64(maxCount), count: float64(maxCount), permits: admission.NewPool(admission.PoolOptions{Capacity: int64(maxCount)})}
	return objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if request.Kind != objstore.KindPut && request.Kind != objstore.KindCreate {
			return send(ctx)
		}
		for {
			if isRequeued, err := limit.tryUpload(ctx, request, send); !isRequeued {
				return objstore.Response{}, err
			}
		}
	})
}

// tryUpload ends the retries at a timeout, unless the limit was already 1. The upload must then wait for a new permit.
func (l *uploadLimit) tryUpload(ctx context.Context, request objstore.Request, send objstore.Sender) (isRequeued bool, _ error) {
	permit, err := l.permits.Acquire(ctx, 1)
	if err != nil {
		return false, err
	}
	defer permit.Release()
	initialCount, startedAt := l.updateCount(func(count float64) float64 { return count }), time.Now()
	canRequeue := initialCount >= 2 && request.Size <= maxRequeuedSize
	_, err = send(objstore.WithRetryCondition(ctx, func(error) bool { // The parts of a multipart upload call it concurrently.
		if time.Since(startedAt) < minTimeoutDuration {
			return true
		}
		l.updateCount(func(count float64) float64 { return min(count, initialCount/timeoutDivisor) })
		if canRequeue {
			isRequeued = true
		}
		return !canRequeue
	}))
	if err == nil {
		l.updateCount(func(count float64) float64 { return count + 1/count })
	}
	return isRequeued && ctx.Err() == nil, err
}

func (l *uploadLimit) updateCount(update func(count float64) float64) float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.count = min(max(update(l.count), 1), l.maxCount)
	l.permits.SetCapacity(int64(l.count))
	return l.count
}
