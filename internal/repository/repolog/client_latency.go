package repolog

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commitpolicy"
)

// A slow process without traffic sends one read in each speedProbeInterval, and cancels it after speedProbeTimeout.
const (
	speedProbeInterval = 500 * time.Millisecond
	speedProbeTimeout  = 5 * time.Second
)

// GetLatency returns the mean duration of this process's small requests to the store.
func (c *Client) GetLatency() commitpolicy.Latency { return c.runtime.GetLatency() }

// IsSlow is that of logruntime.SpeedMonitor.
func (c *Client) IsSlow() bool { return c.runtime.Speed.IsSlow() }

// CheckSlowness is IsSlow for a health check. A balancer sends a slow process no traffic, so this starts the reads that show its recovery.
func (c *Client) CheckSlowness() (isSlow bool) {
	if !c.IsSlow() {
		return false
	}
	probedAt := c.speedProbedAt.Load()
	if (probedAt == nil || time.Since(*probedAt) >= speedProbeInterval) && c.speedProbedAt.CompareAndSwap(probedAt, new(time.Now())) {
		c.runtime.StartTask(func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, speedProbeTimeout)
			defer cancel()
			_, _ = c.bucket.Get(ctx, objstore.PingKey, objstore.Range{}) // Only its duration matters.
		})
	}
	return true
}
