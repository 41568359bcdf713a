package repair

import (
	"fmt"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// LostHistoryError is an ErrUnrepairable for a log whose missing slots cannot be rebuilt, but whose state a later checkpoint holds.
type LostHistoryError struct {
	// Plan keeps that state, and marks the slots as lost.
	Plan *Plan
}

func (*LostHistoryError) Unwrap() error { return ErrUnrepairable }

func (e *LostHistoryError) Error() string {
	return fmt.Sprintf("%v %v of %s: the uploads that remain do not explain the later slots; nothing was changed. "+
		"A later checkpoint has the current state: pass --force to keep it without the history of those slots",
		ErrUnrepairable, e.Plan.UnexplainedSlots, e.Plan.name)
}

// reportLostHistory returns a LostHistoryError, or cause if no checkpoint can replace the missing slots.
func (p *Plan) reportLostHistory(t *tail, cause error) error {
	state := t.replayFromLastCheckpoint()
	if state == nil || needsHistory(state, t.missingSlots[0]) {
		return cause
	}
	plan := *p
	plan.state, plan.UnexplainedSlots, plan.Records, plan.copies = state, t.missingSlots, nil, nil
	for _, slot := range t.missingSlots {
		plan.Records = append(plan.Records, &repostate.SlotRecord{Slot: slot, Stamp: repostate.Stamp{Time: t.getLatestTime(slot)}, IsLost: true})
	}
	return &LostHistoryError{Plan: &plan}
}

// needsHistory reports whether a creation, deletion or rename up to state is in or after lostSlot. A restore replays
// the log up to its deletion, and a purge attributes packs and forks to repositories by the operations up to each of those.
func needsHistory(state *repostate.State, lostSlot uint64) bool {
	return max(state.CreatedSlot, state.DeletedSlot, state.FrozenSlot) >= lostSlot
}

// replayFromLastCheckpoint returns the state after the head, or nil unless the hash chain links the newest checkpoint to it.
func (t *tail) replayFromLastCheckpoint() *repostate.State {
	if len(t.checkpoints) == 0 {
		return nil
	}
	state := t.checkpoints[slices.Max(slices.Collect(maps.Keys(t.checkpoints)))].state
	if stored, isStored := t.positions[state.Slot]; state.Slot < slices.Max(t.missingSlots) || isStored && stored != state.GetPosition() {
		return nil
	}
	for state.Slot < t.head {
		record := t.records[state.Slot+1]
		if !record.FollowsState(state) || state.CountContradictions(record) > 0 {
			return nil
		}
		state = state.Apply(record)
	}
	return state
}
