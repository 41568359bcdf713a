package maintenance

import (
	"context"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// markHeadBeforeDeletion stores a head marker if storeKeys has an upload, which
// may be all that shows a backup that the log has changed. See journal/backup.md.
func (c *collection) markHeadBeforeDeletion(ctx context.Context, storeKeys []string) error {
	state := c.getState()
	isUploadKey := func(key string) bool { return strings.HasPrefix(key, keys.UploadsRoot) }
	if state.Slot == c.markedSlot || !slices.ContainsFunc(storeKeys, isUploadKey) {
		return nil
	}
	err := c.putHeadMarker(ctx, c.repository.Name, state)
	if err == nil {
		c.markedSlot = state.Slot
	}
	return err
}

// putHeadMarker stores the marker of state, and then deletes those of earlier slots.
func (m *Maintainer) putHeadMarker(ctx context.Context, name reponame.Name, state *repostate.State) error {
	store, hash := m.options.Store, state.GetPosition().Hash
	if err := store.Put(ctx, keys.GetHeadKey(name, state.Slot, [4]byte(hash[:])), objstore.NewBody(nil)); err != nil {
		return err
	}
	var earlierKeys []string
	for info, err := range objstore.ListAll(ctx, store, objstore.ListQuery{Prefix: keys.GetPrefix(keys.HeadsRoot, name)}) {
		if err != nil {
			return err
		}
		if slot, ok := keys.ParseHeadKey(info.Key); ok && slot < state.Slot {
			earlierKeys = append(earlierKeys, info.Key)
		}
	}
	return store.Delete(ctx, earlierKeys...)
}
