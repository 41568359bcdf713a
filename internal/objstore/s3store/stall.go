package s3store

import (
	"errors"
	"io"
	"sync"
	"time"
)

const (
	// defaultStallTimeout ends an attempt that transfers no byte for this long. There is
	// no minimum rate: on a congested link, a retry only repeats the bytes already
	// transferred. See journal/congested-store.md.
	defaultStallTimeout = 5 * time.Second
	// A request that still makes progress after minCongestedLatency shows congestion,
	// which extends every timeout for congestionLifetime, by at most maxCongestionDelay.
	minCongestedLatency = time.Second
	congestionLifetime  = 15 * time.Second
	maxCongestionDelay  = 40 * time.Second
	// maxUnsentBytes bounds what the socket's buffer may hold when a body has been
	// written. minDrainBytesPerSecond is the rate assumed for it, since its progress is invisible.
	maxUnsentBytes         = 4 << 20
	minDrainBytesPerSecond = 64 << 10
)

var errStalled = errors.New("request timed out")

// congestionEstimator remembers the slowest recent request that made progress.
// Timeouts do not count, so an unreachable store is detected as fast as ever.
type congestionEstimator struct {
	mutex      sync.Mutex
	latency    time.Duration
	observedAt time.Time
}

func (e *congestionEstimator) recordLatency(latency time.Duration) {
	if latency < minCongestedLatency {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if latency > e.latency/2 || time.Since(e.observedAt) > congestionLifetime {
		e.latency, e.observedAt = latency, time.Now()
	}
}

// getDelay returns the time to add to a timeout. A request on a new connection
// passes the link's queue several times.
func (e *congestionEstimator) getDelay() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if time.Since(e.observedAt) > congestionLifetime {
		return 0
	}
	return min(4*e.latency, maxCongestionDelay)
}

// watchdog cancels one attempt when it stalls.
type watchdog struct {
	congestion *congestionEstimator
	cancel     func(cause error)
	sentAt     time.Time

	mutex sync.Mutex
	// timer is nil after stop.
	timer    *time.Timer
	deadline time.Time
}

func startWatchdog(congestion *congestionEstimator, timeout time.Duration, cancel func(cause error)) *watchdog {
	now := time.Now()
	w := &watchdog{congestion: congestion, cancel: cancel, sentAt: now, deadline: now.Add(timeout)}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.timer = time.AfterFunc(min(timeout, minCongestedLatency), w.checkDeadline)
	return w
}

// checkDeadline polls, because both the deadline and the congestion delay change.
func (w *watchdog) checkDeadline() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if remaining := time.Until(w.deadline) + w.congestion.getDelay(); remaining <= 0 {
		w.cancel(errStalled)
	} else if w.timer != nil {
		w.timer.Reset(min(remaining, minCongestedLatency))
	}
}

// recordProgress gives the attempt another timeout.
func (w *watchdog) recordProgress(timeout time.Duration) {
	now := time.Now()
	w.congestion.recordLatency(now.Sub(w.sentAt))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.deadline = now.Add(timeout)
}

func (w *watchdog) stop() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.timer.Stop()
	w.timer = nil
}

// progressReader reports every byte of its source to a watchdog.
type progressReader struct {
	io.ReadCloser
	watchdog *watchdog
	timeout  time.Duration
}

func (r progressReader) Read(buffer []byte) (int, error) {
	length, err := r.ReadCloser.Read(buffer)
	if length > 0 {
		r.watchdog.recordProgress(r.timeout)
	}
	return length, err
}

func getDrainTime(bodySize int64) time.Duration {
	return time.Duration(min(bodySize, maxUnsentBytes)/minDrainBytesPerSecond) * time.Second
}
