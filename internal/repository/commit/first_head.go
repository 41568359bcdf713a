package commit

import (
	"context"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// promptRoundTrips covers the delay of Precondition.WatchWait and a cold read.
	promptRoundTrips = 4
	// maxUploadRoundTrips is how long after the start of the first upload the head beside it is late.
	maxUploadRoundTrips = 16
	// While a request waits and its syncs fail, they are repeated after minSyncRetryInterval, or 1/syncRetryDivisor of the wait.
	minSyncRetryInterval = time.Second
	syncRetryDivisor     = 256
)

// firstHead finds the first head that a log reads after the arrival of a request. Every later slot follows the
// arrival. Waiting for it would cost a push a round trip, so until then slot is the newest known one, which
// can only reject more.
type firstHead struct {
	log *repolog.Log
	ctx context.Context //nolint:containedctx // It is the lifetime of the request, which outlasts each call.
	// startedAt is the start of the watch, and initialFreshAt the Head.FreshAt then.
	startedAt, initialFreshAt time.Time
	// knownSlot is a slot that the log knew at the arrival, and roundTrip the estimate then.
	knownSlot uint64
	roundTrip time.Duration
	// arrival bounds the arrival on the store's clock, as estimated before any stall.
	arrival storeInterval
	// arrivalTimestamp is the latest arrival on the clock that stamps slots.
	arrivalTimestamp repostate.Timestamp

	mutex   sync.Mutex
	slot    uint64
	isFinal bool
	// readAt is when slot last rose. uploadDeadline is zero before the first upload.
	readAt, uploadDeadline time.Time
}

func watchFirstHead(ctx context.Context, log *repolog.Log, precondition Precondition, isArriving bool) *firstHead {
	initial, changed := log.Reader.WatchPosition()
	now := time.Now()
	h := &firstHead{
		log: log, ctx: ctx, startedAt: now, initialFreshAt: initial.FreshAt, roundTrip: log.Runtime.ToDuration(1),
		arrival: estimateArrival(log.StoreClock, precondition), slot: initial.Head, readAt: now,
		arrivalTimestamp: repostate.NewTimestamp(log.Runtime.ReadWallClock().Add(-now.Sub(precondition.getLatestArrival()))),
	}
	if isArriving && precondition.PausedAt.IsZero() {
		h.knownSlot = initial.Head
	}
	go func() {
		for isFinal := false; !isFinal; _, isFinal = h.refresh() {
			select {
			case <-changed:
				_, changed = log.Reader.WatchPosition()
			case <-ctx.Done():
				return
			}
		}
	}()
	return h
}

// refresh advances slot to the head that the log knows.
func (h *firstHead) refresh() (slot uint64, isFinal bool) {
	head, _ := h.log.Reader.WatchPosition()
	return h.advance(head.Head, head.FreshAt.After(h.initialFreshAt) && !head.FreshAt.Before(h.startedAt))
}

// advance takes a head of the log. isFresh means that it was read after the start of the watch.
func (h *firstHead) advance(head uint64, isFresh bool) (slot uint64, isFinal bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.isFinal {
		if h.isFinal = isFresh; head > h.slot {
			h.slot, h.readAt = head, time.Now()
		}
	}
	return h.slot, h.isFinal
}

// isPrompt reports whether slot was read so soon after arrivedAt that no stall lies between them.
func (h *firstHead) isPrompt(arrivedAt time.Time, maxDelay time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.readAt.Sub(arrivedAt) < min(promptRoundTrips*h.roundTrip, maxDelay)
}

func (h *firstHead) getReadTime() time.Time {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.readAt
}

// followsUpload reports whether slot was read over maxUploadRoundTrips after the start of the first upload.
func (h *firstHead) followsUpload() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return !h.uploadDeadline.IsZero() && h.readAt.After(h.uploadDeadline)
}

// limitSlot makes slot final, and at most maxSlot.
func (h *firstHead) limitSlot(maxSlot uint64) {
	h.refresh()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.slot, h.isFinal = min(h.slot, maxSlot), true
}

func (h *firstHead) recordUpload() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.uploadDeadline.IsZero() {
		h.uploadDeadline = time.Now().Add(maxUploadRoundTrips * h.log.Runtime.ToDuration(1))
	}
}

// scheduleSync reads the head after roundTripCount round trips, unless h is nil or final, or stop is called before.
func (h *firstHead) scheduleSync(roundTripCount int) (stop func()) {
	if h == nil {
		return func() {}
	}
	timer := time.AfterFunc(min(time.Duration(roundTripCount)*h.log.Runtime.ToDuration(1), maxWriteDelay/2), h.readHead)
	return func() { timer.Stop() }
}

func (h *firstHead) readHead() {
	for _, isFinal := h.refresh(); !isFinal && h.ctx.Err() == nil; _, isFinal = h.refresh() {
		if state, err := h.log.ReadState(h.ctx, repolog.Fresh); err == nil {
			h.advance(state.Slot, true)
		} else {
			ctxtime.Sleep(h.ctx, max(minSyncRetryInterval, time.Since(h.startedAt)/syncRetryDivisor))
		}
	}
}
