package maintenance

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A fork keeps the ID of a lost pin, and release 0.2.0 unpins that ID whoever holds
// it. So nothing else may depend on it. See journal/bug-old-release-unpins-other-fork.md.

// fenceBatchSize is the number of fences that are submitted at once, and so can share a slot.
const fenceBatchSize = 256

// reserveUnusedPinID is reserveLostPinID for a source of which nothing is live or pinned.
func (c *collection) reserveUnusedPinID(ctx context.Context, cache stateCache, state *repostate.State, source repostate.Source) error {
	origin, err := c.loadAncestor(ctx, cache, syncedRepository{c.repository, state}, source)
	if errors.Is(err, repostate.ErrDamaged) {
		return nil
	} else if err != nil || !origin.hasLostPin() {
		return err
	}
	clear(cache)
	return c.reserveLostPinID(ctx, source, origin)
}

// reserveLostPinID raises the sequence number of origin to source.PinID, so that no later pin gets that ID.
// If another pin has it already, its holder gets a replacement pin.
func (c *collection) reserveLostPinID(ctx context.Context, source repostate.Source, origin ancestor) error {
	if !origin.hasLostPin() || c.policy.DryRun {
		return nil
	}
	submitFence := func(ctx context.Context, _ struct{}) (string, error) {
		result, err := submitUpload(ctx, origin.Repository, repostate.Operation{Fence: &repostate.Fence{}}, nil)
		return result.UploadKey, err
	}
	state := origin.state
	for ; state.Sequence < source.PinID; state = origin.Log.NewCursor().State {
		uploadKeys, err := mapConcurrently(ctx, fenceBatchSize, make([]struct{}, min(fenceBatchSize, source.PinID-state.Sequence)), submitFence)
		if err == nil {
			err = c.deleteKeys(ctx, uploadKeys)
		}
		if err != nil {
			return err
		}
	}
	pin, _ := state.GetPin(source.PinID)
	if pin.Holder == "" || pin.IsLFSOnly || !state.Exists() {
		return nil
	}
	return c.duplicatePin(ctx, syncedRepository{origin.Repository, state}, pin)
}

// duplicatePin adds a replacement pin for the holder of pin, unless that has a later one. The holder then copies its inherited packs.
func (c *collection) duplicatePin(ctx context.Context, origin syncedRepository, pin repostate.Pin) error {
	holder, err := c.syncRepository(ctx, pin.Holder)
	if err != nil {
		return err
	}
	for _, source := range holder.state.Sources {
		pins := repository.ListPinsOfSource(origin.state, holder.Name, holder.state, source)
		if source.Name == origin.Name && len(pins) > 0 && pins[len(pins)-1] == pin {
			operation := repostate.Operation{ValidatedAt: origin.state.Slot, AddPin: repository.NewReplacementPin(holder.Name, source)}
			_, err = submitUpload(ctx, origin.Repository, operation, nil)
			return err
		}
	}
	return nil
}
