package collection

import (
	"context"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/compaction"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// DeleteDerivedKeys deletes the derived keys under prefix that are past the grace
// period. It needs no state and no fence, because no state refers to such a key.
func (c *Collector) DeleteDerivedKeys(ctx context.Context, prefix string, policy job.Policy) error {
	if policy.DryRun {
		return nil
	}
	for page, err := range objstore.ListPages(ctx, c.Store, objstore.ListQuery{Prefix: prefix}) {
		if err != nil {
			return err
		}
		var expiredKeys []string
		for _, info := range page.Objects {
			if isDerivedKeyExpired(info, policy, c.Clock.ReadTime()) {
				expiredKeys = append(expiredKeys, info.Key)
			}
		}
		if err := c.Store.Delete(ctx, expiredKeys...); err != nil {
			return err
		}
	}
	return nil
}

func isDerivedKeyExpired(info objstore.ObjectInfo, policy job.Policy, now time.Time) bool {
	// Clients hold URLs of a clone pack, and cannot fall back.
	if file, isCloneFile := keys.ParseCloneKey(info.Key); isCloneFile && policy.GetDeletionRetention() > 0 {
		return !now.Before(file.ExpiresAt)
	}
	if _, isTicket := keys.ParseRateKey(info.Key); isTicket {
		return job.HasElapsed(keys.RateTicketLifetime, info.ModifiedAt, now)
	}
	kind, _, isDerived := keys.ParseDerivedKey(info.Key)
	if kind == keys.Version3MergeKey { // Without it, a copy of the request would be merged again. It holds no git object.
		policy.Grace = job.DefaultGrace
	}
	if kind == keys.RepackClaim && !policy.IsPurge() && !policy.IsPartOfPurge() {
		policy.Grace = max(policy.Grace, compaction.MaxClaimLifetime)
	}
	if (kind == keys.ReferenceList || kind == keys.DiscardList) && !policy.IsPurge() && !policy.IsPartOfPurge() && policy.Retention > 0 {
		return isDerived && job.HasElapsed(policy.Retention, info.ModifiedAt.Add(policy.Retention/2), now) // A pruning is due after 1.25 periods.
	}
	if kind == keys.LFSWrite { // A purge waits for it, and for its renewal if the store's clock may have stepped forward.
		return job.HasElapsed(repository.MaxLFSObjectDelay, info.ModifiedAt, now) &&
			(policy.IsPurge() || job.HasElapsed(repository.MaxLFSObjectDelay, info.ModifiedAt, time.Now()))
	}
	return isDerived && job.HasElapsed(policy.Grace, info.ModifiedAt, now)
}

// deleteHints deletes the fixed keys if they may hold objects that the repository no longer has.
// It precedes deletions, whose packs lead the next collection here again after a crash.
func (c *garbageRemover) deleteHints(ctx context.Context, deletions []storedObject) error {
	state := c.GetCollapsedState()
	mayHoldPrunedObjects := func(stored storedObject) bool { return !stored.isManifest && stored.base < state.ValidationFloor }
	if state.Exists() && !c.Policy.IsPurge() && !slices.ContainsFunc(deletions, mayHoldPrunedObjects) {
		return nil
	}
	return c.deleteKeys(ctx, keys.ListHintKeys(c.Repository.Name))
}
