// Package pause detects that the process was suspended, as by SIGSTOP or a frozen cgroup.
package pause

import (
	"context"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const (
	heartbeatInterval = 250 * time.Millisecond
	// MaxStartError is how long the reported start of a pause may precede it.
	MaxStartError = heartbeatInterval
	// minPauseDuration is above the scheduling delays of a loaded process.
	minPauseDuration = 3 * time.Second
	// backlogDuration is how long after a pause the process may still read requests that arrived during it.
	backlogDuration = 2 * time.Second
)

// Detector is safe for concurrent use.
type Detector struct {
	mutex                            sync.Mutex
	heartbeatAt, pausedAt, resumedAt time.Time
}

// StartDetector returns a Detector that runs until stop is called, also after the end of ctx.
func StartDetector(ctx context.Context) (_ *Detector, stop context.CancelFunc) {
	started := &Detector{heartbeatAt: time.Now()}
	heartbeatCtx, stop := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		for ctxtime.Sleep(heartbeatCtx, heartbeatInterval) {
			started.GetRecentInterval()
		}
	}()
	return started, stop
}

// GetRecentInterval returns a pause that ended within backlogDuration, or zero times.
// It counts as a heartbeat, because the caller may resume before the goroutine of the Detector.
func (d *Detector) GetRecentInterval() (pausedAt, resumedAt time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if gap := now.Sub(d.heartbeatAt); gap >= minPauseDuration || gap > backlogDuration && !d.pausedAt.IsZero() {
		if d.resumedAt = now; d.pausedAt.IsZero() { // Otherwise the backlog of the previous pause may remain.
			d.pausedAt = d.heartbeatAt
		}
	} else if now.Sub(d.resumedAt) > backlogDuration {
		d.pausedAt = time.Time{}
	}
	d.heartbeatAt = now
	return d.pausedAt, d.resumedAt
}
