package collection

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// deleteErasedCheckpoints deletes the checkpoints from before the last erasure of state, which the network may have delayed past it.
func (c *collection) deleteErasedCheckpoints(ctx context.Context, state *repostate.State) error {
	if state.LastReset.LastErasureSlot == 0 {
		return nil
	}
	var storeKeys []string
	for info, err := range objstore.ListAll(ctx, c.Store, objstore.ListQuery{Prefix: keys.GetCheckpointsPrefix(c.Repository.Name)}) {
		if err != nil {
			return err
		}
		slot, isKnown := keys.ParseRefTableKey(info.Key)
		if checkpoint, isCheckpoint := keys.ParseCheckpointKey(info.Key); isCheckpoint {
			slot, isKnown = checkpoint.Slot, true
		}
		if isKnown && state.LastReset.ErasesSlot(slot) {
			storeKeys = append(storeKeys, info.Key)
		}
	}
	latest, err := c.Repository.Log.History.Checkpoints.TryReadLatestCheckpoint(ctx)
	if errors.Is(err, repostate.ErrDamaged) || err == nil && state.LastReset.ErasesSlot(latest.Metadata.Slot) {
		storeKeys = append(storeKeys, keys.GetLatestKey(c.Repository.Name))
	} else if err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return err
	}
	return c.deleteKeys(ctx, storeKeys)
}
