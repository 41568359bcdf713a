package collection

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// narrowSourcePins limits each pin of a fork to the inherited packs that state still has, a grace period after a pruning has dropped
// the others. That set only shrinks, so the Unpin is safe after any delay. A crash leaves the upload that has led to this collection.
func (c *pinReleaser) narrowSourcePins(ctx context.Context, state *repostate.State) error {
	c.isNarrowingPostponed = false
	for _, source := range state.Sources {
		if state.ValidationFloor == 0 || source.IsLFSOnly || state.CanReleaseSource(source) { // Every pruning raises that floor.
			continue
		}
		if err := c.narrowSourcePin(ctx, state, source); err != nil && !errors.Is(err, repostate.ErrDamaged) { // A damaged log keeps its pins.
			return err
		}
	}
	return nil
}

func (c *pinReleaser) narrowSourcePin(ctx context.Context, state *repostate.State, source repostate.Source) error {
	origin, err := lineage.SyncRepository(ctx, c.Environment, source.Name)
	if err != nil {
		return err
	}
	used := state.GetInheritedPacks(source)
	if pin, _ := origin.State.GetPin(source.PinID); !repository.HasCompletePin(origin.State, c.Repository.Name, state, source) || !coversOtherPacks(origin.State, pin, used) {
		return nil
	}
	// The recovery of a rename, and the record of a transfer, need every pack of its pin.
	incarnations, err := c.Repository.NameHistory.LoadRepositoryIDs(ctx, state)
	if incarnation, isFound := incarnations.FindBySequence(source.AddedAt); err != nil || !isFound || incarnation.IsRenameTarget {
		return err
	}
	if isWithinGrace, err := c.hasRecentlyDroppedInheritedPack(ctx, state); err != nil || isWithinGrace {
		c.isNarrowingPostponed = true
		return err
	}
	c.ReportProgress("narrowing the pin in %s", source.Name)
	if err := c.checkReportedSlots(source.Name); err != nil || c.Policy.DryRun {
		return err
	}
	unpin := &repostate.Unpin{PinIDs: []uint64{source.PinID}, KeepsLFSPrefixes: true, KeptPacks: used, HolderSlot: state.Slot}
	if err := c.recordUnpinnedPacks(ctx, origin, unpin.PinIDs); err != nil {
		return err
	}
	_, err = job.SubmitUpload(ctx, origin.Repository, repostate.Operation{Unpin: unpin}, nil) // Its upload leads a sweep to the source's garbage.
	return err
}

// unsealNarrowedCohorts frees the sealed packs of a deleted or renamed repository that the narrowed pins of its forks omit.
func (c *pinReleaser) unsealNarrowedCohorts(ctx context.Context) error {
	state, err := c.LoadState(ctx)
	if err != nil {
		return err
	}
	placeholders := state.ListCohortsOfNarrowedPins()
	if len(placeholders) == 0 || c.Policy.DryRun {
		return nil
	}
	var pinIDs []uint64
	for _, pin := range state.Pins {
		if pin.KeptPacks != "" {
			pinIDs = append(pinIDs, pin.ID)
		}
	}
	if err := c.recordUnpinnedPacks(ctx, lineage.SyncedRepository{Repository: c.Repository, State: state}, pinIDs); err != nil {
		return err
	}
	return job.UnsealCohorts(ctx, c.Repository, state.Slot, placeholders)
}

// coversOtherPacks reports whether pin covers more than used, a subset of its packs.
func coversOtherPacks(origin *repostate.State, pin repostate.Pin, used repostate.PackSet) bool {
	if pin.KeptPacks != "" {
		return pin.KeptPacks != used
	}
	isReleased := func(retained repostate.RetainedPack) bool {
		return pin.Covers(retained) && !retained.Pack.IsLFSPrefix() && !used.ContainsPack(retained.Pack)
	}
	return slices.ContainsFunc(origin.Retained, isReleased) || slices.ContainsFunc(origin.Packs, func(live *repostate.Pack) bool {
		return isReleased(repostate.RetainedPack{Pack: live, RemovedAt: math.MaxUint64})
	})
}

// hasRecentlyDroppedInheritedPack reports whether a pack of another name stopped being live or pinned within the grace period.
func (c *pinReleaser) hasRecentlyDroppedInheritedPack(ctx context.Context, state *repostate.State) (isWithinGrace bool, _ error) {
	err := c.visitRecentRetirements(ctx, 1, state.Slot, func(key string) {
		owner, _ := keys.ParseRepository(key)
		isWithinGrace = isWithinGrace || owner != c.Repository.Name
	})
	return isWithinGrace, err
}
