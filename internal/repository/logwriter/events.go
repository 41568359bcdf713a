package logwriter

import (
	"context"
	"sync"
	"time"
)

// eventQueue passes functions to the one goroutine that runs them. Posting never blocks.
type eventQueue struct {
	// signal has a value if something has changed since the last runPending.
	signal chan struct{}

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

// waitUntil returns at deadline, unless that is zero, or after an event, or when changed is closed.
func (q *eventQueue) waitUntil(ctx context.Context, deadline time.Time, changed <-chan struct{}) {
	var timeout <-chan time.Time
	if !deadline.IsZero() {
		timeout = time.After(time.Until(deadline))
	}
	select {
	case <-q.signal:
	case <-changed:
	case <-timeout:
	case <-ctx.Done():
	}
}
