package revocation

import (
	"context"
	"encoding/json"
	"maps"
	"strings"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/service/tenant"
)

// The list also carries the index of the namespaces' settings, so that an instance learns of a change without a request of its own.

// settingsTargetPrefix precedes the index, in JSON, in a target that matches no credential. An earlier
// release that stores a revision drops unknown fields, but keeps every target whose entry does not expire.
const settingsTargetPrefix = "settings "

// addSettingsTarget replaces l.Entries with a copy that encodes l.SettingsIndex.
func (l *List) addSettingsTarget() error {
	if len(l.SettingsIndex) == 0 {
		return nil
	}
	encoded, err := json.Marshal(l.SettingsIndex)
	entries := entrySet{Target(settingsTargetPrefix + string(encoded)): {{}}}
	maps.Copy(entries, l.Entries)
	l.Entries = entries
	return err
}

// extractSettingsTargets is the inverse of addSettingsTarget. A list in which an earlier release has merged copies has several such targets.
func (l *List) extractSettingsTargets() error {
	for target := range l.Entries {
		if encoded, isIndex := strings.CutPrefix(string(target), settingsTargetPrefix); isIndex {
			var index tenant.Index
			if err := json.Unmarshal([]byte(encoded), &index); err != nil {
				return err
			}
			l.SettingsIndex = l.SettingsIndex.MergeWith(index)
			delete(l.Entries, target)
		}
	}
	return nil
}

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
	err := c.storeIndex(ctx, update)
	_ = c.awaitLaterRefresh(ctx) // If it fails, a change still applies within MaxAge.
	return err
}

func (c *Cache) storeIndex(ctx context.Context, update func(tenant.Index) (tenant.Index, error)) error {
	if err := c.settingsWriter.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.settingsWriter.Release(1)
	if err := c.writer.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.writer.Release(1)
	return updateSettingsIndex(ctx, c.store, update)
}
