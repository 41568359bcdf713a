package maintenance

import (
	"context"
	"fmt"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

const writeMarkerPollInterval = 2 * time.Second

// awaitLargeObjectWrites returns when no Git LFS object of a deleted repository of names can reach the store any more.
func (m *Maintainer) awaitLargeObjectWrites(ctx context.Context, names []reponame.Name, observer Observer) error {
	delays, err := mapConcurrently(ctx, m.options.CollectionConcurrency, names, m.getLargeObjectDelay)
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
			if delay, err = m.getLargeObjectDelay(ctx, names[index]); err != nil {
				return err
			}
		}
	}
	return nil
}

// getLargeObjectDelay returns for how long a Git LFS object of a deleted repository of name can still reach the store.
func (m *Maintainer) getLargeObjectDelay(ctx context.Context, name reponame.Name) (delay time.Duration, _ error) {
	var repo syncedRepository
	for info, err := range objstore.ListAll(ctx, m.options.Store, objstore.ListQuery{Prefix: keys.GetDerivedKey(name, keys.LFSWrite, "")}) {
		if err == nil && repo.state == nil {
			repo, err = m.syncRepository(ctx, name)
		}
		if err != nil {
			return 0, err
		}
		slot, isMarker := keys.ParseLFSWriteKey(info.Key)
		markerDelay := info.ModifiedAt.Add(repository.MaxLargeObjectDelay).Sub(m.readTime())
		if !isMarker || slot >= repo.state.DeletedSlot || markerDelay <= delay {
			continue
		}
		if isKept, err := repo.isRepositoryKept(ctx, slot); err != nil {
			return 0, err
		} else if !isKept {
			delay = markerDelay
		}
	}
	return min(delay, repository.MaxLargeObjectDelay), nil
}

// isRepositoryKept reports whether the repository of slot exists under some name, or can be restored under this one.
func (r syncedRepository) isRepositoryKept(ctx context.Context, slot uint64) (bool, error) {
	incarnations, err := r.LoadIncarnations(ctx, r.state)
	if err != nil {
		return false, err
	}
	incarnation, isFound := incarnations.FindBySlot(slot)
	if !isFound {
		return false, nil
	}
	if _, isRestorable := r.state.GetPin(incarnation.DeletedSequence); isRestorable {
		return true, nil
	}
	successor, err := r.LocateRepository(ctx, r.state, incarnation.CreatedSlot)
	return successor.Repository != nil, err
}
