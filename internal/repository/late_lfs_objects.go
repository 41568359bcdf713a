package repository

import (
	"context"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// DeleteLateLFSObjects takes Git LFS objects that the caller may have stored for the repository of slot, and failed to register.
// It deletes them if that repository is gone and no pin keeps their prefix, because a purge may have ended before they were stored.
func (r *Repository) DeleteLateLFSObjects(ctx context.Context, store objstore.Store, slot uint64, lfsObjects ...repostate.LFSObject) error {
	state, err := r.readFreshState(ctx)
	if err != nil || state.DeletedSlot <= slot {
		return err
	}
	var storeKeys []string
	isProtected := repostate.NewKeySet(state.ListPackEntries())
	for _, lfsObject := range lfsObjects {
		if !isProtected[lfsObject.GetDirectory()] {
			storeKeys = append(storeKeys, lfsObject.LFSPrefix+lfsObject.OID)
		}
	}
	return store.Delete(ctx, storeKeys...)
}
