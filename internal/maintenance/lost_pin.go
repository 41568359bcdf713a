package maintenance

import (
	"context"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// largeObjectReadSize is the size of one read of a Git LFS object that is copied.
const largeObjectReadSize = 8 << 20

// copyUnpinnedInheritance copies the inherited packs and Git LFS objects if an ancestor lacks the pin that protects them.
// That happens if a backup copied the ancestor's log before a fork or rename, and this log after it.
// The pins are checked while the announcement of the repository's creation is among objects.
func (c *collection) copyUnpinnedInheritance(ctx context.Context, state *repostate.State, objects []storedObject) error {
	isOfCreation := func(stored storedObject) bool { return stored.isManifest && stored.base < state.CreatedSlot }
	sourceIndex := slices.IndexFunc(state.Sources, func(source repostate.Source) bool {
		return slices.ContainsFunc(slices.Concat(state.Packs, state.LFSPrefixes), func(live *repostate.Pack) bool { return live.AddedAt == source.AddedAt })
	})
	if sourceIndex < 0 || !c.policy.Exhaustive && !slices.ContainsFunc(objects, isOfCreation) {
		return nil
	}
	ancestors, err := c.listAncestors(ctx, c.repository.Name, state.Sources[sourceIndex])
	if err != nil || ancestors[len(ancestors)-1].hasPin() {
		return err
	}
	// The pin may have been released after state, by another collection of this repository.
	if current, err := c.repository.Log.ReadState(ctx, repolog.Fresh); err != nil || current.ValidationFloor > state.Slot || !current.NeedsSource(state.Sources[sourceIndex]) {
		return err
	}
	c.reportProgress("copying the inherited objects, for which %s has no pin", ancestors[len(ancestors)-1].Name)
	if c.policy.DryRun {
		return nil
	}
	inherited, _ := splitPacks(state.Packs, state.IsInherited)
	if err := c.copyInheritedPacks(ctx, state, inherited); err != nil {
		return err
	}
	return c.copyInheritedLargeObjects(ctx, state)
}

func (c *collection) copyInheritedLargeObjects(ctx context.Context, state *repostate.State) error {
	inherited, _ := splitPacks(state.LFSPrefixes, state.IsInherited)
	isInherited, ownPrefix := repostate.NewKeySet(inherited), keys.GetLFSPrefix(c.repository.Name, state.CreatedSlot)
	var copies []repostate.LargeObject
	for largeObject := range state.LargeObjects.All() {
		if isInherited[largeObject.LFSPrefix] {
			if err := c.copyLargeObject(ctx, largeObject, ownPrefix); err != nil {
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
	_, err := submitUpload(ctx, c.repository, operation, nil)
	return err
}

func (c *collection) copyLargeObject(ctx context.Context, original repostate.LargeObject, destinationPrefix string) error {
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
	return c.options.Store.Put(ctx, destinationPrefix+original.OID, spool.NewReader())
}
