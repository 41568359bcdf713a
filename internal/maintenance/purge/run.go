package purge

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/collection"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// purgeTarget is one name of a purge. No step runs for it after an error.
type purgeTarget struct {
	NameResult
	initial lineage.SyncedRepository
	plan    purgePlan
	// recordKeys holds the records that make a repeated purge search for plan.ObjectIDs.
	recordKeys []string
	// unrelatedIDs holds the objects of plan that an unrelated repository stores.
	unrelatedIDs inventory.ObjectIDs
	// isPruned means that the pruning ended before the name gained a deletion, or a repository that may have the objects.
	isPruned bool
	// retiredLFSObjects holds the Git LFS objects that this purge has unregistered.
	retiredLFSObjects []inventory.StoredLFSObject
}

// purgeRun purges related names together, so that it searches and collects their fork network once.
type purgeRun struct {
	*Purger
	targets  []*purgeTarget
	request  Request
	observer job.Observer
	// pool bounds the names that all runs of one call process at once.
	pool parallel.Pool
}

// runSteps returns the error that concerns every target without one of its own.
func (p *purgeRun) runSteps(ctx context.Context) error {
	var names []reponame.Name
	for _, target := range p.targets {
		names = append(names, target.initial.Name)
	}
	histories, err := p.loadVersion1Histories(ctx, names)
	if err != nil {
		return err
	}
	network := slices.Sorted(maps.Keys(histories))
	p.runForEachTarget(ctx, func(ctx context.Context, target *purgeTarget) error { return p.prepareTarget(ctx, target, network) })
	if err := p.removeObjects(ctx, network); err != nil {
		return err
	}
	p.runForEachTarget(ctx, p.checkLostFiles)
	if len(p.request.ObjectIDs) == 0 && !p.request.hasOnlyStatedObjects() {
		p.runForEachTarget(ctx, func(ctx context.Context, target *purgeTarget) (err error) {
			target.UnverifiedRelatives, err = p.listUnverifiedRelatives(ctx, target.initial.Name, histories)
			return err
		})
	}
	if p.request.AwaitsDelayedUploads && !slices.ContainsFunc(p.targets, (*purgeTarget).hasRemainder) {
		if err := p.removeDelayedUploads(ctx, network); err != nil {
			return err
		}
	}
	p.runForEachTarget(ctx, p.updateRecords)
	p.runForEachTarget(ctx, func(ctx context.Context, target *purgeTarget) error {
		return inventory.MarkRecordsChanged(ctx, p.Environment, target.initial.Name)
	})
	return nil
}

func (t *purgeTarget) hasRemainder() bool {
	return t.Err != nil || len(t.Holders)+len(t.UnverifiedRelatives) > 0
}

// listActiveTargets returns the targets without an error.
func (p *purgeRun) listActiveTargets() []*purgeTarget {
	return slices.DeleteFunc(slices.Clone(p.targets), func(target *purgeTarget) bool { return target.Err != nil })
}

func (p *purgeRun) runForEachTarget(ctx context.Context, step func(context.Context, *purgeTarget) error) {
	targets := p.listActiveTargets()
	err := parallel.ForEach(ctx, p.pool, targets, func(ctx context.Context, target *purgeTarget) error {
		target.Err = step(ctx, target)
		return nil
	})
	p.failActiveTargets(err)
}

// failActiveTargets does nothing if err is nil.
func (p *purgeRun) failActiveTargets(err error) {
	for _, target := range p.listActiveTargets() {
		target.Err = err
	}
}

// removeObjects repeats the purge of single objects if it was superseded. A collection
// that retires the condemned packs first rescues every retained value, also a purged one.
func (p *purgeRun) removeObjects(ctx context.Context, network []reponame.Name) error {
	if err := p.awaitExpiringWriteMarkers(ctx, p.listSearchedNames(network), p.observer); err != nil {
		return err
	}
	for attemptCount := 1; ; attemptCount++ {
		p.runForEachTarget(ctx, p.collectTarget)
		if err := p.awaitLFSObjectWrites(ctx, p.listSearchedNames(network), p.observer); err != nil {
			return err
		}
		if err := p.searchRelatives(ctx, network); err != nil || !p.request.KeepsOtherObjects || attemptCount == job.MaxStepAttempts {
			return err
		}
		isRepeated := false
		for _, target := range p.targets {
			if errors.Is(target.Err, job.ErrSuperseded) {
				target.Err, isRepeated = nil, true
			}
		}
		if !isRepeated {
			return nil
		}
	}
}

func (p *purgeRun) collectTarget(ctx context.Context, target *purgeTarget) error {
	policy := purgePolicy
	policy.LastPurgedSlot, policy.RequiredIDs = target.plan.slot, target.plan.ObjectIDs
	if p.request.KeepsOtherObjects {
		policy = job.Policy{Exhaustive: true, UsesDefaultRetention: true, PurgedIDs: p.request.ObjectIDs, PurgedDeletionSlots: p.request.DeletionSlots}
		if len(p.request.DeletionSlots) > 0 { // The repository that has the name now may be unrelated.
			policy.PurgedIDs = nil
		}
	}
	policy.SkipsSources = true // searchRelatives collects them.
	observer := p.observer
	observer.OnPruned = func(state *repostate.State) {
		target.isPruned = isSameRepository(target.initial.State, state) || isDeletionFollowedByOneCreation(ctx, target.initial, state)
	}
	if p.observer.OnReport != nil {
		observer.OnReport = func(report job.Report, err error) {
			if errors.Is(err, job.ErrSuperseded) { // removeObjects may repeat the collection, and otherwise this is the error of target.
				err = nil
			}
			p.observer.OnReport(report, err)
		}
	}
	abortedCount, err := p.collector.CollectFromState(ctx, target.initial, policy, observer)
	if target.AbortedUploadCount += abortedCount; err != nil && !collection.MayUploadRemain(err) { // searchRelatives reports that.
		return err
	}
	_, err = job.RetrySuperseded(func() (struct{}, error) { return struct{}{}, p.unregisterLFSObjects(ctx, target) })
	return err
}

// listSearchedNames returns the sorted names from which the search of the active targets starts.
func (p *purgeRun) listSearchedNames(network []reponame.Name) (names []reponame.Name) {
	for _, target := range p.listActiveTargets() {
		names = append(names, target.plan.Names...)
	}
	if len(names) == 0 {
		return nil
	}
	return slices.Compact(slices.Sorted(slices.Values(append(names, network...))))
}

// removeDelayedUploads prunes nothing, so what is discarded during the wait stays restorable.
func (p *purgeRun) removeDelayedUploads(ctx context.Context, network []reponame.Name) error {
	if err := AwaitDelayedUploads(ctx, p.targets[0].initial.Name, p.observer); err != nil {
		return err
	}
	err := p.searchRelatives(ctx, network)
	if err == nil {
		err = p.CheckForgottenUploads(ctx, p.listSearchedNames(network))
	}
	for _, target := range p.targets {
		target.IsFinal = err == nil && !target.hasRemainder()
	}
	return err
}

// searchRelatives deletes the unprotected copies of the objects, and sets the holders of the others.
func (p *purgeRun) searchRelatives(ctx context.Context, network []reponame.Name) error {
	names := p.listSearchedNames(network)
	if len(names) == 0 {
		return nil
	}
	abortedCount, uploadErr := p.collector.AbortMultipartUploads(ctx, purgePolicy, names...)
	if p.targets[0].AbortedUploadCount += abortedCount; uploadErr != nil && !collection.MayUploadRemain(uploadErr) {
		return uploadErr
	}
	err := p.searchThenCollect(ctx, names)
	if err == nil && slices.ContainsFunc(p.listActiveTargets(), (*purgeTarget).hasRemainder) {
		err = p.searchThenCollect(ctx, names) // The collection may have released the pins that the search found.
	}
	if err != nil {
		return err
	}
	p.runForEachTarget(ctx, func(ctx context.Context, target *purgeTarget) error {
		isPruned := func(holder Holder) bool {
			return holder.Repository == target.initial.Name && (!p.request.KeepsOtherObjects || !holder.IsDeleted && len(p.request.DeletionSlots) == 0)
		}
		if !target.isPruned || len(target.Holders) > 0 || p.request.RequiresUnusedName || p.request.ObservedSlots != nil {
			if err := p.checkSameRepository(ctx, target.initial); err != nil {
				return err
			}
		}
		switch {
		case slices.ContainsFunc(target.Holders, isPruned):
			return fmt.Errorf("the purge was %w, so unreachable objects remain; run it again", job.ErrSuperseded)
		case uploadErr != nil && len(target.Holders) == 0:
			return fmt.Errorf("the purge is incomplete, since a multipart upload may hold the objects: %w", uploadErr)
		}
		return nil
	})
	return nil
}

// searchThenCollect sets the holders of the purged objects. It collects afterwards,
// so every pack that had lost its protection before the search is deleted when it returns.
func (p *purgeRun) searchThenCollect(ctx context.Context, names []reponame.Name) error {
	search, err := job.RetrySuperseded(func() (*networkSearch, error) { return p.searchNetwork(ctx, names) })
	if err != nil {
		return err
	}
	if search.links, err = p.collector.PrepareCollections(ctx); err != nil {
		return err
	}
	deleteCopies := func(ctx context.Context, member lineage.SyncedRepository) error {
		_, err := p.deleteCopies(ctx, member, search)
		return err
	}
	// A collection fails if it finds that a log has lost the pin of a fork, which may have the Git LFS keys.
	if err := parallel.ForEach(ctx, p.pool, search.network, deleteCopies); err != nil {
		return err
	}
	changedNames, err := parallel.Map(ctx, p.pool, search.lfsMatches, p.deleteUnusedLFSKeys)
	if err != nil {
		return err
	}
	changed, err := lineage.SyncRepositories(ctx, p.Environment, slices.Concat(changedNames...))
	if err != nil {
		return err
	}
	return parallel.ForEach(ctx, p.pool, changed, deleteCopies) // The manifests of the releases remain.
}

func (p *purgeRun) searchNetwork(ctx context.Context, names []reponame.Name) (*networkSearch, error) {
	network, err := lineage.LoadForkNetwork(ctx, p.Environment, names, p.isPinOfSibling)
	if err != nil {
		return nil, err
	}
	targets := p.listActiveTargets()
	scopes, err := parallel.Map(ctx, p.pool, targets, p.loadSearchScope)
	if err != nil {
		return nil, err
	}
	search := &networkSearch{network: network, isPurgedName: map[reponame.Name]bool{}}
	for index, scope := range scopes {
		search.ids = append(search.ids, scope.ids...)
		search.isPurgedName[targets[index].initial.Name], search.isPurgedName[scope.currentName] = true, true
	}
	search.ids = inventory.NewObjectIDs(search.ids)
	var packs []inventory.ProtectedPack
	for _, member := range network {
		packs = appendProtectedPacks(packs, member, member.State.ListLiveAndPinnedPacks())
	}
	matches, err := p.searchPacksAndAttachments(ctx, packs, search.ids)
	if err != nil {
		return nil, err
	}
	if search.lfsMatches, err = p.searchLFSKeys(ctx, network, search.ids); err != nil {
		return nil, err
	}
	roots, err := p.loadPackRoots(ctx, network, matches, search.lfsMatches)
	if err != nil {
		return nil, err
	}
	for index, target := range targets {
		scopes[index].packRoots = roots
		target.Holders = addLFSHolders(matches.findHolders(network, scopes[index]), search.lfsMatches, scopes[index])
		target.unrelatedIDs = matches.listUnrelatedCopies(scopes[index])
	}
	search.goneIDs = listGoneIDs(targets, scopes)
	return search, nil
}

// listGoneIDs returns the objects of the targets without a holder, except those that an unrelated repository stores.
func listGoneIDs(targets []*purgeTarget, scopes []searchScope) (ids inventory.ObjectIDs) {
	for index, target := range targets {
		if len(target.Holders) == 0 {
			ids = append(ids, slices.DeleteFunc(slices.Clone(scopes[index].ids), target.unrelatedIDs.Contains)...)
		}
	}
	return inventory.NewObjectIDs(ids)
}

// loadSearchScope omits what the repository of target has come to use again.
func (p *purgeRun) loadSearchScope(ctx context.Context, target *purgeTarget) (scope searchScope, _ error) {
	current, err := lineage.LocateLastRepository(ctx, p.Environment, target.initial.Name)
	if err != nil {
		return scope, err
	}
	scope.roots, scope.idsByRoot, scope.isUnproven = target.plan.roots, target.plan.idsByRoot, target.plan.Attribution == repostate.InferredAttribution
	if current.Repository != nil {
		scope.currentName = current.Name
	}
	var retainedSlot uint64 // The pruning keeps what a ref has reached during the purge, such as a blob that a later push repeats.
	if !p.request.KeepsOtherObjects && scope.currentName == target.initial.Name {
		retainedSlot = target.plan.slot
	}
	if scope.ids, err = inventory.ExcludeReachableSince(ctx, current, retainedSlot, target.plan.ObjectIDs); err != nil {
		return scope, err
	}
	if retainedSlot > 0 {
		scope.ids = excludeLaterUploads(current.State, retainedSlot, scope.ids)
	}
	return scope, p.checkUnreachable(ctx, target.initial.Name, p.request.ObjectIDs, scope.ids)
}
