package maintenance

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxListedKeys bounds the unprotected keys of one pass over a repository, and so its memory at about 60 MB.
const maxListedKeys = 200_000

// collectGarbage deletes what is neither live nor pinned, and releases the pins that nothing needs.
func (c *collection) collectGarbage(ctx context.Context) error {
	for {
		state := c.getState()
		objects, isTruncated, err := c.listStoredObjects(ctx)
		if err == nil && !c.toleratesMissingPacks {
			err = c.checkLivePacks(ctx, state, objects)
		}
		if err != nil {
			return err
		}
		deletedCount := c.report.Deleted.KeyCount
		if err := c.collectListedObjects(ctx, objects); err != nil {
			return err
		}
		if !isTruncated || c.policy.DryRun || c.report.Deleted.KeyCount == deletedCount {
			return nil
		}
	}
}

// listStoredObjects lists packs/, and uploads/ from the oldest until a page has nothing expired.
// It omits the announcements that this collection deletes regardless of their age.
func (c *collection) listStoredObjects(ctx context.Context) (objects []storedObject, isTruncated bool, err error) {
	isProtected := c.getState().GetProtectedKeys()
	prefixes := c.listPackPrefixes()
	for _, prefix := range prefixes {
		query, limit := objstore.ListQuery{Prefix: prefix}, len(objects)+maxListedKeys/len(prefixes)
		for page, err := range objstore.ListPages(ctx, c.options.Store, query) {
			if err != nil {
				return nil, false, err
			}
			pageStart := len(objects)
			for _, info := range page.Objects {
				if stored, ok := parseStoredObject(info, c.policy, c.readTime()); ok && !slices.Contains(c.obsoleteManifestKeys, info.Key) {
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
func (c *collection) listPackPrefixes() []string {
	prefixes := []string{keys.GetPrefix(keys.PacksRoot, c.repository.Name)}
	for shard := range keys.UploadShardCount {
		if shard == 0 || c.hasShards || c.getState().HasUploadShards {
			prefixes = append(prefixes, keys.GetUploadsPrefix(c.repository.Name, shard))
		}
	}
	return prefixes
}

func isYoungUpload(stored storedObject) bool    { return stored.isUpload && !stored.isExpired }
func isNotYoungUpload(stored storedObject) bool { return !isYoungUpload(stored) }

// collectListedObjects deletes an upload only after it has done or recorded the
// work that the upload marks. That needs a state that is newer than the listing.
func (c *collection) collectListedObjects(ctx context.Context, objects []storedObject) error {
	if _, err := c.repository.Log.ReadState(ctx, repolog.Fresh); err != nil {
		return err
	}
	state := c.getState()
	if err := c.checkConsistency(ctx, state, objects); err != nil {
		return err
	}
	isLinked, err := c.loadLinkedKeys(ctx)
	if err != nil {
		return err
	}
	objects = slices.DeleteFunc(objects, func(stored storedObject) bool { return isLinked[stored.key] })
	if err := c.closeUploadWindows(ctx, objects); err != nil {
		return err
	}
	if err := c.releaseOrphanPins(ctx, c.getState(), objects); err != nil {
		return err
	}
	if err := c.releaseUnusedSources(ctx); err != nil {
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
	c.report.Deferred = plan.deferred
	c.report.Deferred.KeyCount += deferredPrefixCount
	if err := c.replaceMarks(ctx, objects, plan); err != nil {
		return err
	}
	if err := c.executeDeletions(ctx, plan); err != nil {
		return err
	}
	c.recordUsage(c.getState())
	if c.policy.DryRun || slices.ContainsFunc(objects, isYoungUpload) && !c.policy.Exhaustive {
		return nil
	}
	return c.repository.Log.Settle(ctx)
}

func (c *collection) planDeletions(ctx context.Context, objects []storedObject) (garbagePlan, error) {
	state := c.getState()
	unprotected := listUnprotected(objects, state)
	retiredKeys, lowestBase := make(map[string]bool), state.Slot
	for _, stored := range unprotected {
		retiredKeys[keys.GetIdentity(stored.key)] = false
		if stored.isExpired && !stored.isManifest {
			lowestBase = min(lowestBase, stored.base)
		}
	}
	err := c.visitRecentRetirements(ctx, lowestBase+1, state.Slot, func(identity string) {
		if _, isListed := retiredKeys[identity]; isListed {
			retiredKeys[identity] = true
		}
	})
	return planGarbage(unprotected, state.Floor, retiredKeys), err
}

func (c *collection) executeDeletions(ctx context.Context, plan garbagePlan) error {
	deletions := plan.deletions
	if !c.policy.DryRun {
		if plan.floor > c.getState().Floor {
			if err := c.submitFinal(ctx, c.repository, repostate.Operation{Fence: &repostate.Fence{Floor: plan.floor}}); err != nil {
				return err
			}
		}
		deletions = listDeletable(deletions, c.getState())
	}
	if err := c.deleteHints(ctx, deletions); err != nil {
		return err
	}
	if err := c.deleteObjects(ctx, deletions); err != nil {
		return err
	}
	storeKeys := c.obsoleteManifestKeys
	c.obsoleteManifestKeys = nil
	return c.deleteKeys(ctx, storeKeys)
}

func (c *collection) deleteObjects(ctx context.Context, objects []storedObject) error {
	if len(objects) > 0 {
		c.reportProgress("deleting %d stored objects", len(objects))
	}
	for batch := range slices.Chunk(objects, objstore.MaxPageKeys) {
		storeKeys, size := make([]string, len(batch)), int64(0)
		for index, stored := range batch {
			storeKeys[index], size = stored.key, size+stored.size
		}
		if err := c.deleteKeys(ctx, storeKeys); err != nil {
			return err
		}
		c.report.Deleted.Add(Usage{KeyCount: len(storeKeys), Bytes: size})
		c.stats.deletedKeyCount.Add(int64(len(storeKeys)))
		c.stats.deletedBytes.Add(size)
	}
	return nil
}

func (c *collection) deleteKeys(ctx context.Context, storeKeys []string) error {
	if c.policy.DryRun || len(storeKeys) == 0 {
		return nil
	}
	if err := c.markHeadBeforeDeletion(ctx, storeKeys); err != nil {
		return err
	}
	return c.options.Store.Delete(ctx, storeKeys...)
}

func (c *collection) recordUsage(state *repostate.State) {
	c.report.Slot = state.Slot
	c.report.Live, c.report.Pinned = Usage{KeyCount: len(state.Packs), Bytes: sumSizes(state.Packs)}, Usage{}
	for _, retained := range state.Retained {
		c.report.Pinned.addKey(retained.Pack.Size)
	}
}
