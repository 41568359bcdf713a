package blockcache

import "context"

// GetContext returns the context of the reads.
func (a *Access) GetContext() context.Context { return a.ctx }

// GetTemporaryDirectory returns the directory for what is too large for memory.
func (r *Reader) GetTemporaryDirectory() string { return r.cache.directory }
