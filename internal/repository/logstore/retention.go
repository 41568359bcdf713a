package logstore

import (
	"slices"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// FindFullCheckpointBefore returns the slot of the newest full checkpoint before slot, or 0.
func (g Listing) FindFullCheckpointBefore(slot uint64) (fullSlot uint64) {
	for _, name := range g.Checkpoints {
		if name.BaseSlot == 0 && name.Slot < slot {
			fullSlot = max(fullSlot, name.Slot)
		}
	}
	return fullSlot
}

// chooseRestoreCheckpoints returns the checkpoints that precede the latest
// deletion that state can still undo. Without them, a restore replays the whole
// log. Those of earlier deletions are not kept, so that the log's listing fits one page.
func (g Listing) chooseRestoreCheckpoints(state *repostate.State) []keys.Checkpoint {
	for _, pin := range slices.Backward(state.Pins) {
		if pin.Holder == "" {
			return g.ChooseCheckpoints(0, pin.Slot-1)
		}
	}
	return nil
}

// ListObsoleteKeys returns the checkpoints and tables to delete once state has a checkpoint. Unless
// isSettled, it keeps one older checkpoint and one older table, for the readers that use them.
func (g Listing) ListObsoleteKeys(repository reponame.Name, state *repostate.State, isSettled bool) (storeKeys []string) {
	retained, fullSlot := g.chooseRestoreCheckpoints(state), g.FindFullCheckpointBefore(state.Slot+1)
	isKept, needsSpare := map[keys.Checkpoint]bool{}, !isSettled
	for _, name := range g.Checkpoints { // A delta precedes its base.
		isReplaced := name.Slot < state.Slot || name.Slot == fullSlot && name.BaseSlot != 0
		if !isReplaced || needsSpare || isKept[name] || slices.Contains(retained, name) {
			isKept[name], isKept[keys.Checkpoint{Slot: name.BaseSlot}] = true, true
		} else {
			storeKeys = append(storeKeys, name.GetKey(repository))
		}
		needsSpare = needsSpare && !isReplaced
	}
	// The checkpoint of a table after fullSlot may be about to be stored.
	replacedSlots := slices.DeleteFunc(slices.Clone(g.TableSlots), func(slot uint64) bool { return slot >= fullSlot })
	for index, slot := range replacedSlots {
		if !isKept[keys.Checkpoint{Slot: slot}] && (isSettled || index > 0) {
			storeKeys = append(storeKeys, keys.GetRefTableKey(repository, slot))
		}
	}
	return storeKeys
}
