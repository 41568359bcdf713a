// Package purge removes objects from a repository at once, and proves that no relative stores them.
package purge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/collection"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository"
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
	return &Purger{Environment: collector.Environment, collector: collector}
}

// CacheWaitMessage is the progress of a purge that has sent its last store request.
const CacheWaitMessage = "waiting until no instance serves the objects from its cache"

var purgePolicy = job.Policy{Exhaustive: true}

// ErrReachable reports an object that a purge cannot remove.
var ErrReachable = errors.New("a ref still reaches the object")

// ErrRepositoryChanged reports a creation, restore or deletion during a purge, which does not apply to its result.
var ErrRepositoryChanged = errors.New("a repository of that name was created, restored or deleted")

// ErrNameInUse is the error of Request.RequiresUnusedName and Request.ObservedSlots.
var ErrNameInUse = errors.New("a repository of that name exists or can be restored, and was left unchanged")

// Result is the outcome of a purge that ran to its end.
type Result struct {
	AbortedUploadCount int
	// Holders and UnverifiedRelatives are empty if the purged objects are gone from the bucket.
	Holders []Holder
	// UnverifiedRelatives may hold objects that format version 1 pruned without recording their IDs, or those of a lost pack.
	UnverifiedRelatives []reponame.Name
	// RemovedLFSObjectCount counts the Git LFS objects that this call has taken from the repository.
	RemovedLFSObjectCount int
	// KeptLFSObjects holds the hashes of those that no ref reaches. Only RunPurge with Request.KeepsLFSObjects sets it.
	KeptLFSObjects []string
	// IsFinal means that the objects are gone, and that no delayed upload can store them again.
	IsFinal bool
}

// MaxUploadDelay bounds the time after a purge in which an earlier request can still store a purged object. Nothing in the
// bucket shows such a request. A store accepts its signature for 15 minutes, and an instance notices the purge within one.
const MaxUploadDelay = 16 * time.Minute

// Request selects what a purge removes.
type Request struct {
	// ObjectIDs must be gone afterwards. They take the place of the objects that format version 1 has pruned.
	// A Git LFS pointer also stands for its object, and each of LFSObjectIDs for its pointers. Both need a purge of one name.
	ObjectIDs, LFSObjectIDs []object.ID
	// KeepsLFSObjects removes no Git LFS object from an existing repository, unless it is stated.
	KeepsLFSObjects bool
	// ObjectsOf, in RunPurge, takes ObjectIDs from the unfinished purge of that name. It removes those that no ref reaches.
	ObjectsOf reponame.Name
	// KeepsOtherObjects removes only ObjectIDs and what reaches them or, if there are DeletionSlots, only the repositories that were deleted there.
	KeepsOtherObjects bool
	// DeletionSlots, without ObjectIDs, also makes the purge search for every object of those repositories.
	DeletionSlots []uint64
	// AwaitsDelayedUploads repeats the search after MaxUploadDelay. Otherwise a sweep deletes such an upload.
	AwaitsDelayedUploads bool
	// RequiresUnusedName changes nothing if a repository of the name exists, also under a later name in its namespace, or can be restored.
	RequiresUnusedName bool
	// ObservedSlots is RequiresUnusedName for the repositories that a name has gained after its slot.
	ObservedSlots map[reponame.Name]uint64
	// IgnoresOtherNamespaces does not attribute to a deleted fork the objects that a source in another namespace stores or has dropped.
	// It also ignores the other forks of that source, and what a repository has discarded after a rename to another namespace.
	IgnoresOtherNamespaces bool
	// Concurrency is the number of names that are processed at once. The default is CollectionConcurrency.
	Concurrency int
	// hasInferredObjects describes the record of ObjectsOf.
	hasInferredObjects bool

	// lostFiles holds the packs and Git LFS objects under keys.LostRoot that the purge must search. PurgeStores sets it.
	lostFiles []LostFile
}

// hasOnlyStatedObjects reports whether the purge searches for nothing but ObjectIDs.
func (r Request) hasOnlyStatedObjects() bool {
	return r.KeepsOtherObjects && (len(r.ObjectIDs)+len(r.LFSObjectIDs) > 0 || r.ObjectsOf != "")
}

// Purge is RunPurge of every unreachable object, without the wait for delayed uploads.
func (p *Purger) Purge(ctx context.Context, name reponame.Name, statedIDs []object.ID, observer job.Observer) (Result, error) {
	return p.RunPurge(ctx, name, Request{ObjectIDs: statedIDs}, observer)
}

// RunPurge is PurgeStore, and returns only once no instance serves the objects from its cache.
func (p *Purger) RunPurge(ctx context.Context, name reponame.Name, request Request, observer job.Observer) (Result, error) {
	var reachableErr error
	if request.ObjectsOf != "" {
		record, err := p.LoadUnfinishedPurge(ctx, request.ObjectsOf)
		ids := record.ObjectIDs
		if request.hasInferredObjects = record.Attribution == repostate.InferredAttribution; err == nil {
			request.ObjectIDs, err = p.excludeReachableObjects(ctx, name, ids)
		}
		if err != nil {
			return Result{}, err
		}
		if reachableErr = p.checkUnreachable(ctx, name, ids, request.ObjectIDs); len(request.ObjectIDs)+len(request.DeletionSlots) == 0 {
			return Result{}, reachableErr
		} else if reachableErr != nil {
			reachableErr = fmt.Errorf("the purge has covered %d of %d objects in %s, but %w", len(request.ObjectIDs), len(ids), name, reachableErr)
		}
	}
	result, err := p.PurgeStore(ctx, name, request, observer)
	if err == nil && request.KeepsLFSObjects {
		result.KeptLFSObjects, err = p.listKeptLFSObjects(ctx, name)
	}
	if err != nil || len(result.Holders) > 0 {
		return result, err
	} else if !result.IsFinal {
		err = AwaitCachedStates(ctx, name, observer)
	}
	return result, cmp.Or(err, reachableErr)
}

// PurgeStore removes the objects that no ref of the repository reaches, and then searches its
// forks, sources and former names for them. It changes no ref, and prunes no other repository.
// A record in the bucket makes a repeated call search for the same objects, until they are gone.
func (p *Purger) PurgeStore(ctx context.Context, name reponame.Name, request Request, observer job.Observer) (Result, error) {
	outcome := p.PurgeStores(ctx, []reponame.Name{name}, request, observer)[0]
	return outcome.Result, outcome.Err
}

// NameResult is the return values of PurgeStore.
type NameResult struct {
	Result
	Err error
}

// PurgeStores is PurgeStore for each of names. Its requests grow linearly with the count of related names.
func (p *Purger) PurgeStores(ctx context.Context, names []reponame.Name, request Request, observer job.Observer) []NameResult {
	concurrency := cmp.Or(request.Concurrency, p.CollectionConcurrency)
	batch := purgeRun{Purger: p, request: request, observer: observer, pool: parallel.NewPool(concurrency)}
	for _, name := range names {
		batch.targets = append(batch.targets, &purgeTarget{initial: lineage.SyncedRepository{Repository: p.OpenRepository(name)}})
	}
	var mutex sync.Mutex
	runsByRoot := make(map[reponame.Name]*purgeRun)
	batch.runForEachTarget(ctx, func(ctx context.Context, target *purgeTarget) (err error) {
		root := target.initial.Name
		if target.initial, err = lineage.SyncRepository(ctx, p.Environment, root); err == nil {
			err = request.checkName(target.initial)
		}
		if err == nil && request.RequiresUnusedName {
			err = checkNotRenamedWithinNamespace(ctx, target.initial)
		}
		if err == nil && len(names) > 1 {
			root, err = p.findRootName(ctx, target.initial)
		}
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		runsByRoot[root] = cmp.Or(runsByRoot[root], &purgeRun{Purger: p, request: request, observer: observer, pool: batch.pool})
		runsByRoot[root].targets = append(runsByRoot[root].targets, target)
		return nil
	})
	batch.failActiveTargets(batch.loadLostFiles(ctx))
	batch.failActiveTargets(parallel.ForEach(ctx, parallel.NewPool(concurrency), slices.Collect(maps.Values(runsByRoot)), func(ctx context.Context, run *purgeRun) error {
		run.request.lostFiles = batch.request.lostFiles
		run.failActiveTargets(run.runSteps(ctx))
		for _, target := range run.targets {
			target.initial, target.plan, target.retiredLFSObjects = lineage.SyncedRepository{}, purgePlan{}, nil // A namespace may have millions of names.
		}
		return nil
	}))
	results := make([]NameResult, len(names))
	for index, target := range batch.targets {
		results[index] = target.NameResult
	}
	return results
}

// checkName returns ErrNameInUse if repo has a repository to which the request does not apply.
func (r Request) checkName(repo lineage.SyncedRepository) error {
	observedSlot, isObserved := r.ObservedSlots[repo.Name]
	isNewer := isObserved && repo.State.CreatedSlot > observedSlot
	if (r.RequiresUnusedName || isNewer) && (repo.State.Exists() || hasDeletionAfter(repo.State, observedSlot)) || isNewer && repo.State.Status == repostate.Redirected {
		return ErrNameInUse
	}
	return nil
}

// checkNotRenamedWithinNamespace returns ErrNameInUse if the last repository of repo exists under another name of its namespace.
func checkNotRenamedWithinNamespace(ctx context.Context, repo lineage.SyncedRepository) error {
	successor, err := repo.LocateRepository(ctx, repo.State.FirstSlot)
	if err == nil && successor.Repository != nil && isInSameNamespace(successor.Repository.Name, repo.Name) {
		return fmt.Errorf("%w; its name is now %s", ErrNameInUse, successor.Repository.Name)
	}
	return err
}

// findRootName returns the earliest name from which the last repository of repo descends by forks and renames.
func (p *Purger) findRootName(ctx context.Context, repo lineage.SyncedRepository) (reponame.Name, error) {
	incarnations, err := repo.NameHistory.LoadRepositoryIDs(ctx, repo.State)
	if err != nil {
		return "", err
	}
	last, _ := incarnations.FindByCreation(repo.State.FirstSlot)
	formerNames, sources, err := lineage.LoadAncestry(ctx, p.Environment, last)
	ancestors := slices.Concat([]lineage.LogSegment{{SyncedRepository: repo}}, formerNames, sources)
	return ancestors[len(ancestors)-1].Name, err
}

// checkSameRepository returns ErrRepositoryChanged if the name has gained a repository or a deletion since initial.
func (p *Purger) checkSameRepository(ctx context.Context, initial lineage.SyncedRepository) error {
	current, err := lineage.SyncRepository(ctx, p.Environment, initial.Name)
	if err != nil {
		return err
	}
	if !isSameRepository(initial.State, current.State) {
		return fmt.Errorf("%w after slot %d, so the purge is incomplete; see: packlog log %s --from-slot %d",
			ErrRepositoryChanged, initial.State.Slot, initial.Name, initial.State.Slot+1)
	}
	return nil
}

func isSameRepository(initial, later *repostate.State) bool {
	return later.CreatedSlot == initial.CreatedSlot && !hasDeletionAfter(later, initial.Slot)
}

// isDeletionFollowedByOneCreation reports whether the repository of initial was deleted, and the only change of the name
// through later is the creation of a repository that has inherited nothing. It returns false if the log cannot be read.
func isDeletionFollowedByOneCreation(ctx context.Context, initial lineage.SyncedRepository, later *repostate.State) bool {
	if initial.State.Status != repostate.Deleted || !later.Exists() {
		return false
	}
	incarnations, err := initial.NameHistory.LoadIncarnations(ctx, later)
	index := slices.IndexFunc(incarnations, func(incarnation repository.Incarnation) bool { return incarnation.CreatedSlot > initial.State.Slot })
	if err != nil || index < 0 {
		return false
	}
	first := incarnations[index]
	isRestore := first.RepositoryID != first.CreatedSequence
	return index == len(incarnations)-1 && first.CreatedSlot == later.CreatedSlot && !isRestore && first.Source.Name == ""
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
