package collection

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// garbageRemover lists the keys of a repository, plans their deletion, and executes that plan.
type garbageRemover struct {
	*collection
	// hasShards is Target.HasShards.
	hasShards bool
	// toleratesMissingPacks lets the run delete garbage although a live pack is missing.
	toleratesMissingPacks bool
	// isUploadSelected is nil if the grace period of the policy applies to every upload.
	isUploadSelected UploadFilter
	// isReleasePostponed means that the last pass has kept a pin in a source only because of garbage.
	isReleasePostponed bool
	// hasExpiredDetachedRefs postpones settling, as a recent push does. Otherwise each expiry would rewrite the whole ref table.
	hasExpiredDetachedRefs bool
}

// maxListedKeys bounds the unprotected keys of one pass over a repository, and so its memory at about 60 MB.
const maxListedKeys = 200_000

// collectGarbage deletes what is neither live nor pinned, and releases the pins that nothing needs.
func (c *garbageRemover) collectGarbage(ctx context.Context) error {
	for {
		state := c.GetState()
		objects, isTruncated, err := c.listStoredObjects(ctx)
		if err == nil && !c.toleratesMissingPacks {
			err = c.consistency.checkLivePacks(ctx, state, objects)
		}
		if err == nil && !isTruncated {
			objects, err = c.addUnlistedPacks(ctx, objects)
		}
		if err != nil {
			return err
		}
		deletedCount := c.Report.Deleted.KeyCount
		if err := c.collectListedObjects(ctx, objects); err != nil {
			return err
		}
		if !isTruncated && !c.isReleasePostponed || c.Policy.DryRun || c.Report.Deleted.KeyCount == deletedCount {
			return nil
		}
	}
}

// listStoredObjects lists packs/, and uploads/ from the oldest until a page has nothing expired.
// It omits the uploads that this collection deletes regardless of their age.
func (c *garbageRemover) listStoredObjects(ctx context.Context) (objects []storedObject, isTruncated bool, err error) {
	isProtected := repostate.NewKeySet(c.GetState().ListLiveAndPinnedPacks())
	prefixes := c.listPackPrefixes()
	for _, prefix := range prefixes {
		query, limit := objstore.ListQuery{Prefix: prefix}, len(objects)+maxListedKeys/len(prefixes)
		for page, err := range objstore.ListPages(ctx, c.Store, query) {
			if err != nil {
				return nil, false, err
			}
			pageStart := len(objects)
			for _, info := range page.Objects {
				if stored, ok := parseStoredObject(info, c.Policy, c.Clock.ReadTime()); ok && !slices.Contains(c.ObsoleteManifestKeys, info.Key) {
					objects = append(objects, stored)
				}
				if isProtected[info.Key] { // Otherwise they could hide the garbage behind them from every pass.
					limit++
				}
			}
			isTruncated = isTruncated || len(objects) >= limit
			if len(objects) >= limit || len(page.Objects) == objstore.MaxPageKeys && !slices.ContainsFunc(objects[pageStart:], isNotYoungUpload) {
				break
			}
		}
	}
	return objects, isTruncated, nil
}

// listPackPrefixes returns the prefixes under which the repository stores packs: packs/, and its shards of uploads/.
func (c *garbageRemover) listPackPrefixes() []string {
	prefixes := []string{keys.GetPrefix(keys.PacksRoot, c.Repository.Name)}
	for shard := range keys.UploadShardCount {
		if shard == 0 || c.hasShards || c.GetState().HasUploadShards {
			prefixes = append(prefixes, keys.GetUploadsPrefix(c.Repository.Name, shard))
		}
	}
	return prefixes
}

func isYoungUpload(stored storedObject) bool { return stored.isUpload && !stored.isExpired }

func isNotYoungUpload(stored storedObject) bool { return !isYoungUpload(stored) }

// collectListedObjects deletes an upload only after it has done or recorded the
// work that the upload marks. That needs a state that is newer than the listing.
func (c *garbageRemover) collectListedObjects(ctx context.Context, objects []storedObject) error {
	if _, err := c.Repository.Log.ReadState(ctx, repolog.Fresh); err != nil {
		return err
	}
	state := c.GetState()
	if err := c.consistency.checkConsistency(ctx, state, objects); err != nil {
		return err
	}
	isLinked, err := c.loadLinkedKeys(ctx)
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
	if err := c.pins.releaseOrphanPins(ctx, c.GetState(), objects); err != nil {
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
	if err := c.executeDeletions(ctx, plan); err != nil {
		return err
	}
	if c.recordUsage(c.GetState()); c.isReleasePostponed && plan.deferred.KeyCount == 0 && c.scheduler.markerKey != "" {
		c.ObsoleteManifestKeys = append(c.ObsoleteManifestKeys, c.scheduler.markerKey) // The next pass replaces it.
	}
	if c.Policy.DryRun || (c.hasExpiredDetachedRefs || slices.ContainsFunc(objects, isYoungUpload)) && !c.Policy.Exhaustive {
		return nil
	}
	return c.Repository.Log.Settle(ctx)
}

func (c *garbageRemover) planDeletions(ctx context.Context, objects []storedObject) (garbagePlan, error) {
	state := c.GetState()
	unprotected, err := listUnprotected(ctx, c.Store, objects, state)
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
	return planGarbage(unprotected, state.Floor, retiredKeys), err
}

func (c *garbageRemover) executeDeletions(ctx context.Context, plan garbagePlan) (err error) {
	deletions := plan.deletions
	if !c.Policy.DryRun {
		if plan.floor > c.GetState().Floor {
			if err := c.SubmitFinal(ctx, c.Repository, repostate.Operation{Fence: &repostate.Fence{Floor: plan.floor}}); err != nil {
				return err
			}
		}
		if deletions, err = listDeletable(ctx, c.Store, deletions, c.GetState()); err != nil {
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
	c.Report.Live, c.Report.Pinned = job.Usage{KeyCount: len(state.Packs), Bytes: job.SumSizes(state.Packs)}, job.Usage{}
	for _, retained := range state.Retained {
		c.Report.Pinned.AddKey(retained.Pack.Size)
	}
}
