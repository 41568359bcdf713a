package recovery

import (
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// version is a state of a repository under one of its names. A rename or a restore continues a repository in other slots.
type version struct {
	draft *draft
	state *repostate.State
}

// undoneRange holds the slots after afterSlot through that of end, whose changes the recreated repository lacks.
type undoneRange struct {
	draft     *draft
	afterSlot uint64
	end       *repostate.State
}

func (r undoneRange) excludesSlot(slot uint64) bool { return slot <= r.afterSlot || slot > r.end.Slot }

// listKeys returns the packs and Git LFS prefixes that are live at the end of r, or have become live in it.
func (r undoneRange) listKeys() []string {
	liveKeys := listLiveKeys(r.end)
	for key, added := range r.draft.head.additions {
		if !r.excludesSlot(added.slot) {
			liveKeys = append(liveKeys, getProtectionKey(key))
		}
	}
	return liveKeys
}

func listLiveKeys(state *repostate.State) []string {
	return slices.Collect(maps.Keys(repostate.NewKeySet(slices.Concat(state.Packs, state.LFSPrefixes))))
}

// versionFinder follows a repository back through its renames and restores.
type versionFinder struct {
	reader  *logReader
	scanner *scanner
	drafts  *draftSet
}

// findCompleteVersion returns the last version through newest whose live keys the copy has, or the zero value.
// undone holds the ranges of slots after it, newest first.
func (v *versionFinder) findCompleteVersion(ctx context.Context, newest version) (_ version, undone []undoneRange, _ error) {
	for current := newest; current.draft != nil; {
		d, end := current.draft, current.state
		if missingKeys, err := v.reader.inventory.listMissingKeys(ctx, d.listing, end); err != nil || len(missingKeys) == 0 && !end.IsIncomplete {
			return current, undone, err
		}
		complete, _, err := v.scanner.findCompleteState(ctx, d.listing, end.Slot-1, nil)
		if err != nil {
			return version{}, nil, err
		} else if complete.Exists() && complete.CreatedSlot == end.CreatedSlot {
			return version{d, complete}, append(undone, undoneRange{d, complete.Slot, end}), nil
		}
		undone = append(undone, undoneRange{d, end.CreatedSlot - 1, end})
		if current, err = v.findPredecessor(ctx, current); err != nil {
			return version{}, nil, err
		}
	}
	return version{}, undone, nil
}

// findPredecessor returns the version that a restore or a rename has continued as current, or the zero value.
func (v *versionFinder) findPredecessor(ctx context.Context, current version) (version, error) {
	if deleted := current.draft.deletedStates[current.draft.restoredPinIDs[current.state.CreatedSlot]]; deleted != nil {
		return version{current.draft, deleted}, nil
	} else if current.state.RenamedFrom == "" {
		return version{}, nil
	}
	former, err := v.drafts.loadDraft(ctx, current.state.RenamedFrom)
	if err != nil {
		return version{}, err
	}
	index := slices.IndexFunc(former.head.departures, func(rename departure) bool { return rename.IsOriginOf(current.state.Settings) })
	if index < 0 || former.head.departures[index].redirectSlot > former.lastValidSlot { // The former name keeps the repository.
		return version{}, nil
	}
	frozen, err := v.reader.loadFrozenState(ctx, former.listing, former.head.departures[index])
	if frozen == nil {
		return version{}, err
	}
	return version{former, frozen}, nil
}

// dropUndoneRanges adds the changes of refs and settings in undone to the reports of their names, and releases their packs.
func (v *versionFinder) dropUndoneRanges(ctx context.Context, undone []undoneRange, rename departure) error {
	for _, dropped := range undone {
		d := dropped.draft
		d.report.addAction("lose the changes after slot %d of the repository that was renamed to %s, since a key is missing", dropped.afterSlot, rename.Target)
		d.releasedKeys = append(d.releasedKeys, dropped.listKeys()...)
		err := v.reader.visitIntactRecords(ctx, d.listing, slices.DeleteFunc(slices.Clone(d.slots), dropped.excludesSlot), func(record *repostate.SlotRecord) {
			d.report.addLostLFSObjects(record)
			d.report.Lost = append(d.report.Lost, slices.DeleteFunc(listUserChanges(record), func(event logevent.Event) bool {
				return event.Kind != "push" && event.Kind != "configure"
			})...)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// keepFormerPacks marks the owners of the packs that no pin protects, and that a later run would restore or save for the damaged target of a rename.
func (v *versionFinder) keepFormerPacks(ctx context.Context) error {
	isProtected, err := v.drafts.listProtectedKeys(ctx)
	if err != nil {
		return err
	}
	for _, source := range v.drafts.listDrafts() {
		for _, rename := range source.head.listUnresolvedDepartures() {
			target, err := v.drafts.loadDraft(ctx, rename.Target)
			if err == nil && target.isDamaged() {
				err = v.markUnprotectedOwners(ctx, source, rename, isProtected)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (v *versionFinder) markUnprotectedOwners(ctx context.Context, source *draft, rename departure, isProtected map[string]bool) error {
	frozen, err := v.reader.loadFrozenState(ctx, source.listing, rename)
	if frozen == nil {
		return err
	}
	complete, undone, err := v.findCompleteVersion(ctx, version{source, frozen})
	if err != nil {
		return err
	}
	var neededKeys []string
	if complete.state != nil {
		neededKeys = listLiveKeys(complete.state)
	}
	for _, dropped := range undone {
		neededKeys = append(neededKeys, dropped.listKeys()...)
	}
	for _, key := range source.attachments.appendAttachmentKeys(neededKeys) {
		if owner, err := v.drafts.loadOwner(ctx, key); err != nil {
			return err
		} else if !isProtected[key] && len(owner.listFiles(key)) > 0 {
			v.drafts.byName[rename.Target].needsFormerPacks, owner.hasFormerPacks = true, true
		}
	}
	return nil
}
