package treecache

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// DropInheritedPack starts to remove from the inherited cache of the fork name the pack with
// unreadableKey, and those that are no longer stored. Its source deletes the upper layers long before the lowest.
func (r *Refresher) DropInheritedPack(name reponame.Name, unreadableKey string) {
	r.StartBackgroundJob(string(name)+"/inherited-cache", "updating the inherited tree cache failed", name, 0, func(ctx context.Context) (err error) {
		ctx = trace.WithCause(ctx, trace.CauseTreeCache)
		refresh := r.newRefresh(r.OpenRepository(name), unreadableKey)
		if refresh.state, err = refresh.repo.Log.ReadState(ctx, repolog.Fresh); err != nil {
			return err
		}
		return job.IgnoreSuperseded(refresh.dropLostInheritedPacks(ctx))
	})
}

func (r *cacheRefresh) dropLostInheritedPacks(ctx context.Context) error {
	lostKeys, err := job.MapConcurrently(ctx, r.CollectionConcurrency, r.state.HeadHistory.InheritedCache, func(ctx context.Context, pack *repostate.Pack) (string, error) {
		if pack.Key == r.unreadableKey {
			return pack.Key, nil
		} else if isStored, err := r.isPackStored(ctx, pack); isStored || err != nil {
			return "", err
		}
		return pack.Key, nil
	})
	if lostKeys = slices.DeleteFunc(lostKeys, func(key string) bool { return key == "" }); err != nil || len(lostKeys) == 0 {
		return err
	}
	return r.submit(ctx, repostate.Operation{ValidatedAt: r.state.Slot, ReplaceLayers: &repostate.ReplaceLayers{LostInheritedKeys: lostKeys}})
}

// isPackStored reads the last byte of pack.
func (r *cacheRefresh) isPackStored(ctx context.Context, pack *repostate.Pack) (bool, error) {
	last, err := r.Store.Get(ctx, pack.Key, objstore.Range{Offset: pack.Size - 1, Length: 1})
	if errors.Is(err, objstore.ErrNotFound) {
		return false, nil
	}
	return len(last) > 0, err
}
