package logreader

import "context"

// UnloadBlocks frees the blocks of refs that only the cached state holds. It sends no request.
func (r *Refs) UnloadBlocks() { r.applier.applied.unloadBlocks() }

// StartReload replaces the cached state by its equal on a newer ref table, if one is stored, which frees the changed refs that this holds.
// It never replays a long log: the state then stays as it is.
func (r *Refs) StartReload() {
	if !r.applier.reloadPermit.TryAcquire(1) {
		return
	}
	r.runtime.StartTask(func(ctx context.Context) {
		defer r.applier.reloadPermit.Release(1)
		listing, err := r.store.ReadListing(ctx)
		state := r.applier.applied.getState()
		if err != nil || listing.FindFullCheckpointBefore(state.Slot+1) <= state.Refs.GetTableSlot() {
			return
		}
		if state, isReloading := r.applier.applied.beginReload(state.Refs.GetTableSlot()); isReloading {
			reloaded, err := r.history.LoadStateNearCheckpoint(ctx, state.Slot)
			if err != nil {
				reloaded = nil // The cached state is still valid.
			}
			r.applier.applied.endReload(reloaded)
		}
	})
}
