package odb

import (
	"context"

	"github.com/veltrane/packlog/internal/git/pack"
)

// NewRequestSpool is pack.NewRequestSpool in the spool directory of c.
func (c *Cache) NewRequestSpool(ctx context.Context) *pack.Spool {
	return pack.NewRequestSpool(ctx, c.options.SpoolDirectory)
}
