package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/repolog"
	"github.com/veltrane/packlog/internal/repostate"
)

// tail is a log from its first missing slot on.
type tail struct {
	// start is the state before that slot.
	start *repostate.State
	// records has nil for each missing slot.
	records []*repostate.Record
	// candidates are the uploads that a missing slot may have held, oldest first.
	candidates []repostate.Proposal
	// served is the state after the last record if a checkpoint lets readers skip the gaps, and nil otherwise.
	served *repostate.State
}

// loadTail reads the log up to head. missingSlots is ordered newest first.
func loadTail(ctx context.Context, log *repolog.Log, missingSlots []uint64, head uint64) (*tail, error) {
	start, err := log.LoadStateAt(ctx, slices.Min(missingSlots)-1)
	if err != nil {
		return nil, err
	}
	t := &tail{start: start, records: make([]*repostate.Record, head-start.Slot)}
	isDecided, lastSlot := map[repostate.UploadID]bool{}, head
	for _, missing := range missingSlots {
		for record, err := range log.ReadRecords(ctx, missing+1, lastSlot) {
			if err != nil {
				return nil, err
			}
			t.records[record.Slot-start.Slot-1] = record
			for _, decision := range record.Decisions {
				isDecided[decision.ID] = true
			}
		}
		lastSlot = missing - 1
	}
	if t.served, err = log.LoadStateAt(ctx, head); err != nil && !errors.Is(err, repostate.ErrDamaged) {
		return nil, err
	}
	t.candidates, err = log.ReadProposals(ctx, start, missingSlots[0])
	t.candidates = slices.DeleteFunc(t.candidates, func(candidate repostate.Proposal) bool { return isDecided[candidate.Ticket.ID] })
	return t, err
}

// rebuild returns records for the missing slots with which every later verdict holds.
// They may include operations that no slot had decided, whose outcome their clients never learned.
func (t *tail) rebuild() ([]*repostate.Record, error) {
	proposals := t.candidates
	best := t.replay(proposals)
	for index := len(proposals) - 1; index >= 0 && best.contradictionCount > 0; index-- {
		fewer := slices.Delete(slices.Clone(proposals), index, index+1)
		if outcome := t.replay(fewer); outcome.contradictionCount < best.contradictionCount {
			proposals, best = fewer, outcome
		}
	}
	if best.contradictionCount > 0 {
		return nil, fmt.Errorf("%w: the uploads that remain do not explain the later slots and checkpoints", ErrUnrepairable)
	}
	if t.served == nil && slices.ContainsFunc(best.state.Pins, t.isNewForkPin) {
		return nil, fmt.Errorf("%w: a later fork identifies its pin by the number of operations before it, which is unknown", ErrUnrepairable)
	}
	return best.rebuilt, nil
}

type replayOutcome struct {
	rebuilt            []*repostate.Record
	state              *repostate.State
	contradictionCount int
}

// replay applies the tail, and decides each of proposals in the first missing slot of its window.
func (t *tail) replay(proposals []repostate.Proposal) replayOutcome {
	outcome := replayOutcome{state: t.start}
	for _, record := range t.records {
		if record == nil {
			record = outcome.state.Decide(proposals, repostate.Stamp{Time: outcome.state.Time})
			outcome.rebuilt = append(outcome.rebuilt, record)
		}
		outcome.contradictionCount += outcome.state.CountContradictions(record)
		outcome.state = outcome.state.Apply(record)
	}
	if t.served != nil {
		outcome.contradictionCount += countDifferences(describeContent(t.served), describeContent(outcome.state))
	}
	return outcome
}

func (t *tail) isNewForkPin(pin repostate.Pin) bool {
	return pin.Holder != "" && pin.Slot > t.start.Slot
}

// describeContent returns the facts about state that a repair must keep. Of the order of the
// operations only the pin IDs matter, because forks have stored them.
func describeContent(state *repostate.State) map[string]bool {
	facts := state.GetProtectedKeys()
	facts[fmt.Sprint("sequence ", state.Sequence)] = true
	for ref := range state.Refs.All() {
		facts[ref.Name+" "+ref.ID.String()] = true
	}
	for _, pin := range state.Pins {
		facts[fmt.Sprint("pin ", pin.ID, " ", pin.Holder)] = true
	}
	return facts
}

// countDifferences returns the number of keys that only one of the sets has.
func countDifferences(left, right map[string]bool) int {
	count := len(left) + len(right)
	for key := range left {
		if right[key] {
			count -= 2
		}
	}
	return count
}
