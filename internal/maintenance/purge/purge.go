// Package purge removes objects from a repository at once, and proves that no relative stores them.
package purge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/collection"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logreader"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Purger runs the purges of one process. It is safe for concurrent use.
type Purger struct {
	*job.Environment
	collector *collection.Collector
}

// NewPurger returns a Purger that deletes through collector.
func NewPurger(collector *collection.Collector) *Purger {
	return &Purger{collector.Environment, collector}
}

// CacheWaitMessage is the progress of a purge that has sent its last store request.
const CacheWaitMessage = "waiting until no instance serves the objects from its cache"

var purgePolicy = job.Policy{Exhaustive: true}

// ErrReachable reports an object that a purge cannot remove.
var ErrReachable = errors.New("a ref still reaches the object")

// ErrRepositoryChanged reports a creation, restore or deletion during a purge, which does not apply to its result.
var ErrRepositoryChanged = errors.New("a repository of that name was created, restored or deleted")

// Result is the outcome of a purge that ran to its end.
type Result struct {
	AbortedUploadCount int
	// Holders and UnverifiedRelatives are empty if the purged objects are gone from the bucket.
	Holders []Holder
	// UnverifiedRelatives may hold objects that format version 1 pruned without recording their IDs, or those of a lost pack.
	UnverifiedRelatives []reponame.Name
}

// Purge is PurgeStore, and returns only once no instance serves the objects from its cache.
func (p *Purger) Purge(ctx context.Context, name reponame.Name, statedIDs []object.ID, observer job.Observer) (Result, error) {
	result, err := p.PurgeStore(ctx, name, statedIDs, observer)
	if err != nil || len(result.Holders) > 0 {
		return result, err
	}
	return result, AwaitCachedStates(ctx, name, observer)
}

// PurgeStore removes the objects that no ref of the repository reaches, and then searches its
// forks, sources and former names for them. It changes no ref, and prunes no other repository.
// A record in the bucket makes a repeated call search for the same objects, until they are gone.
// It also searches for statedIDs, which take the place of the objects that format version 1 has pruned.
func (p *Purger) PurgeStore(ctx context.Context, name reponame.Name, statedIDs []object.ID, observer job.Observer) (result Result, err error) {
	initial, err := lineage.SyncRepository(ctx, p.Environment, name)
	if err != nil {
		return result, err
	}
	histories, err := p.loadVersion1Histories(ctx, name)
	if err != nil {
		return result, err
	}
	record, recordKeys, err := p.preparePurge(ctx, name, statedIDs, slices.Sorted(maps.Keys(histories)))
	if err != nil {
		return result, err
	}
	if result.AbortedUploadCount, err = p.collector.CollectFromState(ctx, initial, purgePolicy, observer); err != nil && !collection.MayUploadRemain(err) {
		return result, err
	}
	uploadErr := err // It fails the purge only after the other steps.
	if err := p.awaitLargeObjectWrites(ctx, record.Names, observer); err != nil {
		return result, err
	}
	relativeCount, err := p.collector.AbortMultipartUploads(ctx, purgePolicy, slices.Sorted(slices.Values(record.Names))...)
	if result.AbortedUploadCount += relativeCount; err != nil && !collection.MayUploadRemain(err) {
		return result, err
	}
	uploadErr = cmp.Or(uploadErr, err)
	if result.Holders, err = p.searchThenCollect(ctx, name, record); err == nil && len(result.Holders) > 0 {
		// The collection may have released the pins that the search found.
		result.Holders, err = p.searchThenCollect(ctx, name, record)
	}
	if err == nil {
		err = p.checkSameRepository(ctx, initial)
	}
	switch {
	case err != nil:
		return result, err
	case slices.ContainsFunc(result.Holders, func(holder Holder) bool { return holder.Repository == name }):
		return result, fmt.Errorf("the purge was %w, so unreachable objects remain; run it again", job.ErrSuperseded)
	case len(statedIDs) == 0:
		result.UnverifiedRelatives, err = p.listUnverifiedRelatives(ctx, name, histories)
	}
	if err != nil || len(result.Holders) > 0 {
		return result, err
	}
	if uploadErr != nil {
		return result, fmt.Errorf("the purge is incomplete, since a multipart upload may hold the objects: %w", uploadErr)
	}
	return result, p.Store.Delete(ctx, recordKeys...)
}

// checkSameRepository returns ErrRepositoryChanged if the name has gained a repository or a deletion since initial.
func (p *Purger) checkSameRepository(ctx context.Context, initial lineage.SyncedRepository) error {
	current, err := lineage.SyncRepository(ctx, p.Environment, initial.Name)
	if err != nil {
		return err
	}
	isLaterDeletion := func(pin repostate.Pin) bool { return pin.Holder == "" && pin.Slot > initial.State.Slot }
	if current.State.CreatedSlot != initial.State.CreatedSlot || slices.ContainsFunc(current.State.Pins, isLaterDeletion) {
		return fmt.Errorf("%w after slot %d, so the purge is incomplete; see: packlog log %s --from-slot %d",
			ErrRepositoryChanged, initial.State.Slot, initial.Name, initial.State.Slot+1)
	}
	return nil
}

// AwaitCachedStates returns when no instance starts a request on a state from before the call.
func AwaitCachedStates(ctx context.Context, name reponame.Name, observer job.Observer) error {
	if observer.OnProgress != nil {
		observer.OnProgress(name, CacheWaitMessage)
	}
	ctxtime.Sleep(ctx, logreader.MaxBoundedAge)
	return context.Cause(ctx)
}

// preparePurge returns what this purge and the unfinished earlier ones must remove, and the keys that record it.
func (p *Purger) preparePurge(ctx context.Context, name reponame.Name, statedIDs []object.ID, network []reponame.Name) (record inventory.Record, recordKeys []string, _ error) {
	record, err := job.RetrySuperseded(func() (inventory.Record, error) { return p.planPurge(ctx, name, statedIDs) })
	if err != nil {
		return record, nil, err
	}
	for _, id := range statedIDs {
		if !inventory.ObjectIDs(record.ObjectIDs).Contains(id) {
			return record, nil, fmt.Errorf("%w %s; rewrite or delete that ref of %s first", ErrReachable, id, name)
		}
	}
	record.Names = slices.Compact(slices.Sorted(slices.Values(append(record.Names, network...))))
	if len(record.Names) > 1 {
		if err := inventory.StorePurgeRecord(ctx, p.Environment, name, record); err != nil {
			return record, nil, err
		}
	}
	return inventory.AddUnfinishedPurges(ctx, p.Environment, name, record)
}

// searchThenCollect returns the holders of the purged objects. It collects afterwards,
// so every pack that had lost its protection before the search is deleted when it returns.
func (p *Purger) searchThenCollect(ctx context.Context, name reponame.Name, record inventory.Record) ([]Holder, error) {
	var network []lineage.SyncedRepository
	var ids inventory.ObjectIDs
	holders, err := job.RetrySuperseded(func() (_ []Holder, err error) {
		if network, err = lineage.LoadForkNetwork(ctx, p.Environment, record.Names); err != nil {
			return nil, err
		}
		purged, err := lineage.LocateLastRepository(ctx, p.Environment, name)
		if err != nil {
			return nil, err
		}
		if ids, err = inventory.ExcludeReachable(ctx, purged, record.ObjectIDs); err != nil {
			return nil, err
		}
		return p.findHolders(ctx, network, ids)
	})
	if err != nil {
		return nil, err
	}
	if len(holders) > 0 {
		ids = nil
	}
	links, err := p.collector.PrepareCollections(ctx)
	if err != nil {
		return nil, err
	}
	_, err = job.MapConcurrently(ctx, p.CollectionConcurrency, network, func(ctx context.Context, member lineage.SyncedRepository) (job.Usage, error) {
		return p.deleteCopies(ctx, member, links, ids)
	})
	return holders, err
}

// deleteCopies deletes every key of member that holds git objects and is not a protected pack, and then goneIDs from its
// records. A merge in flight relies on the deleted uploads to lead a sweep to its output, so a marker takes their place.
func (p *Purger) deleteCopies(ctx context.Context, member lineage.SyncedRepository, links repository.Links, goneIDs inventory.ObjectIDs) (job.Usage, error) {
	if err := p.PutPurgeMarker(ctx, member.Name); err != nil {
		return job.Usage{}, err
	}
	deleted, err := p.collector.CollectOnlyGarbage(ctx, member.Repository, links, 0, job.Observer{})
	// The other keys of a repository that was never pruned or deleted hold only objects that are also live there.
	if err != nil || member.State.Exists() && member.State.ValidationFloor == 0 {
		return deleted, err
	}
	return deleted, errors.Join(
		p.collector.DeleteDerivedKeys(ctx, keys.GetPrefix(keys.DerivedRoot, member.Name), purgePolicy),
		p.Store.Delete(ctx, keys.ListHintKeys(member.Name)...),
		inventory.EraseFromRecords(ctx, p.Environment, member, goneIDs))
}
