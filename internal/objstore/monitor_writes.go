package objstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	writePingInterval = 500 * time.Millisecond
	// maxFailedWritePingCount failed pings, without a successful write between them, fail every check.
	maxFailedWritePingCount = 4
	// writePingSize exceeds a packet, so that a path that drops large packets fails the ping.
	writePingSize = 16 << 10
)

// writeMonitor detects an instance that can read but not write. A failed write may concern only its key,
// so it starts pings, and only those count. The zero value is ready to use.
type writeMonitor struct {
	mutex sync.Mutex
	// hasFailed is set if a write has failed since answeredAt.
	hasFailed bool
	// wasPingDenied is set if the last failed ping got ErrDenied.
	wasPingDenied   bool
	failedPingCount int
	answeredAt      time.Time
	pingedAt        time.Time
	pingKey         string
}

func (m *writeMonitor) recordResult(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case err == nil || errors.Is(err, ErrThrottled):
		m.hasFailed, m.failedPingCount, m.answeredAt = false, 0, time.Now()
	case errors.Is(err, ErrExists) || errors.Is(err, ErrConflict) || errors.Is(err, context.Canceled): // A store that cannot write gives these too.
	default:
		m.hasFailed = true
	}
}

// checkWrites does not wait. store must pass the results of its writes to recordResult.
func (m *writeMonitor) checkWrites(store Store) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.hasFailed && time.Since(m.pingedAt) >= writePingInterval {
		if m.failedPingCount == 0 { // Later pings reuse the key, so the deletion also removes those that were stored without an answer.
			m.pingKey = NewProbeKeyPrefix() + "ping"
		}
		m.pingedAt = time.Now()
		go m.sendPing(store, m.pingKey, m.pingedAt)
	}
	switch {
	case m.failedPingCount < maxFailedWritePingCount:
		return nil
	case m.wasPingDenied:
		return fmt.Errorf("%w: the last %d writes failed", ErrDenied, m.failedPingCount)
	default:
		return fmt.Errorf("%w: the last %d writes failed", ErrUnavailable, m.failedPingCount)
	}
}

func (m *writeMonitor) sendPing(store Store, key string, sentAt time.Time) {
	ctx := context.Background() // The store's client has a timeout.
	err := store.Put(ctx, key, NewBody(make([]byte, writePingSize)))
	if err == nil {
		_ = store.Delete(ctx, key) // A later Probe deletes an abandoned key.
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.answeredAt.Before(sentAt) {
		m.failedPingCount, m.wasPingDenied = m.failedPingCount+1, errors.Is(err, ErrDenied)
	}
}
