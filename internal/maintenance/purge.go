package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// CacheWaitMessage is the progress of a purge that has sent its last store request.
const CacheWaitMessage = "waiting until no instance serves the objects from its cache"

var purgePolicy = Policy{Exhaustive: true}

// ErrReachable reports an object that a purge cannot remove.
var ErrReachable = errors.New("a ref still reaches the object")

// ErrRepositoryChanged reports a creation, restore or deletion during a purge, which does not apply to its result.
var ErrRepositoryChanged = errors.New("a repository of that name was created, restored or deleted")

// PurgeResult is the outcome of a purge that ran to its end.
type PurgeResult struct {
	AbortedUploadCount int
	// Holders and UnverifiedRelatives are empty if the purged objects are gone from the bucket.
	Holders []Holder
	// UnverifiedRelatives may hold objects that format version 1 pruned without recording their IDs, or those of a lost pack.
	UnverifiedRelatives []reponame.Name
}

// Purge is PurgeStore, and returns only once no instance serves the objects from its cache.
func (m *Maintainer) Purge(ctx context.Context, name reponame.Name, statedIDs []object.ID, observer Observer) (PurgeResult, error) {
	result, err := m.PurgeStore(ctx, name, statedIDs, observer)
	if err != nil || len(result.Holders) > 0 {
		return result, err
	}
	return result, AwaitCachedStates(ctx, name, observer)
}

// PurgeStore removes the objects that no ref of the repository reaches, and then searches its
// forks, sources and former names for them. It changes no ref, and prunes no other repository.
// A record in the bucket makes a repeated call search for the same objects, until they are gone.
// It also searches for statedIDs, which take the place of the objects that format version 1 has pruned.
func (m *Maintainer) PurgeStore(ctx context.Context, name reponame.Name, statedIDs []object.ID, observer Observer) (result PurgeResult, err error) {
	initial, err := m.syncRepository(ctx, name)
	if err != nil {
		return result, err
	}
	histories, err := m.loadVersion1Histories(ctx, name)
	if err != nil {
		return result, err
	}
	record, recordKeys, err := m.preparePurge(ctx, name, statedIDs, slices.Sorted(maps.Keys(histories)))
	if err != nil {
		return result, err
	}
	if result.AbortedUploadCount, err = m.collectFromState(ctx, initial, purgePolicy, observer); err != nil && !mayUploadRemain(err) {
		return result, err
	}
	uploadErr := err // It fails the purge only after the other steps.
	if err := m.awaitLargeObjectWrites(ctx, record.Names, observer); err != nil {
		return result, err
	}
	relativeCount, err := m.abortMultipartUploads(ctx, purgePolicy, slices.Sorted(slices.Values(record.Names))...)
	if result.AbortedUploadCount += relativeCount; err != nil && !mayUploadRemain(err) {
		return result, err
	}
	uploadErr = cmp.Or(uploadErr, err)
	if result.Holders, err = m.searchThenCollect(ctx, name, record); err == nil && len(result.Holders) > 0 {
		// The collection may have released the pins that the search found.
		result.Holders, err = m.searchThenCollect(ctx, name, record)
	}
	if err == nil {
		err = m.checkSameRepository(ctx, initial)
	}
	switch {
	case err != nil:
		return result, err
	case slices.ContainsFunc(result.Holders, func(holder Holder) bool { return holder.Repository == name }):
		return result, fmt.Errorf("the purge was %w, so unreachable objects remain; run it again", errSuperseded)
	case len(statedIDs) == 0:
		result.UnverifiedRelatives, err = m.listUnverifiedRelatives(ctx, name, histories)
	}
	if err != nil || len(result.Holders) > 0 {
		return result, err
	}
	if uploadErr != nil {
		return result, fmt.Errorf("the purge is incomplete, since a multipart upload may hold the objects: %w", uploadErr)
	}
	return result, m.options.Store.Delete(ctx, recordKeys...)
}

// checkSameRepository returns ErrRepositoryChanged if the name has gained a repository or a deletion since initial.
func (m *Maintainer) checkSameRepository(ctx context.Context, initial syncedRepository) error {
	current, err := m.syncRepository(ctx, initial.Name)
	if err != nil {
		return err
	}
	isLaterDeletion := func(pin repostate.Pin) bool { return pin.Holder == "" && pin.Slot > initial.state.Slot }
	if current.state.CreatedSlot != initial.state.CreatedSlot || slices.ContainsFunc(current.state.Pins, isLaterDeletion) {
		return fmt.Errorf("%w after slot %d, so the purge is incomplete; see: packlog log %s --from-slot %d",
			ErrRepositoryChanged, initial.state.Slot, initial.Name, initial.state.Slot+1)
	}
	return nil
}

// AwaitCachedStates returns when no instance starts a request on a state from before the call.
func AwaitCachedStates(ctx context.Context, name reponame.Name, observer Observer) error {
	if observer.OnProgress != nil {
		observer.OnProgress(name, CacheWaitMessage)
	}
	ctxtime.Sleep(ctx, repolog.MaxBoundedAge)
	return context.Cause(ctx)
}

// preparePurge returns what this purge and the unfinished earlier ones must remove, and the keys that record it.
func (m *Maintainer) preparePurge(ctx context.Context, name reponame.Name, statedIDs []object.ID, network []reponame.Name) (record purgeRecord, recordKeys []string, _ error) {
	record, err := retrySuperseded(func() (purgeRecord, error) { return m.planPurge(ctx, name, statedIDs) })
	if err != nil {
		return record, nil, err
	}
	for _, id := range statedIDs {
		if !objectIDs(record.ObjectIDs).contains(id) {
			return record, nil, fmt.Errorf("%w %s; rewrite or delete that ref of %s first", ErrReachable, id, name)
		}
	}
	record.Names = slices.Compact(slices.Sorted(slices.Values(append(record.Names, network...))))
	if len(record.Names) > 1 {
		if err := m.storePurgeRecord(ctx, name, record); err != nil {
			return record, nil, err
		}
	}
	return m.addUnfinishedPurges(ctx, name, record)
}

// searchThenCollect returns the holders of the purged objects. It collects afterwards,
// so every pack that had lost its protection before the search is deleted when it returns.
func (m *Maintainer) searchThenCollect(ctx context.Context, name reponame.Name, record purgeRecord) ([]Holder, error) {
	var network []syncedRepository
	var ids objectIDs
	holders, err := retrySuperseded(func() (_ []Holder, err error) {
		if network, err = m.loadForkNetwork(ctx, record.Names); err != nil {
			return nil, err
		}
		purged, err := m.locateLastRepository(ctx, name)
		if err != nil {
			return nil, err
		}
		if ids, err = purged.excludeReachable(ctx, record.ObjectIDs); err != nil {
			return nil, err
		}
		return m.findHolders(ctx, network, ids)
	})
	if err != nil {
		return nil, err
	}
	if len(holders) > 0 {
		ids = nil
	}
	links, err := m.prepareCollections(ctx)
	if err != nil {
		return nil, err
	}
	_, err = mapConcurrently(ctx, m.options.CollectionConcurrency, network, func(ctx context.Context, member syncedRepository) (Usage, error) {
		return m.deleteCopies(ctx, member, links, ids)
	})
	return holders, err
}

// deleteCopies deletes every key of member that holds git objects and is not a protected pack, and then goneIDs from its
// records. A merge in flight relies on the deleted uploads to lead a sweep to its output, so a marker takes their place.
func (m *Maintainer) deleteCopies(ctx context.Context, member syncedRepository, links repository.Links, goneIDs objectIDs) (Usage, error) {
	if err := m.putPurgeMarker(ctx, member.Name); err != nil {
		return Usage{}, err
	}
	deleted, err := m.collectOnlyGarbage(ctx, member.Repository, links, 0, Observer{})
	// The other keys of a repository that was never pruned or deleted hold only objects that are also live there.
	if err != nil || member.state.Exists() && member.state.ValidationFloor == 0 {
		return deleted, err
	}
	return deleted, errors.Join(
		m.deleteDerivedKeys(ctx, keys.GetPrefix(keys.DerivedRoot, member.Name), purgePolicy),
		m.options.Store.Delete(ctx, keys.ListHintKeys(member.Name)...),
		m.eraseFromRecords(ctx, member, goneIDs))
}

// retrySuperseded repeats step while it returns errSuperseded, up to maxStepAttempts times.
func retrySuperseded[T any](step func() (T, error)) (result T, err error) {
	for range maxStepAttempts {
		if result, err = step(); !errors.Is(err, errSuperseded) {
			break
		}
	}
	return result, err
}
