package collection

import (
	"context"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// markHeadBeforeDeletion stores a head marker if storeKeys has an upload, which
// may be all that shows a backup that the log has changed. See journal/backup.md.
func (c *collection) markHeadBeforeDeletion(ctx context.Context, storeKeys []string) error {
	state := c.GetCollapsedState()
	isUploadKey := func(key string) bool { return strings.HasPrefix(key, keys.UploadsRoot) }
	if state.Slot == c.markedSlot || !slices.ContainsFunc(storeKeys, isUploadKey) {
		return nil
	}
	err := job.PutHeadMarker(ctx, c.Store, c.Repository.Name, state.GetPosition())
	if err == nil {
		c.markedSlot = state.Slot
	}
	return err
}

func (c *collection) deleteKeys(ctx context.Context, storeKeys []string) error {
	if c.Policy.DryRun || len(storeKeys) == 0 {
		return nil
	}
	if err := c.markHeadBeforeDeletion(ctx, storeKeys); err != nil {
		return err
	}
	return c.Store.Delete(ctx, storeKeys...)
}
