package objstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	// SilenceTimeout is how long CheckReachability waits for an answer from the store.
	SilenceTimeout = 500 * time.Millisecond
	// pingInterval separates the requests of a Monitor. Three fit in SilenceTimeout, so one slow answer fails no check.
	pingInterval = 150 * time.Millisecond
	// slowPeriod is how long every check sends a request after the answer to one took longer than SilenceTimeout.
	slowPeriod = 10 * time.Second
	// PingKey never exists.
	PingKey = probeDirectory + "ping"
)

// Monitor tells whether a store is reachable. Any answer to any request proves
// that, so a busy instance needs no request of its own. The zero value is ready
// for Wrap. See journal/balancer-retries.md.
type Monitor struct {
	store  Store
	writes writeMonitor

	mutex        sync.Mutex
	pendingCount int
	// hasFailed is set if a request has ended without an answer since answeredAt.
	hasFailed            bool
	answeredAt, pingedAt time.Time
	// slowUntil ends the slowPeriod.
	slowUntil time.Time
	// nextAnswer, unless nil, is closed by the next answer.
	nextAnswer chan struct{}
}

// Wrap returns a Store whose requests m observes. store must not retry. Wrap must precede every other call.
func (m *Monitor) Wrap(store Store) Store {
	m.store = Intercept(store, func(ctx context.Context, request Request, send Sender) (Response, error) {
		m.recordRequest()
		response, err := send(ctx)
		m.recordResult(err)
		if request.Kind == KindPut || request.Kind == KindCreate {
			m.writes.recordResult(err)
		}
		return response, err
	})
	return m.store
}

// CheckReachability returns nil at once if the store's last answer is at most maxAge
// old and no request lacks one. Otherwise it waits for the next answer, and asks for one.
// It fails at once while writes fail.
func (m *Monitor) CheckReachability(ctx context.Context, maxAge time.Duration) error {
	if err := m.writes.checkWrites(m.store); err != nil {
		return err
	}
	if m.isSlow() {
		// Only overlapping requests are answered within SilenceTimeout of each other. Without them, a client's request would fail the check.
		m.startPing()
	}
	nextAnswer, isNeeded := m.subscribeToAnswer(maxAge)
	if !isNeeded {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, SilenceTimeout)
	defer cancel()
	for {
		m.startPing()
		select {
		case <-nextAnswer:
			return nil
		case <-ctx.Done():
			return fmt.Errorf("%w: no answer within %s", ErrUnavailable, SilenceTimeout)
		case <-time.After(pingInterval):
		}
	}
}

func (m *Monitor) isSlow() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return time.Now().Before(m.slowUntil)
}

func (m *Monitor) subscribeToAnswer(maxAge time.Duration) (nextAnswer <-chan struct{}, isNeeded bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.pendingCount > 0 || m.hasFailed {
		maxAge = min(maxAge, pingInterval)
	}
	if time.Since(m.answeredAt) < maxAge {
		return nil, false
	}
	if m.nextAnswer == nil {
		m.nextAnswer = make(chan struct{})
	}
	return m.nextAnswer, true
}

// startPing sends a request, unless it has within pingInterval. Concurrent checks share it.
func (m *Monitor) startPing() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.pingedAt) < pingInterval {
		return
	}
	m.pingedAt = time.Now()
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), 2*SilenceTimeout)
		defer cancel()
		sentAt := time.Now()
		if _, err := m.store.Get(ctx, PingKey, Range{}); isConclusive(err) && time.Since(sentAt) > SilenceTimeout {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			m.slowUntil = time.Now().Add(slowPeriod)
		}
	}()
}

func (m *Monitor) recordRequest() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.pendingCount++
}

func (m *Monitor) recordResult(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.pendingCount--
	m.hasFailed = !isConclusive(err) && !errors.Is(err, ErrThrottled)
	if m.hasFailed {
		return
	}
	m.answeredAt = time.Now()
	if m.nextAnswer != nil {
		close(m.nextAnswer)
		m.nextAnswer = nil
	}
}
