package collection

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// pinReleaser removes the pins that no fork and no deleted repository needs.
type pinReleaser struct {
	*collection
	// skipsOldPins limits an exhaustive run to the pins that a sweep would check.
	skipsOldPins bool
	// isNarrowingPostponed means that a pin in a source can be narrowed after the grace period.
	isNarrowingPostponed bool
}

// releaseExpiredDeletions removes the pins that keep deleted repositories restorable.
func (c *pinReleaser) releaseExpiredDeletions(ctx context.Context, state *repostate.State) error {
	var expiredPins []repostate.Pin
	var pinIDs []uint64
	for _, pin := range state.Pins {
		if pin.Holder != "" || pin.Slot > c.InitialState.Slot {
			continue
		}
		deletedAt, err := c.ReadSlotTime(ctx, pin.Slot, pin.Time, c.Policy.GetDeletionRetention())
		if err != nil {
			return err
		}
		if slices.Contains(c.Policy.PurgedDeletionSlots, pin.Slot) || job.HasElapsed(c.Policy.GetDeletionRetention(), deletedAt, c.Clock.ReadTime()) {
			c.ReportProgress("releasing the repository that was deleted in slot %d", pin.Slot)
			expiredPins, pinIDs = append(expiredPins, pin), append(pinIDs, pin.ID)
		}
	}
	if err := c.pruner.RecordDeletedObjects(ctx, state, expiredPins); err != nil {
		return err
	}
	return c.releasePins(ctx, pinIDs)
}

// releaseOrphanPins removes the pins of forks that crashed before they were
// created. A pin is checked when its upload is about to be deleted, so a
// template with many forks does not pay for all of them in every collection.
func (c *pinReleaser) releaseOrphanPins(ctx context.Context, state *repostate.State, objects []storedObject) error {
	lowestBase, lowestExpiredBase := state.Slot, state.Slot
	for _, stored := range objects {
		if stored.isManifest {
			lowestBase = min(lowestBase, stored.base)
		}
		if stored.isManifest && stored.isExpired {
			lowestExpiredBase = min(lowestExpiredBase, stored.base)
		}
	}
	checksEveryPin := c.Policy.Exhaustive && !c.skipsOldPins
	// A pin is slightly younger than its upload, hence half the grace period.
	isDue := func(pin repostate.Pin) bool {
		return (pin.Slot > lowestExpiredBase || checksEveryPin) && job.HasElapsed(c.Policy.Grace/2, pin.Time.ToTime(), c.Clock.ReadTime())
	}
	pins := slices.DeleteFunc(slices.Clone(state.Pins), func(pin repostate.Pin) bool {
		mayBeOfRecentRename := pin.Slot <= state.DeletedSlot && !pin.IsLFSOnly && (pin.Slot > lowestBase || checksEveryPin)
		return pin.Holder == "" || !isDue(pin) && !mayBeOfRecentRename
	})
	holders, err := c.syncHolders(ctx, pins)
	if err != nil {
		return err
	}
	var pinIDs []uint64
	for _, pin := range pins {
		if holder := holders[pin.Holder]; holder == nil || repository.IsPinHeld(c.Repository.Name, pin, holder) {
			continue
		}
		if err := cmp.Or(c.consistency.checkUnheldPin(ctx, state, pin), c.consistency.checkDescendants(ctx, pin.Holder)); err != nil {
			return err
		} else if !isDue(pin) {
			continue
		}
		if isOrphan, err := c.fenceUnlessHeld(ctx, pin); err != nil {
			return err
		} else if isOrphan {
			c.ReportProgress("releasing the pin of %s, which does not use it", pin.Holder)
			pinIDs = append(pinIDs, pin.ID)
		}
	}
	return c.releasePins(ctx, pinIDs)
}

// syncHolders reads the state of each holder of pins once. It is nil for a damaged log, whose pins must stay.
func (c *pinReleaser) syncHolders(ctx context.Context, pins []repostate.Pin) (map[reponame.Name]*repostate.State, error) {
	states := make(map[reponame.Name]*repostate.State)
	for _, pin := range pins {
		states[pin.Holder] = nil
	}
	holders, err := job.MapConcurrently(ctx, c.CollectionConcurrency, slices.Sorted(maps.Keys(states)), func(ctx context.Context, name reponame.Name) (lineage.SyncedRepository, error) {
		holder, err := lineage.SyncRepository(ctx, c.Environment, name)
		if errors.Is(err, repostate.ErrDamaged) {
			c.Logger.WarnContext(ctx, "a pin stays, because the log of its holder is damaged", "repository", c.Repository.Name, "holder", name, "error", err)
			holder.State, err = nil, nil
		}
		return holder, err
	})
	if err != nil {
		return nil, err
	}
	for _, holder := range holders {
		states[holder.Name] = holder.State
	}
	return states, nil
}

// fenceUnlessHeld reports whether the holder does not have pin and never will.
// The fence makes the Create of a fork that is only paused fail and start again.
func (c *pinReleaser) fenceUnlessHeld(ctx context.Context, pin repostate.Pin) (isOrphan bool, err error) {
	holder := c.OpenRepository(pin.Holder)
	state, err := holder.Log.ReadState(ctx, repolog.Fresh)
	if err != nil || repository.IsPinHeld(c.Repository.Name, pin, state) {
		return false, err
	}
	if c.Policy.DryRun || state.ValidationFloor > pin.HolderSlot || pin.Kind == repostate.ReplacementPin {
		return true, nil
	}
	if state.Slot < pin.HolderSlot {
		return false, newRecoveryError("the log of %s ends at slot %d, and its pin follows slot %d", pin.Holder, state.Slot, pin.HolderSlot)
	}
	if err := c.SubmitFinal(ctx, holder, repostate.Operation{Fence: &repostate.Fence{ValidationFloor: pin.HolderSlot + 1}}); err != nil {
		return false, err
	}
	return !repository.IsPinHeld(c.Repository.Name, pin, holder.Log.NewCursor().State), nil
}

func (c *pinReleaser) releasePins(ctx context.Context, pinIDs []uint64) error {
	if len(pinIDs) == 0 {
		return nil
	}
	c.Report.ReleasedPinCount += len(pinIDs)
	state, err := c.LoadState(ctx)
	if err != nil {
		return err
	}
	operation := repostate.Operation{Unpin: &repostate.Unpin{PinIDs: pinIDs}}
	// Under a free name, no repository of a running backup needs the packs. But its
	// copy of this log may still have the pins, and the upload leads a sweep to them.
	if !state.Exists() && c.Policy.Grace > 0 && !c.Policy.DryRun {
		_, err := job.SubmitUpload(ctx, c.Repository, operation, nil)
		return err
	}
	if err := c.recordUnpinnedPacks(ctx, lineage.SyncedRepository{Repository: c.Repository, State: state}, pinIDs); err != nil {
		return err
	}
	return c.SubmitFinal(ctx, c.Repository, operation)
}
