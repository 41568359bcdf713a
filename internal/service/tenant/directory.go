package tenant

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// IndexSource distributes the Index. It is the revocation list, which every instance that serves requests keeps recent anyway.
type IndexSource interface {
	// GetCachedIndex sends no request. Its result may be of any age.
	GetCachedIndex() Index
	// PrefetchIndex starts the read that LoadRecentIndex may need.
	PrefetchIndex()
	// LoadRecentIndex usually returns the cached Index.
	LoadRecentIndex(context.Context) (Index, error)
	// ReadIndex returns the newest Index.
	ReadIndex(context.Context) (Index, error)
	// UpdateIndex is an IndexUpdater. The change applies in this process when it returns.
	UpdateIndex(ctx context.Context, update func(Index) (Index, error)) error
}

// Directory holds the settings of all namespaces. It reads each version of a shard once, when a namespace in it is used. It is safe for concurrent use.
type Directory struct {
	store  objstore.Store
	source IndexSource
	clock  *objstore.Clock
	logger *slog.Logger
	shards [shardCount]atomic.Pointer[cachedShard]
	reads  singleflight.Group
}

type cachedShard struct {
	version ShardVersion
	content SettingsByNamespace
}

// NewDirectory sends no request.
func NewDirectory(store objstore.Store, source IndexSource, clock *objstore.Clock, logger *slog.Logger) *Directory {
	return &Directory{store: store, source: source, clock: clock, logger: logger}
}

// GetCachedSettings sends no request. Its result is as old as the last read of the Index, and isCached is false if the shard has changed since it was read.
func (d *Directory) GetCachedSettings(namespace string) (_ Settings, isCached bool) {
	return d.findSettings(d.source.GetCachedIndex(), namespace)
}

func (d *Directory) findSettings(index Index, namespace string) (_ Settings, isCached bool) {
	shard := getShard(namespace)
	version, exists := index[shard]
	if cached := d.shards[shard].Load(); exists && cached != nil && cached.version == version {
		return cached.content[namespace], true
	}
	return Settings{}, !exists
}

// LoadSettings returns settings that are as recent as the revocation list.
func (d *Directory) LoadSettings(ctx context.Context, namespace string) (Settings, error) {
	index, err := d.source.LoadRecentIndex(ctx)
	if err != nil {
		return Settings{}, err
	}
	return d.loadFromIndex(ctx, index, namespace)
}

// ReadSettings returns settings that include every change that was confirmed before the call.
func (d *Directory) ReadSettings(ctx context.Context, namespace string) (Settings, error) {
	index, err := d.source.ReadIndex(ctx)
	if err != nil {
		return Settings{}, err
	}
	return d.loadFromIndex(ctx, index, namespace)
}

func (d *Directory) loadFromIndex(ctx context.Context, index Index, namespace string) (Settings, error) {
	if settings, isCached := d.findSettings(index, namespace); isCached {
		return settings, nil
	}
	defer trace.StartWait(ctx, trace.PhaseSync)()
	shard := getShard(namespace)
	read := d.reads.DoChan(index[shard].getKey(shard), func() (any, error) {
		content, err := readShard(context.Background(), d.store, shard, index[shard]) // The store's retry period bounds it.
		if err == nil {
			d.shards[shard].Store(&cachedShard{index[shard], content})
		}
		return content, err
	})
	select {
	case result := <-read:
		return result.Val.(SettingsByNamespace)[namespace], result.Err
	case <-ctx.Done():
		return Settings{}, ctx.Err()
	}
}

// UpdateSettings stores the settings of namespace as modify leaves them, and returns them. It may call modify several times.
func (d *Directory) UpdateSettings(ctx context.Context, namespace string, modify func(*Settings) error) (updated Settings, _ error) {
	hasReplacedLostShard, err := updateShards(ctx, d.store, d.source.UpdateIndex, []uint8{getShard(namespace)}, func(_ uint8, content SettingsByNamespace) (bool, error) {
		previous := content[namespace]
		updated = previous
		err := modify(&updated)
		if updated.UpdatedAt = previous.UpdatedAt; err != nil || updated == previous {
			return false, err
		}
		if updated.UpdatedAt = d.clock.ReadTime().UTC().Truncate(time.Millisecond); !updated.UpdatedAt.After(previous.UpdatedAt) {
			updated.UpdatedAt = previous.UpdatedAt.Add(time.Millisecond)
		}
		content[namespace] = updated
		return true, nil
	})
	if hasReplacedLostShard {
		d.logger.Warn("a lost shard of settings was replaced, so its other namespaces have the defaults", "prefix", keys.GetSettingsPrefix(getShard(namespace)))
	}
	return updated, err
}
