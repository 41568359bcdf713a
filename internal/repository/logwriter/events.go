package logwriter

import (
	"cmp"
	"context"
	"sync"
	"time"
)

// idleTimeDivisor gives the shortest wait, as a share of the time in which only deadlines have passed. While every
// request is stalled, the wakeups then grow with the logarithm of the stall. See journal/bugs/committer-polls-during-stall.md.
const idleTimeDivisor = 256

// eventQueue passes functions to the one goroutine that runs them. Posting never blocks.
type eventQueue struct {
	// signal has a value if something has changed since the last runPending.
	signal chan struct{}
	// idleSince is the start of the first wait after the last signal or change, if that wait reached its deadline.
	idleSince time.Time

	mutex   sync.Mutex
	pending []func()
}

func newEventQueue() *eventQueue { return &eventQueue{signal: make(chan struct{}, 1)} }

func (q *eventQueue) post(event func()) {
	q.mutex.Lock()
	q.pending = append(q.pending, event)
	q.mutex.Unlock()
	q.endWait()
}

// endWait makes the current or the next waitUntil return.
func (q *eventQueue) endWait() {
	select {
	case q.signal <- struct{}{}:
	default:
	}
}

func (q *eventQueue) runPending() {
	select {
	case <-q.signal:
		q.idleSince = time.Time{}
	default:
	}
	q.mutex.Lock()
	events := q.pending
	q.pending = nil
	q.mutex.Unlock()
	for _, event := range events {
		event()
	}
}

// waitUntil returns after an event, when changed is closed, or at deadline unless that is zero. idleTimeDivisor may extend deadline.
func (q *eventQueue) waitUntil(ctx context.Context, deadline time.Time, changed <-chan struct{}) {
	idleSince := cmp.Or(q.idleSince, time.Now())
	q.idleSince = time.Time{}
	var timeout <-chan time.Time
	if !deadline.IsZero() {
		timeout = time.After(max(time.Until(deadline), time.Since(idleSince)/idleTimeDivisor))
	}
	select {
	case <-q.signal:
	case <-changed:
	case <-timeout:
		q.idleSince = idleSince
	case <-ctx.Done():
	}
}
