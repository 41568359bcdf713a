package collection

import (
	"context"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxAdvancedSlotCount limits the fences of one pass of a collection, except in a purge.
const maxAdvancedSlotCount = 256

// maxClosedWindowLength covers the first two windows of every strategy. Later ones take up to 4,096 fences, and are closed only for an operation without a pack.
const maxClosedWindowLength = 128

func needsDecision(state *repostate.State, upload keys.Upload) bool {
	return state.NeedsDecision(repostate.UploadWindow{ID: repostate.UploadID(upload.Hash[:]), Expiry: upload.Expiry})
}

// closeUploadWindows writes fences until no expired upload among objects can be decided. Its author may be paused,
// and must then upload the operation again, so that a sweep finds the work that the operation causes.
// An upload that needs more fences than the limit stops being expired.
func (c *garbageRemover) closeUploadWindows(ctx context.Context, objects []storedObject) error {
	if c.Policy.DryRun {
		return nil
	}
	fenceCount := 0
	for index, stored := range objects {
		upload, _ := keys.ParseUploadKey(stored.key)
		if !stored.isManifest || !stored.isExpired || !needsDecision(c.GetCollapsedState(), upload) {
			continue
		}
		if upload.Expiry > c.GetCollapsedState().Slot+maxClosedWindowLength {
			operation, err := c.Repository.Log.Writer.ReadUploadedOperation(ctx, stored.key)
			if err != nil {
				return err
			}
			if operation == nil || operation.Pack != nil { // The fence of its pack rejects it.
				continue
			}
		}
		for ; needsDecision(c.GetCollapsedState(), upload); fenceCount++ {
			if fenceCount >= maxAdvancedSlotCount && !c.Policy.IsPartOfPurge() {
				objects[index].isExpired = false
				break
			}
			if err := c.SubmitFinal(ctx, c.Repository, repostate.Operation{Fence: &repostate.Fence{}}); err != nil {
				return err
			}
		}
	}
	return nil
}
