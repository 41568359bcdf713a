package recovery

import (
	"cmp"
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// releasePins removes the pins whose holder the copy lacks, and makes no pin cover a missing key.
func (p *planner) releasePins(ctx context.Context) error {
	orphanIDs := make(map[reponame.Name][]uint64)
	for _, d := range p.listUndamagedDrafts() {
		for _, pin := range d.state.Pins {
			if isOrphan, err := p.fenceUnlessHeld(ctx, d, pin); err != nil {
				return err
			} else if isOrphan {
				d.report.addAction("release the pin of %s, whose log lacks that fork or rename", pin.Holder)
				orphanIDs[d.name] = append(orphanIDs[d.name], pin.ID)
			}
		}
	}
	for _, d := range p.listUndamagedDrafts() {
		d.releaseIndex = len(d.appended)
		if err := cmp.Or(d.appendUnpin(orphanIDs[d.name], false), p.releaseIncompletePins(ctx, d)); err != nil {
			return err
		}
	}
	return nil
}

func (p *planner) fenceUnlessHeld(ctx context.Context, owner *draft, pin repostate.Pin) (isOrphan bool, _ error) {
	if pin.Holder == "" {
		return false, nil
	}
	holder, err := p.loadDraft(ctx, pin.Holder)
	if err != nil || holder.isDamaged() || repository.IsPinHeld(owner.name, pin, holder.state) {
		return false, err
	}
	if pin.Kind == repostate.ReplacementPin || holder.state.ValidationFloor > pin.HolderSlot {
		return true, nil
	}
	return true, holder.fencePast(pin.HolderSlot)
}

// releaseIncompletePins gives up each deleted repository that lacks a key. A fork's pin stays without its packs,
// since redirects and purges follow it. The fork gets links for the packs that it still needs.
func (p *planner) releaseIncompletePins(ctx context.Context, d *draft) error {
	var missing []repostate.RetainedPack
	for _, retained := range d.state.Retained {
		if isStored, err := p.inventory.hasContent(ctx, d.listing, retained.Pack.Key, retained.Pack.Size); err != nil {
			return err
		} else if !isStored && !retained.Pack.IsLFSPrefix() {
			missing = append(missing, retained)
		}
	}
	var deletionIDs, forkIDs []uint64
	for _, pin := range d.state.Pins {
		if deleted := d.deletedStates[pin.ID]; deleted != nil {
			if missingKeys, err := p.inventory.listMissingKeys(ctx, d.listing, deleted); err != nil {
				return err
			} else if len(missingKeys) > 0 {
				d.report.addAction("lose the repository that was deleted in slot %d: %s is missing", pin.Slot, missingKeys[0])
				deletionIDs = append(deletionIDs, pin.ID)
			}
		} else if slices.ContainsFunc(missing, pin.Covers) && (pin.Holder == "" || !p.drafts[pin.Holder].isDamaged()) {
			d.report.addAction("release the packs of the pin of %s, since some are missing", pin.Holder)
			forkIDs = append(forkIDs, pin.ID)
		}
	}
	return cmp.Or(d.appendUnpin(deletionIDs, false), d.appendUnpin(forkIDs, true))
}

func (d *draft) appendUnpin(pinIDs []uint64, keepsLFSPrefixes bool) error {
	if len(pinIDs) == 0 {
		return nil
	}
	return d.appendOperation(repostate.Operation{Unpin: &repostate.Unpin{PinIDs: pinIDs, KeepsLFSPrefixes: keepsLFSPrefixes}})
}

// linkUnpinnedHolders plans the links that take the place of each pin that the copy lacks.
func (p *planner) linkUnpinnedHolders(ctx context.Context) error {
	for _, holder := range p.listDrafts() {
		for _, source := range holder.state.Sources {
			origin, err := p.loadDraft(ctx, source.Name)
			if err != nil {
				return err
			}
			if links := p.storedLinks.ListMissing(origin.state, holder.name, holder.state, source); len(links) > 0 {
				holder.report.addAction("protect what it inherited from %s, whose log lacks its pin", source.Name)
				holder.links = append(holder.links, links...)
			}
			// A purge takes a repository that was created after the pin's sequence number for unrelated to holder.
			if !origin.isDamaged() && !origin.lacksWholeLog() {
				if err := origin.extendToSequence(source.PinID); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
