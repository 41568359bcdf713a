package repair

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// candidate is an operation, with what the bucket proves about its verdict.
type candidate struct {
	repostate.Proposal
	// slots holds the unknown slots that may have decided it. It is empty if its slot is known.
	slots []uint64
	// Only a slot from firstSlot through lastSlot can have accepted it. That range may be empty.
	firstSlot, lastSlot uint64
	// confirmedGroup, unless empty, holds it and its copies, of which exactly one was accepted.
	confirmedGroup []*candidate
	// isForeign means that its author had another history of the log. Only a combiner of 0.2.0 may have adopted it.
	isForeign bool
	// isLegacy means that its upload has an earlier format version.
	isLegacy bool
	// isFromReplacement means that a replacement decided it.
	isFromReplacement bool
	// effect is equal for copies: operations that make the same change, such as the attempts of one request.
	effect string
}

func newCandidate(proposal repostate.Proposal, slots []uint64) *candidate {
	c := &candidate{Proposal: proposal, slots: slots, firstSlot: slots[0], lastSlot: slots[len(slots)-1], effect: describeEffect(proposal.Operation)}
	if proposal.Operation.Refusal != nil {
		c.markExcluded()
	}
	return c
}

func newAcceptedCandidate(operation *repostate.Operation, slot uint64) *candidate {
	c := &candidate{Proposal: repostate.Proposal{Operation: operation}, firstSlot: slot, lastSlot: slot, effect: describeEffect(operation)}
	c.confirmedGroup = []*candidate{c}
	return c
}

func describeEffect(operation *repostate.Operation) string {
	if answer := operation.MergeAnswer; answer != nil && operation.Push == nil {
		return fmt.Sprint(answer.Key, answer.Outcome, answer.BasisSlot, answer.IsSourceDeleted)
	}
	if len(listUpdates(operation)) == 0 {
		return fmt.Sprint(operation.GetKind(), getPackIdentity(operation), operation.GetConfigure(),
			operation.Create, operation.Delete, operation.Freeze, operation.AddLFSObjects, operation.AddPin, operation.ReportCheck, operation.ExpireRecords, operation.RetireLFSObjects)
	}
	effect := fmt.Append(nil, operation.Push.Configure, cmp.Or(operation.Merges, &repostate.MergeBatch{}).Outcomes)
	for _, update := range operation.Push.Updates {
		effect = fmt.Appendln(effect, update.Name, update.Old, update.New)
	}
	return string(effect)
}

func (c *candidate) isRecorded() bool { return len(c.slots) == 0 }

func (c *candidate) isConfirmed() bool { return len(c.confirmedGroup) > 0 }

// isExcluded reports whether no slot can have accepted the operation.
func (c *candidate) isExcluded() bool { return c.firstSlot > c.lastSlot }

func (c *candidate) markExcluded() { c.lastSlot = 0 }

// getCheckedSlot returns the slot after which a change can be the reason for a rejection.
func (c *candidate) getCheckedSlot() uint64 {
	if c.Operation.Delete != nil { // Its observed slot is that of the repository's creation.
		return c.Operation.ValidatedAt
	}
	return min(c.Operation.ValidatedAt, c.Operation.GetObservedSlot())
}

// restrictSlots intersects the slots that can have accepted an unrecorded operation with firstSlot through lastSlot.
func (c *candidate) restrictSlots(firstSlot, lastSlot uint64) {
	if c.isRecorded() || c.isExcluded() {
		return
	}
	start, _ := slices.BinarySearch(c.slots, max(c.firstSlot, firstSlot))
	end, _ := slices.BinarySearch(c.slots, min(c.lastSlot, lastSlot)+1)
	if start >= end {
		c.markExcluded()
		return
	}
	c.firstSlot, c.lastSlot = c.slots[start], c.slots[end-1]
}

// changesUserData reports whether a user would notice the loss of the operation.
func (c *candidate) changesUserData() bool {
	operation := c.Operation
	if operation.Push != nil && operation.Push.Configure == nil && operation.Pack == nil && operation.QueueChange == nil {
		return slices.ContainsFunc(operation.Push.Updates, func(update repostate.RefUpdate) bool { return update.Old != update.New })
	}
	return logevent.IsUserKind(operation.GetKind()) || operation.AddLFSObjects != nil
}

// confirmOneOf takes the proof that a slot up to lastSlot accepted exactly one of group.
// That identifies the change only if they are copies of each other.
func confirmOneOf(group []*candidate, lastSlot uint64) {
	if slices.ContainsFunc(group, func(c *candidate) bool { return c.isRecorded() || c.effect != group[0].effect }) {
		return
	}
	for _, c := range group {
		if c.restrictSlots(0, lastSlot); !c.isConfirmed() || len(group) < len(c.confirmedGroup) {
			c.confirmedGroup = group
		}
	}
}

// getPackIdentity returns "" if operation has no pack.
func getPackIdentity(operation *repostate.Operation) string {
	if operation.Pack == nil {
		return ""
	}
	return keys.GetIdentity(operation.Pack.Key)
}

func listUpdates(operation *repostate.Operation) []repostate.RefUpdate {
	if operation.Push == nil {
		return nil
	}
	return operation.Push.Updates
}
