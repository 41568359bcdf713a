package maintenance

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// releaseUnusedSources removes this repository's pins in the logs of the
// sources whose packs it stopped using at least a grace period ago.
// An exhaustive collection also collects each of those names, after its last release.
func (c *collection) releaseUnusedSources(ctx context.Context) error {
	state := c.getState()
	repo := syncedRepository{c.repository, state}
	unused, err := repo.listUnusedSources(ctx)
	if err != nil || len(unused) == 0 {
		return err
	}
	isWithinGrace := false
	err = c.visitRecentRetirements(ctx, 1, state.Slot, func(key string) {
		owner, _ := keys.ParseRepository(key)
		isWithinGrace = isWithinGrace || owner != c.repository.Name
	})
	if err == nil && state.RenamedFrom != "" { // A running backup may lack the creation, and then needs the pin of the rename.
		err = c.visitRecentOperations(ctx, state.CreatedSlot, state.CreatedSlot, c.policy.Grace, func(uint64, *repostate.Operation) { isWithinGrace = true })
	}
	if err != nil || isWithinGrace {
		return err
	}
	for index, release := range unused {
		c.reportProgress("releasing the pin in %s", release.Source.Name)
		c.report.ReleasedPinCount++
		if err := c.releaseSource(ctx, release.Source, release.KeepsLFSPrefixes); err != nil {
			return err
		}
		hasSameOrigin := func(later repostate.ReleaseSource) bool { return later.Source.Name == release.Source.Name }
		if c.policy.DryRun || !c.policy.Exhaustive || slices.ContainsFunc(unused[index+1:], hasSameOrigin) {
			continue
		}
		deleted, err := c.collectOnlyGarbage(ctx, c.options.OpenRepository(release.Source.Name), c.links, c.policy.Grace, c.observer)
		// The source's own collection reports if it needs recovery.
		if c.report.Deleted.Add(deleted); err != nil && !errors.Is(err, ErrNeedsRecovery) {
			return err
		}
	}
	return nil
}

// listUnusedSources returns a release for each source whose pin can be removed, or narrowed to the Git LFS objects.
func (r syncedRepository) listUnusedSources(ctx context.Context) (releases []repostate.ReleaseSource, _ error) {
	for _, source := range r.state.Sources {
		if !r.state.CanReleaseSource(source) {
			continue
		}
		mayHoldCopies, err := r.mayHoldCopies(ctx, source)
		if err != nil {
			return nil, err
		}
		if !source.IsLFSOnly || !mayHoldCopies {
			releases = append(releases, repostate.ReleaseSource{Source: source, KeepsLFSPrefixes: mayHoldCopies || r.state.NeedsSource(source)})
		}
	}
	return releases, nil
}

func (c *collection) releaseSource(ctx context.Context, source repostate.Source, keepsLFSPrefixes bool) error {
	if c.policy.DryRun {
		return nil
	}
	holderState := c.getState()
	origin, err := c.syncRepository(ctx, source.Name)
	if err != nil {
		return err
	}
	var pinIDs []uint64 // It may have several replacement pins.
	for _, pin := range origin.state.Pins {
		if repository.IsPinOfSource(pin, c.repository.Name, holderState, source) {
			pinIDs = append(pinIDs, pin.ID)
		}
	}
	if err = c.recordUnpinnedPacks(ctx, origin, pinIDs); err == nil && len(pinIDs) > 0 {
		// The announcement of the Unpin stays, and leads a sweep to the source's garbage.
		unpin := &repostate.Unpin{PinIDs: pinIDs, KeepsLFSPrefixes: keepsLFSPrefixes}
		_, err = submitUpload(ctx, origin.Repository, repostate.Operation{Unpin: unpin}, nil)
	}
	if err == nil {
		err = c.markLinkedOwnersDue(ctx, source)
	}
	if err != nil {
		return err
	}
	release := &repostate.ReleaseSource{Source: source, KeepsLFSPrefixes: keepsLFSPrefixes}
	return c.submitFinal(ctx, c.repository, repostate.Operation{ReleaseSource: release})
}

// collectOnlyGarbage deletes the packs of repo that are neither live nor pinned. It prunes nothing and releases
// no deleted repository, so the retention decides only when a sweep looks at repo next.
func (m *Maintainer) collectOnlyGarbage(
	ctx context.Context, repo *repository.Repository, links repository.Links, grace time.Duration, observer Observer,
) (deleted Usage, err error) {
	policy := Policy{Grace: grace, Retention: DefaultRetention, Exhaustive: true}
	if policy, err = m.resolveCommandPolicy(ctx, policy); err != nil {
		return deleted, err
	}
	run := &collection{Maintainer: m, repository: repo, policy: policy, observer: observer, report: &Report{}, links: links}
	err = run.collectGarbage(ctx)
	return run.report.Deleted, err
}

// listPacksOfFormerNames returns the live packs that the repository stored itself, before it was renamed from source.
func (c *collection) listPacksOfFormerNames(ctx context.Context, state *repostate.State, source repostate.Source) ([]*repostate.Pack, error) {
	if state.RenamedFrom == "" {
		return nil, nil
	}
	formerNames, _, err := c.loadAncestry(ctx, repository.Incarnation{Source: source, IsRenameTarget: true})
	isOwn := make(map[string]bool)
	for _, former := range formerNames {
		for _, pack := range former.listProtectedPacks() {
			isOwn[pack.Key] = isOwn[pack.Key] || !former.state.IsInherited(pack)
		}
	}
	packs, _ := splitPacks(state.Packs, func(pack *repostate.Pack) bool { return state.IsInherited(pack) && isOwn[pack.Key] })
	return packs, err
}

// isSoleUser reports whether the packs that came from source are stored for
// this repository alone, as they are after a rename. Copying them then stores nothing twice.
func (c *collection) isSoleUser(ctx context.Context, source repostate.Source) (bool, error) {
	return c.isSoleHolder(ctx, syncedRepository{c.repository, c.getState()}, source)
}

func (c *collection) isSoleHolder(ctx context.Context, holder syncedRepository, source repostate.Source) (bool, error) {
	parent, err := c.loadAncestor(ctx, stateCache{}, holder, source)
	if err != nil || !parent.hasPin() || parent.exists() {
		return false, err
	}
	state, pin := parent.state, parent.pin
	var isLive map[string]bool
	if source.Name != c.repository.Name { // After a rename to an earlier name, the live packs are this repository's.
		isLive = repostate.NewKeySet(state.Packs)
	}
	isOtherUse := func(retained repostate.RetainedPack) bool {
		return pin.Covers(retained) && (isLive[retained.Pack.Key] ||
			slices.ContainsFunc(state.Pins, func(other repostate.Pin) bool { return other.ID != pin.ID && other.Covers(retained) }))
	}
	if slices.ContainsFunc(state.Retained, isOtherUse) {
		return false, nil
	}
	for _, origin := range state.Sources {
		isFromOrigin := func(retained repostate.RetainedPack) bool {
			return pin.Covers(retained) && retained.Pack.AddedAt == origin.AddedAt
		}
		if slices.ContainsFunc(state.Retained, isFromOrigin) {
			return c.isSoleHolder(ctx, parent.syncedRepository, origin)
		}
	}
	return true, nil
}

// repackRenamed optimizes the packs that the repository stored under former names, if too many of their
// bytes are unoptimized. One pin covers them, so it replaces all or none, as a pruning that keeps every object.
func (c *collection) repackRenamed(ctx context.Context, state *repostate.State) error {
	inherited, _ := splitPacks(state.Packs, state.IsInherited)
	optimized, unoptimized := splitPacks(inherited, odb.IsOptimized)
	if state.RenamedFrom == "" || settledSizeRatio*sumSizes(unoptimized) <= sumSizes(optimized) {
		return nil
	}
	own, err := c.listPacksOfFormerNames(ctx, state, findSourceOfPack(state, inherited[0]))
	if err != nil || len(own) < len(inherited) { // A renamed fork must not store its source again.
		return err
	}
	c.reportProgress("repacking %d packs of former names", len(own))
	c.report.MergedPackCount += len(own)
	if c.policy.DryRun {
		return nil
	}
	return c.rewriteAsSegments(ctx, state, own)
}

func findSourceOfPack(state *repostate.State, inherited *repostate.Pack) repostate.Source {
	return state.Sources[slices.IndexFunc(state.Sources, func(source repostate.Source) bool { return source.AddedAt == inherited.AddedAt })]
}
