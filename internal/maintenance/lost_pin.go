package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// largeObjectReadSize is the size of one read of a Git LFS object that is copied.
const largeObjectReadSize = 8 << 20

// recoverLostPins protects what the name's repositories have inherited, if an ancestor lacks their pin.
// That happens if a backup copied the ancestor's log before a fork or rename, and this log after it.
// The pins are checked while the announcement of the last creation is among objects.
func (c *collection) recoverLostPins(ctx context.Context, state *repostate.State, objects []storedObject) error {
	isOfCreation := func(stored storedObject) bool { return stored.isManifest && stored.base < state.CreatedSlot }
	if !c.policy.Exhaustive && !slices.ContainsFunc(objects, isOfCreation) {
		return nil
	}
	return c.recoverSources(ctx, state)
}

func (c *collection) recoverSources(ctx context.Context, state *repostate.State) error {
	cache := stateCache{}
	for _, source := range state.Sources {
		var err error
		if state.NeedsSource(source) {
			err = c.recoverLostPin(ctx, cache, source)
		} else if !source.IsLFSOnly {
			err = c.reserveUnusedPinID(ctx, cache, state, source)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// recoverLostPin adds a replacement pin, and copies what is live of source.
func (c *collection) recoverLostPin(ctx context.Context, cache stateCache, source repostate.Source) error {
	ancestors, err := c.listAncestors(ctx, cache, source)
	if errors.Is(err, repostate.ErrDamaged) { // No collection deletes a pack of that ancestor either.
		return nil
	}
	if err != nil || !ancestors[len(ancestors)-1].hasLostPin() {
		return err
	}
	clear(cache)
	c.hasLostPin = true
	// Another collection of this name may just have released the pin.
	state, err := c.repository.Log.ReadState(ctx, repolog.Fresh)
	if err != nil || !state.NeedsSource(source) {
		return err
	}
	if len(ancestors) > 1 && !usesInheritedPacksOf(ancestors[len(ancestors)-2].state, state) {
		return nil
	}
	c.reportProgress("protecting the inherited objects, whose pin %s has lost", ancestors[len(ancestors)-1].Name)
	if c.policy.DryRun {
		return nil
	}
	if err := c.reserveLostPinID(ctx, source, ancestors[0]); err != nil {
		return err
	}
	if err := c.replaceLostPin(ctx, state, source, ancestors[0]); err != nil {
		return err
	}
	isFromSource := func(live *repostate.Pack) bool { return live.AddedAt == source.AddedAt }
	if inherited, _ := splitPacks(state.Packs, isFromSource); len(inherited) > 0 {
		// The source's collection may copy them at the same time, and keeps them until a copy has succeeded.
		err = ignoreSuperseded(c.copyInheritedPacks(ctx, state, inherited))
	}
	if err == nil && slices.ContainsFunc(state.LFSPrefixes, isFromSource) {
		err = c.copyInheritedLargeObjects(ctx, state)
	}
	return err
}

// replaceLostPin keeps a deleted repository restorable, and lets a purge of the source find this name.
func (c *collection) replaceLostPin(ctx context.Context, state *repostate.State, source repostate.Source, origin ancestor) error {
	if origin.hasPin() {
		return nil
	}
	err := c.recordLinks(ctx, state, source)
	if err == nil && origin.state.Exists() && !c.isRetainedOnlyForOrigin(state, source, origin.state) {
		operation := repostate.Operation{ValidatedAt: origin.state.Slot, AddPin: repository.NewReplacementPin(c.repository.Name, source)}
		_, err = submitUpload(ctx, origin.Repository, operation, nil)
	}
	return err
}

// isRetainedOnlyForOrigin reports whether nothing from source is live in state, and source.Name holds every pin that covers it,
// as after the rename of a fork to that name. originState protects what it needs itself, and a replacement pin would form a cycle.
func (c *collection) isRetainedOnlyForOrigin(state *repostate.State, source repostate.Source, originState *repostate.State) bool {
	isFromSource := func(protected *repostate.Pack) bool { return protected.AddedAt == source.AddedAt }
	otherPins := slices.DeleteFunc(slices.Clone(state.Pins), func(pin repostate.Pin) bool {
		return pin.Holder == source.Name && c.isPinHeld(originState, pin)
	})
	hasOtherPin := func(retained repostate.RetainedPack) bool {
		return isFromSource(retained.Pack) && slices.ContainsFunc(otherPins, func(pin repostate.Pin) bool { return pin.Covers(retained) })
	}
	return !slices.ContainsFunc(slices.Concat(state.Packs, state.LFSPrefixes), isFromSource) && !slices.ContainsFunc(state.Retained, hasOtherPin)
}

// usesInheritedPacksOf reports whether a live pack or Git LFS object of descendant is one that ancestor has inherited too.
func usesInheritedPacksOf(ancestor, descendant *repostate.State) bool {
	isLive := repostate.NewKeySet(descendant.Packs)
	for largeObject := range descendant.LargeObjects.All() {
		isLive[largeObject.LFSPrefix] = true
	}
	return slices.ContainsFunc(ancestor.GetProtectedPacks(), func(protected *repostate.Pack) bool {
		return isLive[protected.Key] && ancestor.IsInherited(protected)
	})
}

func (c *collection) copyInheritedLargeObjects(ctx context.Context, state *repostate.State) error {
	inherited, _ := splitPacks(state.LFSPrefixes, state.IsInherited)
	isInherited, ownPrefix := repostate.NewKeySet(inherited), keys.GetLFSPrefix(c.repository.Name, state.CreatedSlot)
	writer, err := c.repository.OpenLargeObjectWriter(ctx, c.options.Store, state.Slot)
	if err != nil {
		return err
	}
	defer writer.Close(ctx)
	var copies []repostate.LargeObject
	for largeObject := range state.LargeObjects.All() {
		if isInherited[largeObject.LFSPrefix] {
			if err := c.copyLargeObject(ctx, writer, largeObject, ownPrefix); err != nil {
				return fmt.Errorf("copy Git LFS object %s: %w", largeObject.OID, err)
			}
			copies = append(copies, repostate.LargeObject{OID: largeObject.OID, Size: largeObject.Size, LFSPrefix: ownPrefix})
		}
	}
	if len(copies) == 0 {
		return nil
	}
	operation := repostate.Operation{ValidatedAt: c.getState().Slot, AddLargeObjects: &repostate.AddLargeObjects{Objects: copies}}
	operation.SetObservedSlot(state.Slot)
	_, err = submitUpload(ctx, c.repository, operation, nil)
	return err
}

func (c *collection) copyLargeObject(ctx context.Context, writer *repository.LargeObjectWriter, original repostate.LargeObject, destinationPrefix string) error {
	spool := pack.NewSpool(c.options.SpoolDirectory)
	defer spool.Close()
	for offset := int64(0); offset < original.Size; offset += largeObjectReadSize {
		data, err := c.options.Store.Get(ctx, original.LFSPrefix+original.OID, objstore.Range{Offset: offset, Length: largeObjectReadSize})
		if err != nil {
			return err
		}
		if _, err := spool.Write(data); err != nil {
			return err
		}
	}
	if spool.Size() != original.Size {
		return fmt.Errorf("read %d bytes, expected %d", spool.Size(), original.Size)
	}
	return writer.PutObject(ctx, destinationPrefix+original.OID, spool.NewReader())
}
