package recovery

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// version is a state of a repository under one of its names. A rename or a restore continues a repository in other slots.
type version struct {
	draft *draft
	state *repostate.State
}

// undoneRange holds the slots after afterSlot through lastSlot, whose changes the recreated repository lacks.
type undoneRange struct {
	draft               *draft
	afterSlot, lastSlot uint64
}

// findCompleteVersion returns the last version through newest whose live keys the copy has, or the zero value.
// undone holds the ranges of slots after it, newest first.
func (p *planner) findCompleteVersion(ctx context.Context, newest version) (_ version, undone []undoneRange, _ error) {
	for current := newest; current.draft != nil; {
		d, end := current.draft, current.state
		if missingKeys, err := p.inventory.listMissingKeys(ctx, d.listing, end); err != nil || len(missingKeys) == 0 && !end.IsIncomplete {
			return current, undone, err
		}
		complete, _, err := p.findCompleteState(ctx, d.listing, end.Slot-1, nil)
		if err != nil {
			return version{}, nil, err
		} else if complete.Exists() && complete.CreatedSlot == end.CreatedSlot {
			return version{d, complete}, append(undone, undoneRange{d, complete.Slot, end.Slot}), nil
		}
		undone = append(undone, undoneRange{d, end.CreatedSlot - 1, end.Slot})
		if current, err = p.findPredecessor(ctx, current); err != nil {
			return version{}, nil, err
		}
	}
	return version{}, undone, nil
}

// findPredecessor returns the version that a restore or a rename has continued as current, or the zero value.
func (p *planner) findPredecessor(ctx context.Context, current version) (version, error) {
	if deleted := current.draft.deletedStates[current.draft.restoredPinIDs[current.state.CreatedSlot]]; deleted != nil {
		return version{current.draft, deleted}, nil
	} else if current.state.RenamedFrom == "" {
		return version{}, nil
	}
	former, err := p.loadDraft(ctx, current.state.RenamedFrom)
	if err != nil {
		return version{}, err
	}
	index := slices.IndexFunc(former.head.departures, func(rename departure) bool { return rename.IsOriginOf(current.state.Settings) })
	if index < 0 || former.head.departures[index].redirectSlot > former.lastValidSlot { // The former name keeps the repository.
		return version{}, nil
	}
	frozen, err := p.replayLog(ctx, former.listing, former.head.departures[index].redirectSlot-1, nil)
	if err != nil || !frozen.state.Exists() {
		return version{}, err
	}
	return version{former, frozen.state}, nil
}

// reportUndoneChanges adds the changes of refs and settings in undone to the reports of their names.
func (p *planner) reportUndoneChanges(ctx context.Context, undone []undoneRange, rename departure) error {
	for _, slots := range undone {
		report := &slots.draft.report
		report.addAction("lose the changes after slot %d of the repository that was renamed to %s, since a key is missing", slots.afterSlot, rename.Target)
		for slot := slots.afterSlot + 1; slot <= slots.lastSlot; slot++ {
			record, err := p.readIntactRecord(ctx, slots.draft.listing, slot)
			if err != nil {
				return err
			} else if record != nil {
				report.Lost = append(report.Lost, slices.DeleteFunc(listUserChanges(record), func(event logevent.Event) bool {
					return event.Kind != "push" && event.Kind != "configure"
				})...)
			}
		}
	}
	return nil
}
