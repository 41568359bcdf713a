package repair

import (
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// placement lets the slots from firstSlot on accept a candidate.
type placement struct {
	candidate *candidate
	firstSlot uint64
}

// outcome is the result of rebuilding the missing slots from placements.
type outcome struct {
	placements []placement
	rebuilt    []*repostate.SlotRecord
	// state is that after the head.
	state *repostate.State
	// acceptedSlots holds the slot of each accepted candidate.
	acceptedSlots map[*candidate]uint64
	// contradictionCount measures the disagreement with the later slots, checkpoints and forks.
	contradictionCount int
	// stepCount measures the work of the replay.
	stepCount int
}

// replay applies the tail, and fills each unknown slot from placements. Of two that conflict, it accepts
// the earlier. It returns an incomplete outcome once that has maxContradictionCount contradictions.
func (t *tail) replay(placements []placement, maxContradictionCount int) outcome {
	result, state := outcome{placements: placements, acceptedSlots: map[*candidate]uint64{}}, t.start
	for slot := t.start.Slot + 1; slot <= t.head; slot++ {
		record := t.records[slot]
		if record == nil {
			record = result.decideSlot(state, repostate.Stamp{Time: t.estimateTime(slot, state.Time)})
		} else {
			result.contradictionCount += state.CountContradictions(record)
		}
		if t.isMissing(slot) {
			result.rebuilt = append(result.rebuilt, record)
		}
		state = state.Apply(record)
		result.stepCount += 1 + len(record.Decisions) + len(state.Packs)/16
		if checkpoint := t.checkpoints[slot]; checkpoint != nil {
			result.contradictionCount += countDifferences(checkpoint.content, describeContent(state)) + getDistance(checkpoint.state.Sequence, state.Sequence)
			result.stepCount += len(checkpoint.content)
		}
		if result.contradictionCount >= maxContradictionCount {
			return result
		}
	}
	result.state = state
	result.contradictionCount += t.countFinalContradictions(state, result)
	return result
}

func (t *tail) countFinalContradictions(state *repostate.State, result outcome) (count int) {
	for _, holder := range t.forks {
		count += holder.countContradictions(state)
	}
	isProtected := repostate.NewKeySet(state.ListPackEntries())
	for _, key := range t.absentPackKeys {
		if isProtected[key] {
			count++
		}
	}
	for _, c := range t.candidates {
		if c.isConfirmed() && !slices.ContainsFunc(c.confirmedGroup, result.isAccepted) {
			count++
		}
	}
	for _, proof := range t.lfsFloorProofs {
		if proof.isViolatedBy(result) {
			count++
		}
	}
	return count
}

func (o *outcome) isAccepted(c *candidate) bool { return o.acceptedSlots[c] != 0 }

// decideSlot accepts each candidate in the first slot that can, and rejects it only in the last slot of its window.
func (o *outcome) decideSlot(state *repostate.State, stamp repostate.Stamp) *repostate.SlotRecord {
	slot := state.Slot + 1
	var pending, expiring []*candidate
	for _, placed := range o.placements {
		if c := placed.candidate; !o.isAccepted(c) {
			if placed.firstSlot <= slot && slot <= c.lastSlot {
				pending = append(pending, c)
			}
			if c.slots[len(c.slots)-1] == slot {
				expiring = append(expiring, c)
			}
		}
	}
	var accepted []repostate.Proposal
	for previousCount := -1; len(accepted) != previousCount; { // An operation may enable an earlier one.
		previousCount = len(accepted)
		verdicts := o.evaluateAfter(state, accepted, pending)
		pending = slices.DeleteFunc(pending, func(c *candidate) bool {
			if verdicts[c].IsAccepted() {
				accepted, o.acceptedSlots[c] = append(accepted, c.Proposal), slot
			}
			return o.isAccepted(c)
		})
	}
	next := state.Apply(state.Decide(accepted, stamp))
	for _, c := range expiring {
		if o.isAccepted(c) {
			continue
		}
		verdict := next.EvaluateOperation(c.Operation)
		if verdict.Code == repostate.Unverified { // The writer of a slot may resolve that verdict.
			verdict = o.evaluateAfter(state, accepted, []*candidate{c})[c]
		}
		if !verdict.IsAccepted() {
			accepted = append(accepted, c.Proposal)
		}
	}
	return state.Decide(accepted, stamp)
}

// evaluateAfter returns the verdicts of pending in a slot that starts with accepted.
func (o *outcome) evaluateAfter(state *repostate.State, accepted []repostate.Proposal, pending []*candidate) map[*candidate]repostate.Verdict {
	proposals, verdicts := slices.Clone(accepted), map[*candidate]repostate.Verdict{}
	if len(pending) == 0 {
		return verdicts
	}
	for _, c := range pending {
		proposals = append(proposals, c.Proposal)
	}
	o.stepCount += len(proposals)
	for index, decision := range state.Decide(proposals, repostate.Stamp{}).Decisions[len(accepted):] {
		verdicts[pending[index]] = decision.Verdict
	}
	return verdicts
}

// describeContent returns the facts about state that a repair must keep. Of the order of the
// operations only the pin IDs matter, because forks have stored them.
func describeContent(state *repostate.State) map[string]bool {
	facts := repostate.NewKeySet(state.ListPackEntries())
	settings := state.Settings
	settings.RefRulesChangedAt = 0 // A rebuilt slot has lost its time.
	facts[fmt.Sprint("settings ", state.Status, settings)] = true
	for _, pin := range state.Pins {
		facts[fmt.Sprint("pin ", pin.ID, " ", pin.Holder)] = true
	}
	for ref := range state.MustViewRefs().All() {
		facts[ref.Name+" "+ref.ID.String()] = true
	}
	for lfsObject := range state.LFSObjects.All() {
		facts["lfs "+lfsObject.GetStoreKey()] = true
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

func getDistance(left, right uint64) int { return int(max(left, right) - min(left, right)) }
