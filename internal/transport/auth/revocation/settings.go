package revocation

import (
	"context"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/service/tenant"
)

// The list also carries the index of the namespaces' settings, so that an instance learns of a change without a request of its own.

// getSettingsIndex returns the index of l and of its copies.
func (l List) getSettingsIndex() tenant.Index {
	index := l.SettingsIndex
	for _, copied := range l.copies {
		if len(copied.SettingsIndex) > 0 {
			index = index.MergeWith(copied.SettingsIndex)
		}
	}
	return index
}

func updateSettingsIndex(ctx context.Context, store objstore.Store, update func(tenant.Index) (tenant.Index, error)) error {
	return storeRevision(ctx, store, formatVersion, func(next *List) (err error) {
		next.SettingsIndex, err = update(next.SettingsIndex)
		return err
	})
}

// GetCachedIndex implements tenant.IndexSource.
func (c *Cache) GetCachedIndex() tenant.Index { return c.current.Load().list.getSettingsIndex() }

// PrefetchIndex implements tenant.IndexSource.
func (c *Cache) PrefetchIndex() { c.Prefetch() }

// LoadRecentIndex returns an index that has every change that was stored MaxAge before the call.
func (c *Cache) LoadRecentIndex(ctx context.Context) (tenant.Index, error) {
	list, err := c.LoadRecentList(ctx)
	return list.getSettingsIndex(), err
}

// ReadIndex implements tenant.IndexSource.
func (c *Cache) ReadIndex(ctx context.Context) (tenant.Index, error) {
	err := c.awaitLaterRefresh(ctx)
	return c.GetCachedIndex(), err
}

// UpdateIndex implements tenant.IndexSource.
func (c *Cache) UpdateIndex(ctx context.Context, update func(tenant.Index) (tenant.Index, error)) error {
	if err := c.writer.Acquire(ctx, 1); err != nil {
		return err
	}
	err := updateSettingsIndex(ctx, c.store, update)
	c.writer.Release(1)
	_ = c.awaitLaterRefresh(ctx) // If it fails, a change still applies within MaxAge.
	return err
}
