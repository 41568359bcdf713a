package collection

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// deleteLFSPrefixes deletes the Git LFS objects of the repositories that held the
// name before, unless a pin covers them or has within the grace period. It returns the count of the prefixes that a grace period keeps.
func (c *garbageRemover) deleteLFSPrefixes(ctx context.Context, isLinked map[string]bool) (deferredCount int, _ error) {
	state := c.GetCollapsedState()
	if (state.Status == repostate.Absent || state.Exists() && state.CreatedSlot == 1) && !c.ownsLinks() {
		return 0, nil
	}
	query := objstore.ListQuery{Prefix: keys.GetPrefix(keys.LFSRoot, c.Repository.Name), GroupByDirectory: true}
	for page, err := range objstore.ListPages(ctx, c.Store, query) {
		if err != nil {
			return 0, err
		}
		for _, prefix := range page.Directories {
			if !isLFSPrefixGarbage(prefix, state) || isLinked[prefix] {
				continue
			}
			isWithinGrace := false
			err := c.visitRecentRetirements(ctx, 1, state.Slot, func(key string) { isWithinGrace = isWithinGrace || key == prefix })
			if err == nil && !isWithinGrace {
				isWithinGrace, err = c.deletePrefixOfLoggedCreation(ctx, prefix)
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

// deletePrefixOfLoggedCreation fails for the prefix of a creation that the log lacks, unless links lead to its forks.
func (c *garbageRemover) deletePrefixOfLoggedCreation(ctx context.Context, prefix string) (isDeferred bool, _ error) {
	createdSlot, _ := keys.ParseLFSKey(prefix)
	if createdSlot != c.GetCollapsedState().CreatedSlot && !c.ownsLinks() {
		record, err := c.Repository.Log.History.ReadRecord(ctx, createdSlot)
		switch {
		case errors.Is(err, repostate.ErrDamaged):
			return true, nil
		case err != nil:
			return false, err
		case !slices.ContainsFunc(record.Decisions, mayCreateRepository):
			// A versioned bucket may list a prefix that holds only delete markers.
			for _, err := range objstore.ListAll(ctx, c.Store, objstore.ListQuery{Prefix: prefix, MaxKeys: 1}) {
				return false, cmp.Or(err, newRecoveryError("the log lacks the repository that stored %s", prefix))
			}
			return false, nil
		}
	}
	return c.deletePrefix(ctx, prefix)
}

func mayCreateRepository(decision repostate.Decision) bool {
	return decision.Verdict.IsAccepted() && (decision.Operation.Create != nil || decision.Operation.Push != nil || decision.Operation.IsErasure())
}

// isLFSPrefixGarbage needs no fence: the Delete that ended the LFS prefix's repository
// raised the validation floor, so nothing can register the LFS prefix again.
func isLFSPrefixGarbage(prefix string, state *repostate.State) bool {
	createdSlot, ok := keys.ParseLFSKey(prefix)
	isDeleted := createdSlot <= state.Slot && (createdSlot != state.CreatedSlot || !state.Exists())
	return ok && isDeleted && !repostate.NewKeySet(state.ListPackEntries())[prefix]
}

// deletePrefix keeps the objects that were written within the grace period, since a repair may restore their lost registration.
func (c *garbageRemover) deletePrefix(ctx context.Context, prefix string) (hasYoungObject bool, _ error) {
	for page, err := range objstore.ListPages(ctx, c.Store, objstore.ListQuery{Prefix: prefix}) {
		if err != nil {
			return false, err
		}
		var objects []storedObject
		for _, info := range page.Objects {
			switch {
			case !keys.IsContentKey(info.Key):
			case job.HasElapsed(c.Policy.Grace, info.ModifiedAt, c.Clock.ReadTime()):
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
