package recovery

import (
	"cmp"
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// pinPlanner releases the pins that protect nothing, or something that the copy lacks.
type pinPlanner struct {
	reader *logReader
	drafts *draftSet
}

// releasePins removes the pins whose holder the copy lacks, and makes no pin cover a missing key.
func (p *pinPlanner) releasePins(ctx context.Context) error {
	orphanIDs := make(map[reponame.Name][]uint64)
	for _, d := range p.drafts.listUndamagedDrafts() {
		for _, pin := range d.state.Pins {
			if isOrphan, err := p.fenceUnlessHeld(ctx, d, pin); err != nil {
				return err
			} else if isOrphan {
				d.report.addAction("release the pin of %s, whose log lacks that fork or rename", pin.Holder)
				orphanIDs[d.name] = append(orphanIDs[d.name], pin.ID)
			}
		}
		// The release records that a run has dealt with the rename, so it also names a pin that is already gone.
		for _, rename := range d.listUnresolvedDepartures() {
			if target, err := p.drafts.loadDraft(ctx, rename.Target); err != nil {
				return err
			} else if !target.isDamaged() && !target.hasReceived(rename, d.state) && !slices.Contains(orphanIDs[d.name], rename.pinID) {
				d.report.addAction("give up its rename in slot %d to %s, whose log lacks that", rename.redirectSlot, rename.Target)
				orphanIDs[d.name] = append(orphanIDs[d.name], rename.pinID)
			}
		}
	}
	for _, d := range p.drafts.listUndamagedDrafts() {
		d.releaseIndex = len(d.appended)
		if err := cmp.Or(d.appendUnpin(orphanIDs[d.name], false), p.releaseIncompletePins(ctx, d)); err != nil {
			return err
		}
	}
	return nil
}

func (p *pinPlanner) fenceUnlessHeld(ctx context.Context, owner *draft, pin repostate.Pin) (isOrphan bool, _ error) {
	if pin.Holder == "" {
		return false, nil
	}
	holder, err := p.drafts.loadDraft(ctx, pin.Holder)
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
func (p *pinPlanner) releaseIncompletePins(ctx context.Context, d *draft) error {
	var missing []repostate.RetainedPack
	for _, retained := range d.state.Retained {
		if missingKeys, err := p.reader.inventory.listMissingFiles(ctx, d.listing, retained.Pack); err != nil {
			return err
		} else if len(missingKeys) > 0 && !retained.Pack.IsLFSPrefix() {
			missing = append(missing, retained)
		}
	}
	for _, file := range d.state.RefFiles {
		if isStored, err := p.reader.inventory.hasContent(ctx, d.listing, file.Key, file.Size); err != nil {
			return err
		} else if !isStored {
			missing = append(missing, repostate.RetainedPack{Pack: &repostate.Pack{AddedAt: file.AddedAt}, RemovedAt: file.RemovedAt})
		}
	}
	var deletionIDs, forkIDs []uint64
	for _, pin := range d.state.Pins {
		if deleted := d.deletedStates[pin.ID]; deleted != nil {
			if missingKeys, err := p.reader.inventory.listMissingKeys(ctx, d.listing, deleted); err != nil {
				return err
			} else if len(missingKeys) > 0 {
				d.report.addAction("lose the repository that was deleted in slot %d: %s is missing", pin.Slot, missingKeys[0])
				deletionIDs = append(deletionIDs, pin.ID)
			}
		} else if slices.ContainsFunc(missing, pin.Covers) && (pin.Holder == "" || !p.drafts.byName[pin.Holder].isDamaged()) {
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
	for _, retained := range d.state.Retained {
		d.releasePacks([]*repostate.Pack{retained.Pack})
	}
	d.releasePacks(d.state.DescribeRefFiles())
	return d.appendOperation(repostate.Operation{Unpin: &repostate.Unpin{PinIDs: pinIDs, KeepsLFSPrefixes: keepsLFSPrefixes}})
}
