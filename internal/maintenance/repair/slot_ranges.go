package repair

import (
	"slices"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// addSlotRanges sets the SlotRanges of the rebuilt records. The evidence proves which pushes a gap accepted, but not always
// in which of its slots. See journal/bugs/repair-moves-update-to-earlier-slot.md.
func (t *tail) addSlotRanges(result outcome) {
	rangesByID := map[repostate.UploadID]repostate.SlotRange{}
	for c, slot := range result.acceptedSlots {
		if len(listUpdates(c.Operation)) > 0 {
			rangesByID[c.UploadWindow.ID] = repostate.SlotRange{ID: c.UploadWindow.ID, FirstSlot: min(c.firstSlot, slot), LastSlot: max(c.lastSlot, slot)}
		}
	}
	for c, slot := range t.findSoleCandidates() {
		if result.acceptedSlots[c] == slot {
			delete(rangesByID, c.UploadWindow.ID)
		}
	}
	for _, record := range result.rebuilt {
		for _, decision := range record.Decisions {
			if bounds := rangesByID[decision.ID]; bounds.FirstSlot < bounds.LastSlot {
				record.SlotRanges = append(record.SlotRanges, bounds)
			}
		}
	}
}

// findSoleCandidates returns each candidate that alone can have been in some unknown slot, with that slot. Each slot held some operation.
func (t *tail) findSoleCandidates() map[*candidate]uint64 {
	assignedSlots := map[*candidate]uint64{}
	for previousCount := -1; len(assignedSlots) != previousCount; {
		previousCount = len(assignedSlots)
		for _, slot := range t.unknownSlots {
			possible := slices.DeleteFunc(slices.Clone(t.candidates), func(c *candidate) bool {
				isElsewhere := len(c.confirmedGroup) == 1 && (slot < c.firstSlot || slot > c.lastSlot) || assignedSlots[c] != 0 && assignedSlots[c] != slot
				return c.isForeign || isElsewhere || !slices.Contains(c.slots, slot)
			})
			if len(possible) == 1 {
				assignedSlots[possible[0]] = slot
			}
		}
	}
	return assignedSlots
}
