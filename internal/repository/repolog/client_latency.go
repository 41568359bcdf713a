package repolog

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commitpolicy"
)

// GetLatency returns the mean duration of this process's small requests to the store.
func (c *Client) GetLatency() commitpolicy.Latency { return c.runtime.GetLatency() }

// IsSlow is that of logruntime.SpeedMonitor.
func (c *Client) IsSlow() bool { return c.runtime.Speed.IsSlow() }

// CheckSlowness is that of logruntime.Runtime.
func (c *Client) CheckSlowness() (isSlow bool) { return c.runtime.CheckSlowness() }

// newProbeKeyReader returns a logruntime.Runtime.ReadProbeKey.
func newProbeKeyReader(store objstore.Store) func(context.Context) bool {
	return func(ctx context.Context) bool {
		_, err := store.Get(ctx, objstore.PingKey, objstore.Range{})
		return err == nil || errors.Is(err, objstore.ErrNotFound)
	}
}
