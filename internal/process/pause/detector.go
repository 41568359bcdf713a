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
	// MaxStartError is how long the result of GetRecentStart may precede the pause.
	MaxStartError = heartbeatInterval
	// minPauseDuration is above the scheduling delays of a loaded process.
	minPauseDuration = 3 * time.Second
	// backlogDuration is how long after a pause the process may still read requests that arrived during it.
	backlogDuration = 2 * time.Second
)

type detector struct {
	mutex                            sync.Mutex
	heartbeatAt, pausedAt, resumedAt time.Time
}

type (
	detectorKey struct{}
	startKey    struct{}
)

// StartDetector returns a context for GetRecentStart. The detector runs until stop is called, also after the end of ctx.
func StartDetector(ctx context.Context) (_ context.Context, stop context.CancelFunc) {
	started := &detector{heartbeatAt: time.Now()}
	heartbeatCtx, stop := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		for ctxtime.Sleep(heartbeatCtx, heartbeatInterval) {
			started.recordHeartbeat()
		}
	}()
	return context.WithValue(ctx, detectorKey{}, started), stop
}

// GetRecentStart returns the start of a pause that ended within backlogDuration. It returns the zero time if there is none, or ctx has no detector.
func GetRecentStart(ctx context.Context) time.Time {
	if pausedAt, found := ctx.Value(startKey{}).(time.Time); found {
		return pausedAt
	}
	pausedAt, _ := GetRecentInterval(ctx)
	return pausedAt
}

// WithStart returns a context for which GetRecentStart always returns pausedAt.
func WithStart(ctx context.Context, pausedAt time.Time) context.Context {
	return context.WithValue(ctx, startKey{}, pausedAt)
}

// GetRecentInterval is GetRecentStart with the end of the pause. It ignores WithStart.
func GetRecentInterval(ctx context.Context) (pausedAt, resumedAt time.Time) {
	if started, found := ctx.Value(detectorKey{}).(*detector); found {
		return started.recordHeartbeat() // The caller may resume before the detector's goroutine.
	}
	return time.Time{}, time.Time{}
}

// recordHeartbeat returns the result of GetRecentInterval.
func (d *detector) recordHeartbeat() (pausedAt, resumedAt time.Time) {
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
