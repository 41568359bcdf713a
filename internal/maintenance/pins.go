package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// releaseExpiredDeletions removes the pins that keep deleted repositories restorable.
func (c *collection) releaseExpiredDeletions(ctx context.Context, state *repostate.State) error {
	var expiredPins []repostate.Pin
	var pinIDs []uint64
	for _, pin := range state.Pins {
		if pin.Holder == "" && pin.Slot <= c.initialState.Slot && hasElapsed(c.policy.getDeletionRetention(), pin.Time.ToTime(), c.readTime()) {
			c.reportProgress("releasing the repository that was deleted in slot %d", pin.Slot)
			expiredPins, pinIDs = append(expiredPins, pin), append(pinIDs, pin.ID)
		}
	}
	if err := c.recordDeletedObjects(ctx, state, expiredPins); err != nil {
		return err
	}
	return c.releasePins(ctx, pinIDs)
}

// releaseOrphanPins removes the pins of forks that crashed before they were
// created. A pin is checked when its announcement is about to be deleted, so a
// template with many forks does not pay for all of them in every collection.
// It returns objects without those that must stay with such a pin.
func (c *collection) releaseOrphanPins(ctx context.Context, state *repostate.State, objects []storedObject) ([]storedObject, error) {
	lowestBase, lowestExpiredBase := state.Slot, state.Slot
	for _, stored := range objects {
		if stored.isManifest {
			lowestBase = min(lowestBase, stored.base)
		}
		if stored.isManifest && stored.isExpired {
			lowestExpiredBase = min(lowestExpiredBase, stored.base)
		}
	}
	pins := slices.DeleteFunc(slices.Clone(state.Pins), func(pin repostate.Pin) bool {
		return pin.Holder == "" || pin.Slot <= lowestBase && pin.Holder != state.RenameTarget && !c.policy.Exhaustive
	})
	holderStates := c.syncRenameCandidates(ctx, state, pins)
	var duePins []repostate.Pin
	for _, pin := range pins {
		if holderState := holderStates[pin.Holder]; holderState == nil || !c.isPinHeld(holderState, pin) {
			delete(holderStates, pin.Holder) // recoverRenameTarget may write to its log.
			if err := c.recoverRenameTarget(ctx, state, pin); errors.Is(err, repository.ErrRenameTargetTaken) {
				objects, c.blockedRenameErr = omitPinAnnouncements(objects, pin), err
				continue
			} else if err != nil {
				return nil, err
			}
		}
		// A pin is slightly younger than its announcement, hence half the grace period.
		if pin.Slot <= lowestExpiredBase && !c.policy.Exhaustive || !hasElapsed(c.policy.Grace/2, pin.Time.ToTime(), c.readTime()) {
			continue
		}
		duePins = append(duePins, pin)
	}
	return c.releaseUnheldPins(ctx, duePins, objects)
}

// releaseUnheldPins removes the orphans among pins, and returns objects as releaseOrphanPins does.
func (c *collection) releaseUnheldPins(ctx context.Context, pins []repostate.Pin, objects []storedObject) ([]storedObject, error) {
	isHeld, err := mapConcurrently(ctx, c.options.CollectionConcurrency, pins, func(ctx context.Context, pin repostate.Pin) (bool, error) {
		state, err := c.options.OpenRepository(pin.Holder).Log.ReadState(ctx, repolog.Fresh)
		return err == nil && c.isPinHeld(state, pin), err
	})
	if err != nil {
		return nil, err
	}
	var pinIDs []uint64
	for index, pin := range pins {
		if isHeld[index] {
			continue
		}
		isOrphan, err := c.fenceUnlessHeld(ctx, pin)
		if errors.Is(err, errFenceLimit) && !c.policy.isPartOfPurge() {
			objects = omitPinAnnouncements(objects, pin)
			continue
		}
		if err == nil && isOrphan {
			objects, isOrphan, err = c.confirmOrphanPin(ctx, pin, objects)
		}
		if err != nil {
			return nil, err
		}
		if isOrphan {
			c.reportProgress("releasing the pin of %s, which does not use it", pin.Holder)
			pinIDs = append(pinIDs, pin.ID)
		}
	}
	return objects, c.releasePins(ctx, pinIDs)
}

// omitPinAnnouncements keeps the announcement of pin from deletion, so that it causes the next check of pin.
func omitPinAnnouncements(objects []storedObject, pin repostate.Pin) []storedObject {
	return slices.DeleteFunc(objects, func(stored storedObject) bool { return stored.isManifest && stored.base < pin.Slot })
}

var errFenceLimit = errors.New("one collection has reached its limit of fences")

// fenceUnlessHeld reports whether the holder does not have pin and never will.
// The fence makes the Create of a fork that is only paused fail and start again.
func (c *collection) fenceUnlessHeld(ctx context.Context, pin repostate.Pin) (isOrphan bool, err error) {
	holder := c.options.OpenRepository(pin.Holder)
	state, err := holder.Log.ReadState(ctx, repolog.Fresh)
	if err != nil || c.isPinHeld(state, pin) {
		return false, err
	}
	if c.policy.DryRun || state.ValidationFloor > pin.HolderSlot || repository.IsReplacementPin(pin) {
		return true, nil
	}
	// A fence cannot pass its own slot, so a restored log that ends before pin.HolderSlot needs several.
	for fenceCount := 0; state.ValidationFloor <= pin.HolderSlot; fenceCount++ {
		if fenceCount == maxPurgeAdvancedSlotCount || fenceCount == maxAdvancedSlotCount && !c.policy.isPartOfPurge() {
			return false, fmt.Errorf("%w: the log of %s ends at slot %d, and its pin needs slot %d; run the purge again", errFenceLimit, pin.Holder, state.Slot, pin.HolderSlot)
		}
		if err := c.submitFinal(ctx, holder, repostate.Operation{Fence: &repostate.Fence{ValidationFloor: pin.HolderSlot + 1}}); err != nil {
			return false, err
		}
		state = holder.Log.NewCursor().State
	}
	return !c.isPinHeld(state, pin), nil
}

func (c *collection) isPinHeld(holderState *repostate.State, pin repostate.Pin) bool {
	return slices.ContainsFunc(holderState.Sources, func(source repostate.Source) bool {
		return source.Name == c.repository.Name && repository.IsPinOfSource(pin, pin.Holder, holderState, source)
	})
}

func (c *collection) releasePins(ctx context.Context, pinIDs []uint64) error {
	if len(pinIDs) == 0 {
		return nil
	}
	c.report.ReleasedPinCount += len(pinIDs)
	state, operation := c.getState(), repostate.Operation{Unpin: &repostate.Unpin{PinIDs: pinIDs}}
	// Under a free name, no repository of a running backup needs the packs. But its
	// copy of this log may still have the pins, and the announcement leads a sweep to them.
	if !state.Exists() && c.policy.Grace > 0 && !c.policy.DryRun {
		_, err := submitUpload(ctx, c.repository, operation, nil)
		return err
	}
	if err := c.recordUnpinnedPacks(ctx, syncedRepository{c.repository, state}, pinIDs); err != nil {
		return err
	}
	return c.submitFinal(ctx, c.repository, operation)
}
