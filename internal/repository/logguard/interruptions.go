package logguard

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/objstore"
)

// Interruptions counts the failed attempts of the store requests of all logs of a process. The
// store may have restarted at each, however briefly. See journal/bugs/lost-slot-then-retried-write.md.
type Interruptions struct {
	// count omits the first failure of each request, unless the profile may lose slots. A large store fails single attempts all the time, so
	// every push would read its pack back, and every sync its last slot. An outage, as during a restore, also fails the retry.
	count atomic.Uint64
	// failureCount omits none.
	failureCount atomic.Uint64
	// listedCount is failureCount at the last successful listing of a log, or nil before the first.
	listedCount atomic.Pointer[uint64]
}

// expectedDamageKey marks the context of a read whose server errors are no interruptions.
type expectedDamageKey struct{}

// WrapBucket returns a store whose failed attempts count. A store that throttles is running, so such a read only calls onThrottledRead.
func (i *Interruptions) WrapBucket(bucket objstore.Store, onThrottledRead func()) objstore.Store {
	return objstore.Intercept(bucket, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		var hasFailed atomic.Bool
		return send(objstore.WithFailureHook(ctx, func(err error) {
			isExpected := ctx.Value(expectedDamageKey{}) != nil && bucket.GetProfile().MayReportCorruption(err)
			if errors.Is(err, objstore.ErrTransient) && !errors.Is(err, objstore.ErrThrottled) && !isExpected {
				i.failureCount.Add(1)
				if hasFailed.Swap(true) || mayLoseSlots(bucket.GetProfile()) {
					i.count.Add(1)
				}
			}
			if errors.Is(err, objstore.ErrThrottled) && (request.Kind == objstore.KindGet || request.Kind == objstore.KindList) {
				onThrottledRead()
			}
		}))
	})
}

func (i *Interruptions) recordListing() { i.listedCount.Store(new(i.failureCount.Load())) }
