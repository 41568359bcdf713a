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

// awaitLFSObjectWrites returns when no Git LFS object of a deleted repository of names, or with a fenced key, can reach the store any more.
func (p *Purger) awaitLFSObjectWrites(ctx context.Context, names []reponame.Name, observer job.Observer) error {
	return p.awaitWriteMarkers(ctx, names, observer, repository.MaxLFSObjectDelay, getLFSObjectDelay)
}

// awaitExpiringWriteMarkers precedes a collection, which would delete those markers. A forward step of the store's clock may
// have aged them, so their writers get the time to renew or delete them. See journal/bugs/clock-step-ends-purge-wait.md.
func (p *Purger) awaitExpiringWriteMarkers(ctx context.Context, names []reponame.Name, observer job.Observer) error {
	return p.awaitWriteMarkers(ctx, names, observer, repository.MaxLFSObjectSendDelay, getRenewalDelay)
}

// writeMarker is a keys.LFSWrite marker from before a deletion, a rename or the Git LFS floor of repo.
type writeMarker struct {
	repo lineage.SyncedRepository
	slot uint64
	// remainingTime is negative once the marker has expired.
	remainingTime time.Duration
}

// markerDelayFunc returns how long to wait for marker.
type markerDelayFunc func(ctx context.Context, marker writeMarker) (time.Duration, error)

// getLFSObjectDelay returns for how long a Git LFS object of marker can still reach the store, unless its repository is kept and its key is not fenced.
func getLFSObjectDelay(ctx context.Context, marker writeMarker) (time.Duration, error) {
	if marker.remainingTime <= 0 {
		return 0, nil
	}
	if marker.slot >= marker.repo.State.LFSFloor {
		if isKept, err := marker.repo.IsRepositoryKept(ctx, marker.slot); isKept || err != nil {
			return 0, err
		}
	}
	return min(marker.remainingTime, repository.MaxLFSObjectDelay), nil
}

// getRenewalDelay returns for how long the writer of a marker that is about to expire may send objects without renewing it.
// It is 0 for a repository that exists, whose floor a purge raises only later. A restorable one may be the one that is purged.
func getRenewalDelay(ctx context.Context, marker writeMarker) (time.Duration, error) {
	if marker.remainingTime >= repository.MaxLFSObjectSendDelay {
		return 0, nil
	}
	// Waiting is safe, so a failed lookup does not fail the purge.
	if isLive, err := marker.repo.IsRepositoryLive(ctx, marker.slot); isLive && err == nil {
		return 0, nil
	}
	return repository.MaxLFSObjectSendDelay, nil
}

// awaitWriteMarkers returns when no marker of names has a positive delay, or after timeout.
func (p *Purger) awaitWriteMarkers(ctx context.Context, names []reponame.Name, observer job.Observer, timeout time.Duration, getDelay markerDelayFunc) error {
	delays, err := job.MapConcurrently(ctx, p.CollectionConcurrency, names, func(ctx context.Context, name reponame.Name) (time.Duration, error) {
		return p.getMaxMarkerDelay(ctx, name, getDelay)
	})
	if err != nil {
		return err
	}
	// A later renewal sees the deletion, so this bounds the wait even if the store's timestamps are in the future.
	deadline := time.Now().Add(timeout)
	for index, delay := range delays {
		if delay > 0 && observer.OnProgress != nil {
			observer.OnProgress(names[index], fmt.Sprintf("waiting up to %s for a Git LFS upload that may still reach the store", delay.Round(time.Second)))
		}
		for delay > 0 && time.Now().Before(deadline) {
			if !ctxtime.Sleep(ctx, writeMarkerPollInterval) {
				return context.Cause(ctx)
			}
			if delay, err = p.getMaxMarkerDelay(ctx, names[index], getDelay); err != nil {
				return err
			}
		}
	}
	return nil
}

// getMaxMarkerDelay returns the largest result of getDelay for the markers of name.
func (p *Purger) getMaxMarkerDelay(ctx context.Context, name reponame.Name, getDelay markerDelayFunc) (delay time.Duration, _ error) {
	var repo lineage.SyncedRepository
	for info, err := range objstore.ListAll(ctx, p.Store, objstore.ListQuery{Prefix: keys.GetDerivedKey(name, keys.LFSWrite, "")}) {
		if err == nil && repo.State == nil {
			repo, err = lineage.SyncRepository(ctx, p.Environment, name)
		}
		if err != nil {
			return 0, err
		}
		if slot, isMarker := keys.ParseLFSWriteKey(info.Key); isMarker && slot < max(repo.State.DeletedSlot, repo.State.LFSFloor) {
			markerDelay, err := getDelay(ctx, writeMarker{repo, slot, info.ModifiedAt.Add(repository.MaxLFSObjectDelay).Sub(p.Clock.ReadTime())})
			if err != nil {
				return 0, err
			}
			delay = max(delay, markerDelay)
		}
	}
	return delay, nil
}
