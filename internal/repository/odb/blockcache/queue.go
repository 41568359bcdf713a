package blockcache

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/process/admission"
)

const (
	// maxBulkLoadsInFlight and maxSmallLoadsInFlight limit the loads that are not urgent,
	// and so the process's connections to the store: see journal/cold-reads.md.
	maxBulkLoadsInFlight  = 32
	maxSmallLoadsInFlight = 96
	// A bulk load that takes slowLoadTime shows a congested link. Until it ends,
	// bulk loads that no reader waits for run one at a time: see journal/congested-store.md.
	minBulkLoadBlocks = 8
	slowLoadTime      = 2 * time.Second
)

// loadQueue delays the loads that are not urgent.
type loadQueue struct {
	smallSlots, bulkSlots, congestedSlot, yieldingSlots chan struct{}
	link                                                Link
	slowLoadCount                                       atomic.Int64
}

func newLoadQueue() *loadQueue {
	return &loadQueue{
		smallSlots: make(chan struct{}, maxSmallLoadsInFlight), bulkSlots: make(chan struct{}, maxBulkLoadsInFlight),
		congestedSlot: make(chan struct{}, 1), yieldingSlots: make(chan struct{}, maxYieldingLoadsInFlight),
	}
}

func (l *load) isBulk() bool { return l.end-l.first >= minBulkLoadBlocks }

// isPacedFor reports whether the work of ctx must take turns for l.
func (l *load) isPacedFor(ctx context.Context) bool { return l.isBulk() && admission.IsPaced(ctx) }

// assignPacedSlot makes claimed take turns with the other loads of a paced Reader, whose slot is
// readerSlot, or with those of all work that yields to pushes on a congested link.
func (q *loadQueue) assignPacedSlot(ctx context.Context, claimed *load, readerSlot chan struct{}) {
	if claimed.isPacedFor(ctx) {
		claimed.pacedSlot = readerSlot
	} else if claimed.isBulk() && q.link.IsCongested() && admission.YieldsToPushes(ctx) {
		claimed.pacedSlot = q.yieldingSlots
		claimed.congestedLink.Store(&q.link)
	}
}

// addWaiter starts l at the priority of ctx's work, and at once unless that work would take turns for it too.
func (l *load) addWaiter(ctx context.Context) {
	if !l.isPacedFor(ctx) {
		l.markUrgentAfterYielding(ctx)
	}
	l.promotion.AddWaiter(ctx)
}

// markUrgentAfterYielding repeats its check, because the loads in loadQueue.yieldingSlots may be stalled reads of another repository.
func (l *load) markUrgentAfterYielding(waiter context.Context) {
	if link := l.congestedLink.Load(); link == nil || !link.IsCongested() || !admission.YieldsToPushes(waiter) {
		l.markUrgent()
		return
	}
	time.AfterFunc(yieldCheckInterval, func() {
		select {
		case <-l.done:
		default:
			l.markUrgentAfterYielding(waiter)
		}
	})
}

// isThrottled reports whether claimed must wait for a paced slot, or for the single one of a congested link.
func (q *loadQueue) isThrottled(claimed *load) bool {
	return claimed.pacedSlot != nil || claimed.isBulk() && q.slowLoadCount.Load() > 0
}

// runLoad calls run once claimed has a slot or becomes urgent.
func (q *loadQueue) runLoad(claimed *load, run func() error) error {
	slots := q.smallSlots
	switch {
	case claimed.pacedSlot != nil:
		slots = claimed.pacedSlot
	case q.isThrottled(claimed):
		slots = q.congestedSlot
	case claimed.isBulk():
		slots = q.bulkSlots
	}
	var hasSlot bool
	if len(claimed.urgent) == 0 { // Otherwise select would choose at random whether it takes a slot.
		select {
		case slots <- struct{}{}:
			hasSlot = true
		case <-claimed.urgent:
		}
	}
	isReaderSlot := slots == claimed.pacedSlot && slots != q.yieldingSlots
	var slowLoadTimer *time.Timer
	stopReadTimer := func() {}
	if claimed.isBulk() {
		stopReadTimer = q.link.startReadTimer()
		slowLoadTimer = time.AfterFunc(slowLoadTime, func() { q.slowLoadCount.Add(1) })
	}
	// A load of a throttled repository leaves early. The store's limiter bounds those, and their duration shows no congestion.
	claimed.leaveQueue = sync.OnceFunc(func() {
		stopReadTimer()
		if slowLoadTimer != nil && !slowLoadTimer.Stop() {
			q.slowLoadCount.Add(-1)
		}
		if hasSlot && !isReaderSlot {
			<-slots
		}
	})
	if hasSlot && isReaderSlot {
		defer func() { <-slots }()
	}
	defer claimed.leaveQueue()
	return run()
}
