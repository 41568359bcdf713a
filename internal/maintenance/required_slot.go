package maintenance

import (
	"context"
	"fmt"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The limits on the fences with which one pass of a collection, or of a purge, advances a log.
const (
	maxAdvancedSlotCount      = 256
	maxPurgeAdvancedSlotCount = 1 << 16
)

// maxClosedWindowLength covers the first two windows of every strategy. Later ones take up to 4,096 fences, and are closed only for an operation without a pack.
const maxClosedWindowLength = 128

// getRequiredSlot returns the slot that the log must reach before stored is deleted.
//
// A pack can be fenced only after its base, which is past the newest slot if the log was restored from a backup.
// The author of an undecided announcement may be paused. If its window has closed, it must announce
// the operation again, so that a sweep finds the work that the operation causes.
func getRequiredSlot(stored storedObject, state *repostate.State) uint64 {
	switch {
	case !stored.isExpired:
		return 0
	case !stored.isManifest:
		return stored.base
	}
	upload, _ := keys.ParseUploadKey(stored.key)
	if upload.Base <= state.Slot && state.NeedsDecision(repostate.UploadWindow{ID: repostate.UploadID(upload.Hash[:]), Expiry: upload.Expiry}) {
		return upload.Expiry
	}
	return 0
}

// advanceToRequiredSlots writes fences until objects may be deleted. Those that need more than the limit stop being expired.
func (c *collection) advanceToRequiredSlots(ctx context.Context, objects []storedObject) error {
	if c.policy.DryRun {
		return nil
	}
	firstSlot, fenceCount := c.getState().Slot, 0
	for index, stored := range objects {
		if stored.isManifest && getRequiredSlot(stored, c.getState()) > c.getState().Slot+maxClosedWindowLength {
			operation, err := c.repository.Log.ReadAnnouncement(ctx, stored.key)
			if err != nil {
				return err
			}
			if operation == nil || operation.Pack != nil { // The fence of its pack rejects it.
				continue
			}
		}
		isReachable := getRequiredSlot(stored, c.getState()) <= firstSlot+maxPurgeAdvancedSlotCount
		for ; c.getState().Slot < getRequiredSlot(stored, c.getState()); fenceCount++ {
			if !isReachable && c.policy.isPartOfPurge() {
				return fmt.Errorf("key %s is more than %d slots ahead of the log, which does not use it; delete it, and run the purge again", stored.key, maxPurgeAdvancedSlotCount)
			}
			if !isReachable || fenceCount >= maxAdvancedSlotCount && !c.policy.isPartOfPurge() {
				objects[index].isExpired = false
				break
			}
			if err := c.submitFinal(ctx, c.repository, repostate.Operation{Fence: &repostate.Fence{}}); err != nil {
				return err
			}
		}
	}
	return nil
}
