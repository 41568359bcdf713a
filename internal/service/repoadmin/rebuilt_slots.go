package repoadmin

import (
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// findRestoredValue is findPastValue for a log in which a repair may have put an update on the other side of slot. It rejects
// the request if several values are then possible, unless the ref is absent now and only one of them is not zero.
func findRestoredValue(ctx context.Context, repo *repository.Repository, state *repostate.State, refName string, slot uint64) (object.ID, error) {
	pastID, err := findPastValue(ctx, repo, state, refName, slot)
	rebuiltSlots := state.LastReset.SupersededSlots
	if err != nil || len(rebuiltSlots) == 0 || slot < rebuiltSlots[0] || slot >= slices.Max(rebuiltSlots) {
		return pastID, err
	}
	isPossible, firstSlot, lastSlot := map[object.ID]bool{pastID: true}, slot, slot
	for _, rebuiltSlot := range rebuiltSlots {
		record, err := repo.Log.History.ReadRecord(ctx, rebuiltSlot)
		if err != nil {
			return object.ID{}, err
		}
		for _, bounds := range record.SlotRanges {
			if update, isFound := findUpdate(record, bounds.ID, refName); isFound && bounds.FirstSlot <= slot && slot < bounds.LastSlot {
				isPossible[update.Old], isPossible[update.New] = true, true
				firstSlot, lastSlot = min(firstSlot, bounds.FirstSlot), max(lastSlot, bounds.LastSlot)
			}
		}
	}
	current, err := repo.Log.Refs.GetRef(ctx, state, refName)
	if err != nil {
		return object.ID{}, err
	} else if current.ID.IsZero() && len(isPossible) > 1 {
		delete(isPossible, object.ID{})
	}
	ids := slices.Collect(maps.Keys(isPossible))
	if len(ids) == 1 {
		return ids[0], nil
	}
	return object.ID{}, newRejection(repo.Name, repostate.NotFound, "the value of %s after slot %d is unknown: a repair has rebuilt its updates in slots %d to %d, "+
		"and their slot numbers may have changed; restore it to slot %d or %[4]d, or set it to a commit that the log shows", refName, slot, firstSlot, lastSlot, firstSlot-1)
}

// findUpdate returns the update of refName by the push of record whose upload has id.
func findUpdate(record *repostate.SlotRecord, id repostate.UploadID, refName string) (_ repostate.RefUpdate, isFound bool) {
	for _, decision := range record.Decisions {
		if decision.ID != id || decision.Operation.Push == nil {
			continue
		}
		for _, update := range decision.Operation.Push.Updates {
			if update.Name == refName {
				return update, true
			}
		}
	}
	return repostate.RefUpdate{}, false
}
