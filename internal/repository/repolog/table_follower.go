package repolog

import (
	"math/rand/v2"

	"github.com/veltrane/packlog/internal/repository/logreader"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// tableCheckInterval is the number of slots between two checks of a tableFollower. At most one table is due in between.
const tableCheckInterval = logstore.BusyCheckpointInterval

// tableFollower moves the cached state to a newer ref table in the background, before its own is deleted.
// Otherwise a request would find that table absent, and wait for the reload. See journal/ref-deletions.md.
type tableFollower struct {
	refs *logreader.Refs
	// nextCheckSlot is 0 before the first state with a detached table.
	nextCheckSlot uint64
}

// handleState receives the state after each applied record. Its calls must not overlap.
func (f *tableFollower) handleState(state *repostate.State) {
	switch {
	case state.Refs.GetTableSlot() == 0:
	case f.nextCheckSlot == 0: // The random phase spreads the reloads of all instances.
		f.nextCheckSlot = state.Slot + 1 + rand.Uint64N(tableCheckInterval)
	case state.Slot >= f.nextCheckSlot:
		f.nextCheckSlot = state.Slot + tableCheckInterval
		if needsNewerTable(state) {
			f.refs.StartReload()
		}
	}
}

// needsNewerTable reports whether a checkpoint has replaced the table of state or soon will, and state may still have to read it.
func needsNewerTable(state *repostate.State) bool {
	if len(state.ReadRefs(repostate.RefView.RequireAll)) == 0 {
		return false
	}
	size, isPossible := state.MeasureTableDelta()
	return !isPossible || !isSmallDelta(state, size)
}
