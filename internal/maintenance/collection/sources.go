package collection

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// releaseUnusedSources removes this repository's pins in the logs of the
// sources whose packs it stopped using at least a grace period ago.
// Only a pin leads a purge of the source here, so it stays while objects has a pack of a deleted repository.
func (c *pinReleaser) releaseUnusedSources(ctx context.Context, objects []storedObject) (isPostponed bool, _ error) {
	state, err := c.LoadState(ctx)
	if err != nil {
		return false, err
	}
	if err := c.narrowSourcePins(ctx, state); err != nil {
		return false, err
	}
	unused, err := lineage.SyncedRepository{Repository: c.Repository, State: state}.ListUnusedSources(ctx)
	if err != nil || len(unused) == 0 {
		return false, err
	}
	isOfDeletedRepository := func(stored storedObject) bool {
		return !stored.isManifest && stored.size > 0 && stored.base < state.DeletedSlot
	}
	unprotected, err := listUnprotected(ctx, c.matcher, objects, state)
	if err != nil {
		return false, err
	}
	if !c.Policy.DryRun && slices.ContainsFunc(unprotected, isOfDeletedRepository) {
		unusedCount := len(unused)
		unused = slices.DeleteFunc(unused, func(release repostate.ReleaseSource) bool { return !release.KeepsLFSPrefixes })
		if isPostponed = len(unused) < unusedCount; len(unused) == 0 {
			return true, nil
		}
	}
	return isPostponed, c.releaseSourcesAfterGrace(ctx, state, unused)
}

// releaseSourcesAfterGrace also collects each of the sources after its last release, in an exhaustive collection.
func (c *pinReleaser) releaseSourcesAfterGrace(ctx context.Context, state *repostate.State, unused []repostate.ReleaseSource) error {
	isWithinGrace, err := c.hasRecentlyDroppedInheritedPack(ctx, state)
	if err == nil && state.RenamedFrom != "" { // A running backup may lack the creation, and then needs the pin of the rename.
		err = c.VisitRecentOperations(ctx, state.CreatedSlot, state.CreatedSlot, c.Policy.Grace, func(uint64, *repostate.Operation) { isWithinGrace = true })
	}
	if err != nil || isWithinGrace {
		return err
	}
	isUnpinned := make(map[string]bool)
	for index, release := range unused {
		c.ReportProgress("releasing the pin in %s", release.Source.Name)
		c.Report.ReleasedPinCount++
		if err := c.releaseSource(ctx, release.Source, release.KeepsLFSPrefixes, isUnpinned); err != nil {
			return err
		}
		hasSameOrigin := func(later repostate.ReleaseSource) bool { return later.Source.Name == release.Source.Name }
		if c.Policy.DryRun || !c.Policy.Exhaustive || c.Policy.SkipsSources || slices.ContainsFunc(unused[index+1:], hasSameOrigin) {
			continue
		}
		var isUploadSelected UploadFilter
		origin := c.OpenRepository(release.Source.Name)
		if origin.Name != c.Repository.Name && origin.Log.NewCursor().State.Exists() {
			isUploadSelected = func(_ context.Context, pack *repostate.Pack) bool { return isUnpinned[pack.Key] }
		}
		deleted, err := c.collectSource(ctx, origin, isUploadSelected)
		// The source's own collection reports if it needs recovery.
		if c.Report.Deleted.Add(deleted); err != nil && !errors.Is(err, ErrNeedsRecovery) && !errors.Is(err, errNeedsRepair) {
			return err
		}
	}
	return nil
}

// releaseSource adds to isUnpinned the keys that the pins of source have retained.
func (c *pinReleaser) releaseSource(ctx context.Context, source repostate.Source, keepsLFSPrefixes bool, isUnpinned map[string]bool) error {
	if err := c.checkReportedSlots(source.Name); err != nil || c.Policy.DryRun {
		return err
	}
	holderState, err := c.LoadState(ctx)
	if err != nil {
		return err
	}
	if err := inventory.RecordTransfer(ctx, c.Environment, lineage.SyncedRepository{Repository: c.Repository, State: holderState}, source); err != nil {
		return err
	}
	origin, err := lineage.SyncRepository(ctx, c.Environment, source.Name)
	if err != nil {
		return err
	}
	var pinIDs []uint64 // It may have several replacement pins.
	for _, pin := range origin.State.Pins {
		if repository.IsPinOfSource(pin, c.Repository.Name, holderState, source) {
			pinIDs = append(pinIDs, pin.ID)
			for _, retained := range origin.State.Retained {
				isUnpinned[retained.Pack.Key] = isUnpinned[retained.Pack.Key] || pin.Covers(retained)
			}
		}
	}
	if err = c.recordUnpinnedPacks(ctx, origin, pinIDs); err == nil && len(pinIDs) > 0 {
		// The upload of the Unpin stays, and leads a sweep to the source's garbage.
		unpin := &repostate.Unpin{PinIDs: pinIDs, KeepsLFSPrefixes: keepsLFSPrefixes}
		_, err = job.SubmitUpload(ctx, origin.Repository, repostate.Operation{Unpin: unpin}, nil)
	}
	if err == nil {
		err = c.markLinkedOwnersDue(ctx, source)
	}
	if err != nil {
		return err
	}
	release := &repostate.ReleaseSource{Source: source, KeepsLFSPrefixes: keepsLFSPrefixes}
	return c.SubmitFinal(ctx, c.Repository, repostate.Operation{ReleaseSource: release})
}

// CollectOnlyGarbage deletes the packs of repo that are neither live nor pinned. It prunes nothing and releases
// no deleted repository, so the retention decides only when a sweep looks at repo next. isUploadSelected may be nil.
func (c *Collector) CollectOnlyGarbage(
	ctx context.Context, repo *repository.Repository, links repository.Links, grace time.Duration, isUploadSelected UploadFilter, observer job.Observer,
) (job.Usage, error) {
	run, err := c.newGarbageCollection(ctx, repo, links, grace, isUploadSelected, observer)
	if err != nil {
		return job.Usage{}, err
	}
	err = run.garbage.collectGarbage(ctx)
	return run.Report.Deleted, err
}

// collectSource is CollectOnlyGarbage for a source whose pin the run has released. It does not read the other forks of origin.
func (c *pinReleaser) collectSource(ctx context.Context, origin *repository.Repository, isUploadSelected UploadFilter) (job.Usage, error) {
	run, err := c.collector.newGarbageCollection(ctx, origin, c.links, c.Policy.Grace, isUploadSelected, c.Observer)
	if err != nil {
		return job.Usage{}, err
	}
	run.pins.skipsOldPins = true
	err = run.garbage.collectGarbage(ctx)
	return run.Report.Deleted, err
}

func (c *Collector) newGarbageCollection(
	ctx context.Context, repo *repository.Repository, links repository.Links, grace time.Duration, isUploadSelected UploadFilter, observer job.Observer,
) (*collection, error) {
	policy, err := c.ResolveCommandPolicy(ctx, job.Policy{Grace: grace, Retention: job.DefaultRetention, Exhaustive: true})
	if err != nil {
		return nil, err
	}
	run := c.newCollection(repo, links, policy, observer)
	run.garbage.isUploadSelected = isUploadSelected
	return run, nil
}
