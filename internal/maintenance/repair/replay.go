package repair

import (
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// outcome is the result of rebuilding the missing slots from proposals.
type outcome struct {
	proposals  []repostate.Proposal
	rebuilt    []*repostate.Record
	isAccepted map[repostate.UploadID]bool
	// contradictionCount measures the disagreement with the later slots, checkpoints and forks.
	contradictionCount int
}

// replay applies the tail, and fills each missing slot from proposals. Of two that conflict, it accepts the earlier.
func (t *tail) replay(proposals []repostate.Proposal) outcome {
	result, state := outcome{proposals: proposals, isAccepted: map[repostate.UploadID]bool{}}, t.start
	for slot := t.start.Slot + 1; slot <= t.head; slot++ {
		record := t.records[slot]
		if record == nil {
			record = t.decideMissingSlot(state, proposals)
			result.addRebuilt(record)
		} else {
			result.contradictionCount += state.CountContradictions(record)
		}
		state = state.Apply(record)
		if checkpoint := t.checkpoints[slot]; checkpoint != nil {
			result.contradictionCount += countDifferences(checkpoint.content, describeContent(state))
		}
	}
	for _, holder := range t.forks {
		result.contradictionCount += holder.countContradictions(state)
	}
	return result
}

func (o *outcome) addRebuilt(record *repostate.Record) {
	o.rebuilt = append(o.rebuilt, record)
	for _, decision := range record.Decisions {
		o.isAccepted[decision.ID] = decision.Verdict.IsAccepted()
	}
}

// decideMissingSlot accepts each proposal in the first slot that can, and rejects it only in the last slot of its window.
func (t *tail) decideMissingSlot(state *repostate.State, proposals []repostate.Proposal) *repostate.Record {
	slot := state.Slot + 1
	accepted, rejected := orderByDependency(state, slices.DeleteFunc(slices.Clone(proposals), func(proposal repostate.Proposal) bool {
		return state.Slot < proposal.UploadWindow.Base || !state.NeedsDecision(proposal.UploadWindow)
	}))
	rejected = slices.DeleteFunc(rejected, func(proposal repostate.Proposal) bool { return slices.Max(t.listWindow(proposal.UploadWindow)) > slot })
	return state.DecideAgain(append(accepted, rejected...), repostate.Stamp{Time: t.getLatestTime(slot)})
}

// orderByDependency repeatedly takes the first of proposals that is acceptable after those already taken.
// Listings give times in seconds, so a push may precede the one that wrote its old value.
func orderByDependency(state *repostate.State, proposals []repostate.Proposal) (accepted, rejected []repostate.Proposal) {
	for {
		index := slices.IndexFunc(proposals, func(proposal repostate.Proposal) bool {
			return state.EvaluateOperation(proposal.Operation).IsAccepted()
		})
		if index < 0 {
			return accepted, proposals
		}
		state = state.Apply(&repostate.Record{Slot: state.Slot + 1, Decisions: repostate.DecisionList{{Operation: proposals[index].Operation}}})
		accepted = append(accepted, proposals[index])
		proposals = slices.Delete(proposals, index, index+1)
	}
}

// describeContent returns the facts about state that a repair must keep. Of the order of the
// operations only the pin IDs matter, because forks have stored them.
func describeContent(state *repostate.State) map[string]bool {
	facts := state.GetProtectedKeys()
	facts[fmt.Sprint("sequence ", state.Sequence)] = true
	facts[fmt.Sprint("settings ", state.Status, state.Settings)] = true
	for _, pin := range state.Pins {
		facts[fmt.Sprint("pin ", pin.ID, " ", pin.Holder)] = true
	}
	for ref := range state.MustViewRefs().All() {
		facts[ref.Name+" "+ref.ID.String()] = true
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
