package collection

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// garbageRemover lists the keys of a repository, plans their deletion, and executes that plan.
type garbageRemover struct {
	*collection
	// hasShards is Target.HasShards.
	hasShards bool
	// lacksClaim makes a listing of maxUnclaimedKeyCount keys fail with errClaimRequired.
	lacksClaim bool
	// toleratesMissingPacks lets the run delete garbage although a live pack is missing.
	toleratesMissingPacks bool
	// isUploadSelected is nil if the grace period of the policy applies to every upload.
	isUploadSelected UploadFilter
	// isReleasePostponed means that the last pass has kept a pin in a source only because of garbage.
	isReleasePostponed bool
	// hasExpiredDetachedRefs postpones settling, as a recent push does. Otherwise each expiry would rewrite the whole ref table.
	hasExpiredDetachedRefs bool
}

// collectGarbage deletes what is neither live nor pinned, and releases the pins that nothing needs.
func (c *garbageRemover) collectGarbage(ctx context.Context) error {
	for {
		listing, err := c.listStoredObjects(ctx)
		if err == nil && !c.toleratesMissingPacks {
			err = c.consistency.checkLivePacks(ctx, listing)
		}
		if err == nil && !listing.isTruncated {
			listing.objects, err = c.addUnlistedPacks(ctx, listing.objects)
		}
		if err != nil {
			return err
		}
		deletedCount := c.Report.Deleted.KeyCount
		if err := c.collectListedObjects(ctx, listing.objects); err != nil {
			return err
		}
		state, err := c.LoadState(ctx)
		if err != nil {
			return err
		}
		if listing.hasReleasedOmissions(state) && !c.Policy.DryRun {
			continue
		}
		if !listing.isTruncated && !c.isReleasePostponed || c.Policy.DryRun || c.Report.Deleted.KeyCount == deletedCount {
			return nil
		}
	}
}

func isYoungUpload(stored storedObject) bool { return stored.isUpload && !stored.isExpired }

func isNotYoungUpload(stored storedObject) bool { return !isYoungUpload(stored) }

// collectListedObjects deletes an upload only after it has done or recorded the
// work that the upload marks. That needs a state that is newer than the listing.
func (c *garbageRemover) collectListedObjects(ctx context.Context, objects []storedObject) error {
	state, err := c.ReadState(ctx)
	if err != nil {
		return err
	}
	if err := c.consistency.checkConsistency(ctx, state, objects); err != nil {
		return err
	}
	isLinked, err := c.loadLinkedKeys(ctx, objects)
	if err != nil {
		return err
	}
	objects = slices.DeleteFunc(objects, func(stored storedObject) bool { return isLinked[stored.key] })
	if objects, err = c.omitUnselectedUploads(ctx, objects); err != nil {
		return err
	}
	if err := c.closeUploadWindows(ctx, objects); err != nil {
		return err
	}
	if state, err = c.LoadState(ctx); err != nil {
		return err
	}
	if err := c.pins.releaseOrphanPins(ctx, state, objects); err != nil {
		return err
	}
	if err := c.pins.unsealNarrowedCohorts(ctx); err != nil {
		return err
	}
	if c.isReleasePostponed, err = c.pins.releaseUnusedSources(ctx, objects); err != nil {
		return err
	}
	deferredPrefixCount, err := c.deleteLFSPrefixes(ctx, isLinked)
	if err != nil {
		return err
	}
	plan, err := c.planDeletions(ctx, objects)
	if err != nil {
		return err
	}
	c.Report.Deferred = plan.deferred
	c.Report.Deferred.KeyCount += deferredPrefixCount
	if err := c.scheduler.replaceMarks(ctx, objects, plan); err != nil {
		return err
	}
	if err := c.reconcileCohortCopies(ctx); err != nil { // It precedes the deletion of the uploads of seals.
		return err
	}
	if err := c.executeDeletions(ctx, plan); err != nil {
		return err
	}
	if state, err = c.LoadState(ctx); err != nil {
		return err
	}
	if c.recordUsage(state); c.isReleasePostponed && plan.deferred.KeyCount == 0 && c.scheduler.markerKey != "" {
		c.ObsoleteManifestKeys = append(c.ObsoleteManifestKeys, c.scheduler.markerKey) // The next pass replaces it.
	}
	if c.Policy.DryRun || (c.hasExpiredDetachedRefs || slices.ContainsFunc(objects, isYoungUpload)) && !c.Policy.Exhaustive {
		return nil
	}
	return c.Repository.Log.Settle(ctx)
}

func (c *garbageRemover) planDeletions(ctx context.Context, objects []storedObject) (garbagePlan, error) {
	state, err := c.LoadState(ctx)
	if err != nil {
		return garbagePlan{}, err
	}
	unprotected, err := listUnprotected(ctx, c.matcher, objects, state)
	if err != nil {
		return garbagePlan{}, err
	}
	retiredKeys, lowestBase := make(map[string]bool), state.Slot
	for _, stored := range unprotected {
		retiredKeys[keys.GetIdentity(stored.key)] = false
		if stored.isExpired && !stored.isManifest {
			lowestBase = min(lowestBase, stored.base)
		}
	}
	err = c.visitRecentRetirements(ctx, lowestBase+1, state.Slot, func(identity string) {
		if _, isListed := retiredKeys[identity]; isListed {
			retiredKeys[identity] = true
		}
	})
	if err == nil {
		err = c.addReleasedAttachments(ctx, unprotected, retiredKeys)
	}
	return planGarbage(unprotected, state.Floor, retiredKeys), err
}

func (c *garbageRemover) executeDeletions(ctx context.Context, plan garbagePlan) (err error) {
	deletions := plan.deletions
	if !c.Policy.DryRun {
		if plan.floor > c.GetCollapsedState().Floor {
			if err := c.SubmitFinal(ctx, c.Repository, repostate.Operation{Fence: &repostate.Fence{Floor: plan.floor}}); err != nil {
				return err
			}
		}
		state, err := c.LoadState(ctx)
		if err != nil {
			return err
		}
		if deletions, err = listDeletable(ctx, c.matcher, deletions, state); err != nil {
			return err
		}
	}
	if err := c.deleteHints(ctx, deletions); err != nil {
		return err
	}
	if err := c.deleteObjects(ctx, deletions); err != nil {
		return err
	}
	storeKeys := c.ObsoleteManifestKeys
	c.ObsoleteManifestKeys = nil
	return c.deleteKeys(ctx, storeKeys)
}

// deleteObjects deletes the uploads last, and in calls of their own, because Store.Delete may
// fail for any of its keys. Only an upload may remain to lead a sweep to a key under packs/.
func (c *garbageRemover) deleteObjects(ctx context.Context, objects []storedObject) error {
	if len(objects) > 0 {
		c.ReportProgress("deleting %d stored objects", len(objects))
	}
	var packs, uploads []storedObject
	for _, stored := range objects {
		if stored.isUpload {
			uploads = append(uploads, stored)
		} else {
			packs = append(packs, stored)
		}
	}
	if err := c.deleteBatches(ctx, packs); err != nil {
		return err
	}
	return c.deleteBatches(ctx, uploads)
}

func (c *garbageRemover) deleteBatches(ctx context.Context, objects []storedObject) error {
	for batch := range slices.Chunk(objects, objstore.MaxPageKeys) {
		storeKeys, size := make([]string, len(batch)), int64(0)
		for index, stored := range batch {
			storeKeys[index], size = stored.key, size+stored.size
		}
		if err := c.deleteKeys(ctx, storeKeys); err != nil {
			return err
		}
		c.Report.Deleted.Add(job.Usage{KeyCount: len(storeKeys), Bytes: size})
		c.Counters.DeletedKeyCount.Add(int64(len(storeKeys)))
		c.Counters.DeletedBytes.Add(size)
	}
	return nil
}

func (c *garbageRemover) recordUsage(state *repostate.State) {
	c.Report.Slot = state.Slot
	c.Report.Live, c.Report.Pinned = job.Usage{}, job.Usage{}
	for _, pack := range state.Packs {
		c.Report.Live.Add(measurePack(pack))
	}
	for _, retained := range state.Retained {
		c.Report.Pinned.Add(measurePack(retained.Pack))
	}
}

func measurePack(pack *repostate.Pack) job.Usage {
	return job.Usage{KeyCount: 1 + int(attachment.Count(pack)), Bytes: attachment.GetStoredSize(pack)}
}
