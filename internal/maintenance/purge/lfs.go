package purge

import (
	"context"
	"fmt"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

const writeMarkerPollInterval = 2 * time.Second

// awaitLargeObjectWrites returns when no Git LFS object of a deleted repository of names can reach the store any more.
func (p *Purger) awaitLargeObjectWrites(ctx context.Context, names []reponame.Name, observer job.Observer) error {
	delays, err := job.MapConcurrently(ctx, p.CollectionConcurrency, names, p.getLargeObjectDelay)
	if err != nil {
		return err
	}
	// A later renewal sees the deletion, so this bounds the wait even if the store's timestamps are in the future.
	deadline := time.Now().Add(repository.MaxLargeObjectDelay)
	for index, delay := range delays {
		if delay > 0 && observer.OnProgress != nil {
			observer.OnProgress(names[index], fmt.Sprintf("waiting up to %s for a Git LFS upload that may still reach the store", delay.Round(time.Second)))
		}
		for delay > 0 && time.Now().Before(deadline) {
			if !ctxtime.Sleep(ctx, writeMarkerPollInterval) {
				return context.Cause(ctx)
			}
			if delay, err = p.getLargeObjectDelay(ctx, names[index]); err != nil {
				return err
			}
		}
	}
	return nil
}

// getLargeObjectDelay returns for how long a Git LFS object of a deleted repository of name can still reach the store.
func (p *Purger) getLargeObjectDelay(ctx context.Context, name reponame.Name) (delay time.Duration, _ error) {
	var repo lineage.SyncedRepository
	for info, err := range objstore.ListAll(ctx, p.Store, objstore.ListQuery{Prefix: keys.GetDerivedKey(name, keys.LFSWrite, "")}) {
		if err == nil && repo.State == nil {
			repo, err = lineage.SyncRepository(ctx, p.Environment, name)
		}
		if err != nil {
			return 0, err
		}
		slot, isMarker := keys.ParseLFSWriteKey(info.Key)
		markerDelay := info.ModifiedAt.Add(repository.MaxLargeObjectDelay).Sub(p.Clock.ReadTime())
		if !isMarker || slot >= repo.State.DeletedSlot || markerDelay <= delay {
			continue
		}
		if isKept, err := repo.IsRepositoryKept(ctx, slot); err != nil {
			return 0, err
		} else if !isKept {
			delay = markerDelay
		}
	}
	return min(delay, repository.MaxLargeObjectDelay), nil
}
