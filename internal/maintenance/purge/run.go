package purge

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/collection"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// purgeRun executes a planned purge.
type purgeRun struct {
	*Purger
	initial  lineage.SyncedRepository
	request  Request
	record   inventory.Record
	observer job.Observer
	result   Result
}

func (p *purgeRun) removeObjects(ctx context.Context) error {
	if !p.request.KeepsOtherObjects {
		return p.pruneThenSearch(ctx, purgePolicy)
	}
	// A collection that retires the condemned packs first rescues every retained value, also a purged one.
	policy := job.Policy{Exhaustive: true, UsesDefaultRetention: true, PurgedIDs: p.request.ObjectIDs}
	_, err := job.RetrySuperseded(func() (struct{}, error) { return struct{}{}, p.pruneThenSearch(ctx, policy) })
	return err
}

func (p *purgeRun) pruneThenSearch(ctx context.Context, policy job.Policy) error {
	abortedCount, err := p.collector.CollectFromState(ctx, p.initial, policy, p.observer)
	if p.result.AbortedUploadCount += abortedCount; err != nil && !collection.MayUploadRemain(err) { // searchRelatives reports that.
		return err
	}
	if err := p.awaitLargeObjectWrites(ctx, p.record.Names, p.observer); err != nil {
		return err
	}
	return p.searchRelatives(ctx)
}

// removeDelayedUploads prunes nothing, so what is discarded during the wait stays restorable.
func (p *purgeRun) removeDelayedUploads(ctx context.Context) error {
	if err := AwaitDelayedUploads(ctx, p.initial.Name, p.observer); err != nil {
		return err
	}
	err := p.searchRelatives(ctx)
	p.result.IsFinal = err == nil && len(p.result.Holders) == 0
	return err
}

// searchRelatives deletes the unprotected copies of the objects, and sets the holders of the others.
func (p *purgeRun) searchRelatives(ctx context.Context) (err error) {
	abortedCount, uploadErr := p.collector.AbortMultipartUploads(ctx, purgePolicy, slices.Sorted(slices.Values(p.record.Names))...)
	if p.result.AbortedUploadCount += abortedCount; uploadErr != nil && !collection.MayUploadRemain(uploadErr) {
		return uploadErr
	}
	if p.result.Holders, err = p.searchThenCollect(ctx); err == nil && len(p.result.Holders) > 0 {
		// The collection may have released the pins that the search found.
		p.result.Holders, err = p.searchThenCollect(ctx)
	}
	if err == nil {
		err = p.checkSameRepository(ctx, p.initial)
	}
	isPruned := func(holder Holder) bool {
		return holder.Repository == p.initial.Name && (!holder.IsDeleted || !p.request.KeepsOtherObjects)
	}
	switch {
	case err != nil:
		return err
	case slices.ContainsFunc(p.result.Holders, isPruned):
		return fmt.Errorf("the purge was %w, so unreachable objects remain; run it again", job.ErrSuperseded)
	case uploadErr != nil && len(p.result.Holders) == 0:
		return fmt.Errorf("the purge is incomplete, since a multipart upload may hold the objects: %w", uploadErr)
	}
	return nil
}

// searchThenCollect returns the holders of the purged objects. It collects afterwards,
// so every pack that had lost its protection before the search is deleted when it returns.
func (p *purgeRun) searchThenCollect(ctx context.Context) ([]Holder, error) {
	name, record := p.initial.Name, p.record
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
		if err := p.request.checkUnreachable(name, ids); err != nil {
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
func (p *purgeRun) deleteCopies(ctx context.Context, member lineage.SyncedRepository, links repository.Links, goneIDs inventory.ObjectIDs) (job.Usage, error) {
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
