package repolog

import "github.com/veltrane/packlog/internal/repository/commitpolicy"

// GetLatency returns the mean duration of this process's small requests to the store.
func (c *Client) GetLatency() commitpolicy.Latency { return c.runtime.GetLatency() }
