package maintenance

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// deleteDerivedKeys deletes the derived keys under prefix that are past the grace
// period. It needs no state and no fence, because no state refers to such a key.
func (m *Maintainer) deleteDerivedKeys(ctx context.Context, prefix string, policy Policy) error {
	if policy.DryRun {
		return nil
	}
	for page, err := range objstore.ListPages(ctx, m.options.Store, objstore.ListQuery{Prefix: prefix}) {
		if err != nil {
			return err
		}
		var expiredKeys []string
		for _, info := range page.Objects {
			if _, _, ok := keys.ParseDerivedKey(info.Key); ok && hasElapsed(policy.Grace, info.ModifiedAt, m.readTime()) {
				expiredKeys = append(expiredKeys, info.Key)
			}
		}
		if err := m.options.Store.Delete(ctx, expiredKeys...); err != nil {
			return err
		}
	}
	return nil
}

// deleteHints deletes the fixed keys if they may hold objects that the repository no longer has.
// It precedes deletions, whose packs lead the next collection here again after a crash.
func (c *collection) deleteHints(ctx context.Context, deletions []storedObject) error {
	state := c.getState()
	mayHoldPrunedObjects := func(stored storedObject) bool { return !stored.isManifest && stored.base < state.ValidationFloor }
	if state.Exists() && !c.policy.IsPurge() && !slices.ContainsFunc(deletions, mayHoldPrunedObjects) {
		return nil
	}
	return c.deleteKeys(ctx, keys.ListHintKeys(c.repository.Name))
}
