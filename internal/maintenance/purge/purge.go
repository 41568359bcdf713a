// Package purge removes objects from a repository at once, and proves that no relative stores them.
package purge

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/collection"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/process/ctxtime"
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

// ErrNameInUse is the error of Request.RequiresUnusedName.
var ErrNameInUse = errors.New("a repository of that name exists or can be restored, and was left unchanged")

// Result is the outcome of a purge that ran to its end.
type Result struct {
	AbortedUploadCount int
	// Holders and UnverifiedRelatives are empty if the purged objects are gone from the bucket.
	Holders []Holder
	// UnverifiedRelatives may hold objects that format version 1 pruned without recording their IDs, or those of a lost pack.
	UnverifiedRelatives []reponame.Name
	// IsFinal means that the objects are gone, and that no delayed upload can store them again.
	IsFinal bool
}

// MaxUploadDelay bounds the time after a purge in which an earlier request can still store a purged object. Nothing in the
// bucket shows such a request. A store accepts its signature for 15 minutes, and an instance notices the purge within one.
const MaxUploadDelay = 16 * time.Minute

// Request selects what a purge removes.
type Request struct {
	// ObjectIDs must be gone afterwards. They take the place of the objects that format version 1 has pruned.
	ObjectIDs []object.ID
	// KeepsOtherObjects removes only ObjectIDs, which must not be empty, and what reaches them.
	KeepsOtherObjects bool
	// AwaitsDelayedUploads repeats the search after MaxUploadDelay. Otherwise a sweep deletes such an upload.
	AwaitsDelayedUploads bool
	// RequiresUnusedName changes nothing if a repository of the name exists or can be restored.
	RequiresUnusedName bool
}

// Purge is RunPurge of every unreachable object, without the wait for delayed uploads.
func (p *Purger) Purge(ctx context.Context, name reponame.Name, statedIDs []object.ID, observer job.Observer) (Result, error) {
	return p.RunPurge(ctx, name, Request{ObjectIDs: statedIDs}, observer)
}

// RunPurge is PurgeStore, and returns only once no instance serves the objects from its cache.
func (p *Purger) RunPurge(ctx context.Context, name reponame.Name, request Request, observer job.Observer) (Result, error) {
	result, err := p.PurgeStore(ctx, name, request, observer)
	if err != nil || len(result.Holders) > 0 || result.IsFinal {
		return result, err
	}
	return result, AwaitCachedStates(ctx, name, observer)
}

// PurgeStore removes the objects that no ref of the repository reaches, and then searches its
// forks, sources and former names for them. It changes no ref, and prunes no other repository.
// A record in the bucket makes a repeated call search for the same objects, until they are gone.
func (p *Purger) PurgeStore(ctx context.Context, name reponame.Name, request Request, observer job.Observer) (result Result, err error) {
	initial, err := lineage.SyncRepository(ctx, p.Environment, name)
	if err != nil {
		return result, err
	}
	if request.RequiresUnusedName && (initial.State.Exists() || hasDeletionAfter(initial.State, 0)) {
		return result, ErrNameInUse
	}
	histories, err := p.loadVersion1Histories(ctx, name)
	if err != nil {
		return result, err
	}
	record, recordKeys, err := p.preparePurge(ctx, name, request, slices.Sorted(maps.Keys(histories)))
	if err != nil {
		return result, err
	}
	run := purgeRun{Purger: p, initial: initial, request: request, record: record, observer: observer}
	if err = run.removeObjects(ctx); err == nil && len(request.ObjectIDs) == 0 {
		run.result.UnverifiedRelatives, err = p.listUnverifiedRelatives(ctx, name, histories)
	}
	if err == nil && request.AwaitsDelayedUploads && len(run.result.Holders)+len(run.result.UnverifiedRelatives) == 0 {
		err = run.removeDelayedUploads(ctx)
	}
	if err != nil || len(run.result.Holders) > 0 {
		return run.result, err
	}
	return run.result, p.Store.Delete(ctx, recordKeys...)
}

// checkSameRepository returns ErrRepositoryChanged if the name has gained a repository or a deletion since initial.
func (p *Purger) checkSameRepository(ctx context.Context, initial lineage.SyncedRepository) error {
	current, err := lineage.SyncRepository(ctx, p.Environment, initial.Name)
	if err != nil {
		return err
	}
	if current.State.CreatedSlot != initial.State.CreatedSlot || hasDeletionAfter(current.State, initial.State.Slot) {
		return fmt.Errorf("%w after slot %d, so the purge is incomplete; see: packlog log %s --from-slot %d",
			ErrRepositoryChanged, initial.State.Slot, initial.Name, initial.State.Slot+1)
	}
	return nil
}

// hasDeletionAfter reports whether a repository that was deleted after slot can be restored.
func hasDeletionAfter(state *repostate.State, slot uint64) bool {
	return slices.ContainsFunc(state.Pins, func(pin repostate.Pin) bool { return pin.Holder == "" && pin.Slot > slot })
}

// AwaitDelayedUploads returns when the store accepts no request from before the call.
func AwaitDelayedUploads(ctx context.Context, name reponame.Name, observer job.Observer) error {
	if observer.OnProgress != nil {
		observer.OnProgress(name, fmt.Sprintf("waiting %s for uploads that the network may have delayed; the objects are already deleted", MaxUploadDelay))
	}
	ctxtime.Sleep(ctx, MaxUploadDelay)
	return context.Cause(ctx)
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
func (p *Purger) preparePurge(ctx context.Context, name reponame.Name, request Request, network []reponame.Name) (record inventory.Record, recordKeys []string, _ error) {
	record, err := job.RetrySuperseded(func() (inventory.Record, error) { return p.planPurge(ctx, name, request, len(network) > 1) })
	if err != nil {
		return record, nil, err
	}
	if err := request.checkUnreachable(name, record.ObjectIDs); err != nil {
		return record, nil, err
	}
	record.Names = slices.Compact(slices.Sorted(slices.Values(append(record.Names, network...))))
	if request.KeepsOtherObjects { // The caller states the same objects again.
		return record, nil, nil
	}
	if len(record.Names) > 1 {
		if err := inventory.StorePurgeRecord(ctx, p.Environment, name, record); err != nil {
			return record, nil, err
		}
	}
	return inventory.AddUnfinishedPurges(ctx, p.Environment, name, record)
}

func (r Request) checkUnreachable(name reponame.Name, unreachableIDs inventory.ObjectIDs) error {
	for _, id := range r.ObjectIDs {
		if !unreachableIDs.Contains(id) {
			return fmt.Errorf("%w %s; rewrite or delete that ref of %s first", ErrReachable, id, name)
		}
	}
	return nil
}
