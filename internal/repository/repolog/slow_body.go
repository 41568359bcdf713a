package repolog

import (
	"context"
	"io"
	"math"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/process/pause"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// slowBodyDelay is the upper limit of Log.GetSlowBodyDelay, and the interval at which the read after that is retried.
const slowBodyDelay = time.Second

// GetSlowBodyDelay returns how long the body of a request may take before its preconditions are fixed without it.
// A repetition of the request and its rollback take at least six round trips.
func (l *Log) GetSlowBodyDelay() time.Duration { return min(slowBodyDelay, l.client.toDuration(1)) }

// arrival is when a request arrived, and the head that its Log knew then.
type arrival struct {
	time      time.Time
	knownHead uint64
	// minStoreTime is a lower bound of time on the store's clock.
	minStoreTime time.Time
	// pausedAt is zero, or the start of a pause of the process during which the request may have waited in its socket.
	pausedAt time.Time
}

// includePause returns the earliest possible arrival. Only the search for a rollback uses it, since a request must observe any other change before a.time.
func (a arrival) includePause() arrival {
	if a.pausedAt.IsZero() {
		return a
	}
	return arrival{time: a.pausedAt, minStoreTime: a.minStoreTime.Add(a.pausedAt.Sub(a.time))}
}

func (l *Log) newArrival() arrival {
	current, _ := l.watchPosition()
	now := time.Now()
	return arrival{time: now, knownHead: current.head, minStoreTime: l.client.options.StoreClock.GetMinStoreTime(now)}
}

// slotLimit is the last slot that a request may observe, and when it was read.
type slotLimit struct {
	slot   uint64
	readAt time.Time
}

// watchedBody is the body, if any, of a request that may write to the repository name.
type watchedBody struct {
	io.ReadCloser
	name    reponame.Name
	arrival arrival
	timer   *time.Timer
	limit   atomic.Pointer[slotLimit]
	// firstFresh is nil until the request has read a fresh state.
	firstFresh atomic.Pointer[slotLimit]
}

type watchedBodyKey struct{}

// LimitObservedSlot returns a context whose operations observe no later slot than the known head. The caller has just read a fresh state.
func (l *Log) LimitObservedSlot(ctx context.Context) context.Context {
	watched := &watchedBody{name: l.name, arrival: l.newArrival()}
	watched.limit.Store(&slotLimit{watched.arrival.knownHead, watched.arrival.time})
	return context.WithValue(ctx, watchedBodyKey{}, watched)
}

// WatchBody takes the body of a request that arrives now, and whose ctx ends with it. If the body is slow, the operations
// under the returned context observe no later slot than the head at that time. Otherwise
// a stalled request would apply after its client has repeated it and undone it.
func (l *Log) WatchBody(ctx context.Context, body io.ReadCloser) (context.Context, io.ReadCloser) {
	watched := &watchedBody{ReadCloser: body, name: l.name, arrival: l.newArrival()}
	watched.arrival.pausedAt = pause.GetRecentStart(ctx)
	noLimit := &slotLimit{slot: math.MaxUint64}
	watched.limit.Store(noLimit)
	watched.timer = time.AfterFunc(l.GetSlowBodyDelay(), func() {
		for isActive := ctx.Err() == nil; isActive; isActive = ctxtime.Sleep(ctx, slowBodyDelay) {
			if state, err := l.ReadState(ctx, Fresh); err == nil {
				watched.limit.CompareAndSwap(noLimit, &slotLimit{state.Slot, time.Now()})
				return
			}
		}
	})
	return context.WithValue(ctx, watchedBodyKey{}, watched), watched
}

func (b *watchedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if err != nil {
		b.timer.Stop()
	}
	return count, err
}

// WatchQueueWait treats a wait of the request of ctx like a slow body, until the caller calls stop. Otherwise the wait would count as a stall of the store.
func (l *Log) WatchQueueWait(ctx context.Context) (stop func()) {
	watched, found := ctx.Value(watchedBodyKey{}).(*watchedBody)
	if !found || watched.timer == nil {
		return func() {}
	}
	watched.timer.Reset(l.GetSlowBodyDelay())
	return func() { watched.timer.Stop() }
}

// GetMaxObservedSlot returns the head that was read during the slow body of the request of ctx, or else the largest slot number.
func (l *Log) GetMaxObservedSlot(ctx context.Context) uint64 {
	if watched, found := ctx.Value(watchedBodyKey{}).(*watchedBody); found && watched.name == l.name {
		return watched.limit.Load().slot
	}
	return math.MaxUint64
}

// recordFirstFreshSlot notes when the request of ctx read its first fresh state, so that its later work does not count as a stall.
func (r *Reader) recordFirstFreshSlot(ctx context.Context, slot uint64) {
	if watched, found := ctx.Value(watchedBodyKey{}).(*watchedBody); found && watched.name == r.name {
		watched.firstFresh.CompareAndSwap(nil, &slotLimit{slot, time.Now()})
	}
}

// applyRequestLimit takes the arrival of the request of ctx, and makes its slotLimit the final observed slot if the head has reached it.
func (o *Observation) applyRequestLimit(ctx context.Context) {
	watched, found := ctx.Value(watchedBodyKey{}).(*watchedBody)
	if !found {
		return
	}
	if watched.name != o.log.name { // The request may have followed a rename.
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.arrival.pausedAt = watched.arrival.pausedAt
		return
	}
	o.advanceSlot()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.arrival = watched.arrival
	if limit := watched.limit.Load(); limit.slot <= o.slot && !o.isLowered {
		o.slot, o.advancedAt, o.isFresh = limit.slot, limit.readAt, true
	}
	if first := watched.firstFresh.Load(); first != nil && o.slot <= first.slot && first.readAt.Before(o.advancedAt) {
		o.advancedAt = first.readAt
	}
}

// isFirstStep excludes the later steps of a rename, and batches of merges, which also decide other requests.
func isFirstStep(operation *repostate.Operation, state *repostate.State) bool {
	return operation.Push != nil && operation.Merges == nil || operation.Freeze != nil && operation.Freeze.Target != "" ||
		operation.AddLargeObjects != nil || operation.Configure != nil || operation.Create != nil ||
		operation.AddPin != nil && state.Status == repostate.Active // The pin of a rename follows its freeze.
}
