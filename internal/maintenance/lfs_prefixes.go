package maintenance

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// deleteLFSPrefixes deletes the Git LFS objects of the repositories that held the
// name before, unless a pin covers them or has within the grace period. It returns the count of the prefixes that a grace period keeps.
func (c *collection) deleteLFSPrefixes(ctx context.Context) (deferredCount int, _ error) {
	state := c.getState()
	if state.Exists() && state.CreatedSlot == 1 {
		return 0, nil
	}
	query := objstore.ListQuery{Prefix: keys.GetPrefix(keys.LFSRoot, c.repository.Name), GroupByDirectory: true}
	for page, err := range objstore.ListPages(ctx, c.options.Store, query) {
		if err != nil {
			return 0, err
		}
		for _, prefix := range page.Directories {
			isWithinGrace := false
			if createdSlot, ok := keys.ParseLFSKey(prefix); ok && createdSlot > state.CreatedSlot {
				isWithinGrace, err = c.deletePrefixOfLostCreation(ctx, prefix, createdSlot)
			} else if isLFSPrefixGarbage(prefix, state) {
				err = c.visitRecentRetirements(ctx, 1, state.Slot, func(key string) { isWithinGrace = isWithinGrace || key == prefix })
				if err == nil && !isWithinGrace {
					isWithinGrace, err = c.deletePrefix(ctx, prefix)
				}
			}
			if err != nil {
				return 0, err
			}
			if isWithinGrace {
				deferredCount++
			}
		}
	}
	return deferredCount, nil
}

// deletePrefixOfLostCreation handles a prefix whose createdSlot is after the last known creation, as in a log that was restored
// from a backup. Once the log has passed createdSlot without a creation, only the forks of the lost repository can use it.
func (c *collection) deletePrefixOfLostCreation(ctx context.Context, prefix string, createdSlot uint64) (isDeferred bool, _ error) {
	hasObject := false
	for info, err := range objstore.ListAll(ctx, c.options.Store, objstore.ListQuery{Prefix: prefix}) {
		if err != nil || !hasElapsed(c.policy.Grace, info.ModifiedAt, c.readTime()) { // A fence would prevent a repair.
			return true, err
		}
		hasObject = hasObject || keys.IsContentKey(info.Key)
	}
	if !hasObject || c.policy.DryRun || createdSlot > c.getState().Slot+maxPurgeAdvancedSlotCount {
		return false, nil
	}
	for fenceCount := 0; c.getState().Slot < createdSlot; fenceCount++ {
		if fenceCount == maxAdvancedSlotCount && !c.policy.isPartOfPurge() {
			return true, nil
		}
		if err := c.submitFinal(ctx, c.repository, repostate.Operation{Fence: &repostate.Fence{}}); err != nil {
			return false, err
		}
	}
	if c.getState().CreatedSlot >= createdSlot {
		return false, nil
	}
	network, err := c.loadForkNetwork(ctx, []reponame.Name{c.repository.Name})
	if err != nil || slices.ContainsFunc(network, func(member syncedRepository) bool { return member.state.GetProtectedKeys()[prefix] }) {
		return false, err
	}
	return c.deletePrefix(ctx, prefix)
}

// isLFSPrefixGarbage needs no fence: the Delete that ended the LFS prefix's repository
// raised the validation floor, so nothing can register the LFS prefix again.
func isLFSPrefixGarbage(prefix string, state *repostate.State) bool {
	createdSlot, ok := keys.ParseLFSKey(prefix)
	isDeleted := createdSlot < state.CreatedSlot || createdSlot == state.CreatedSlot && !state.Exists()
	return ok && isDeleted && !state.GetProtectedKeys()[prefix]
}

// deletePrefix keeps the objects that were written within the grace period, since a repair may restore their lost registration.
func (c *collection) deletePrefix(ctx context.Context, prefix string) (hasYoungObject bool, _ error) {
	for page, err := range objstore.ListPages(ctx, c.options.Store, objstore.ListQuery{Prefix: prefix}) {
		if err != nil {
			return false, err
		}
		var objects []storedObject
		for _, info := range page.Objects {
			switch {
			case !keys.IsContentKey(info.Key):
			case hasElapsed(c.policy.Grace, info.ModifiedAt, c.readTime()):
				objects = append(objects, storedObject{key: info.Key, size: info.Size})
			default:
				hasYoungObject = true
			}
		}
		if err := c.deleteObjects(ctx, objects); err != nil {
			return false, err
		}
	}
	return hasYoungObject, nil
}
