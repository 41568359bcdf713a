package repair

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// findAmbiguity returns what the evidence does not prove about result: the operations whose verdict may have been
// another, and the slots that may have held an operation which result lacks. It is no search, since a search
// that finds no other order proves nothing.
func (t *tail) findAmbiguity(result outcome) (uploadIDs []repostate.UploadID, slots []uint64) {
	isChecked, isDecided := t.findCheckedSlots(result), map[repostate.UploadID]bool{}
	for slot, isEqual := range t.compareDigests(result) {
		if !isEqual && !isChecked[slot] {
			slots = append(slots, slot)
		}
	}
	for _, record := range result.rebuilt {
		for _, decision := range record.Decisions {
			isDecided[decision.ID] = true
		}
	}
	effective := slices.DeleteFunc(slices.Concat(t.candidates, t.recorded), func(c *candidate) bool {
		return !c.isRecorded() && !result.isAccepted(c) && !c.isAnswerOnly()
	})
	for _, c := range t.candidates {
		switch {
		case c.isForeign && !result.isAccepted(c):
		case !c.changesUserData() || c.isExcluded() || isChecked[cmp.Or(result.acceptedSlots[c], c.lastSlot)]:
		case result.isAccepted(c) && !canHaveFailed(c, effective), !result.isAccepted(c) && result.hasAcceptedCopy(c, effective):
		case isDecided[c.UploadWindow.ID]:
			uploadIDs = append(uploadIDs, c.UploadWindow.ID)
		default:
			slots = append(slots, c.lastSlot)
		}
	}
	slots = slices.DeleteFunc(append(slots, t.listSlotsWithoutUpload()...), func(slot uint64) bool { return isChecked[slot] })
	return append(uploadIDs, t.listUnorderedCondemnations(result)...), append(slots, t.listSlotsWithUnprovenFence(result, isChecked)...)
}

// isAnswerOnly reports whether c only answers a request. A lost slot may have accepted it and rejected a copy of the request, whatever the rebuilt order.
func (c *candidate) isAnswerOnly() bool {
	return c.Operation.Refusal != nil || c.Operation.MergeAnswer != nil && c.Operation.Push == nil
}

// listSlotsWithUnprovenFence returns the slots in which the search added a fence, except those that alone explain a checkpoint's floor.
// The lost operation may have been a push, which the log's history then lacks even if a checkpoint confirms the refs.
func (t *tail) listSlotsWithUnprovenFence(result outcome, isChecked map[uint64]bool) (slots []uint64) {
	isExplainedFloor := map[uint64]bool{0: true, t.start.Floor: true}
	for _, operation := range t.listOperations() {
		if operation.Fence != nil {
			isExplainedFloor[operation.Fence.Floor] = true
		}
	}
	for _, record := range result.rebuilt {
		for _, decision := range record.Decisions {
			if fence := decision.Operation.Fence; fence != nil && decision.Operation.Actor == repairActor {
				if isExplainedFloor[fence.Floor] || !isChecked[record.Slot] {
					slots = append(slots, record.Slot)
				}
				isExplainedFloor[fence.Floor] = true
			}
		}
	}
	return slots
}

// findCheckedSlots returns the slots whose effect the digests or a later checkpoint confirm. A checkpoint that follows a deletion lacks the refs that a restore replays.
func (t *tail) findCheckedSlots(result outcome) map[uint64]bool {
	records, isChecked := maps.Clone(t.records), map[uint64]bool{}
	for _, record := range result.rebuilt {
		records[record.Slot] = record
	}
	for slot := t.head; slot > t.start.Slot; slot-- {
		isChecked[slot] = (isChecked[slot+1] || t.checkpoints[slot] != nil) && !slices.ContainsFunc(records[slot].Decisions, func(decision repostate.Decision) bool {
			return decision.Verdict.IsAccepted() && decision.Operation.Delete != nil && decision.Operation.Delete.RedirectTo == ""
		})
	}
	if t.isProvenByDigests(result) && !slices.ContainsFunc(t.candidates, func(c *candidate) bool { return c.Operation.Delete != nil && result.isAccepted(c) }) {
		for _, slot := range t.unknownSlots { // Only a deletion and a Git LFS removal give the same operations different results in another order.
			isChecked[slot] = true
		}
	}
	return isChecked
}

// isProvenByDigests reports whether result accepts exactly the uploads that the lost slots did.
func (t *tail) isProvenByDigests(result outcome) bool {
	isEqual := t.compareDigests(result)
	return len(t.replacements) == 0 && !slices.ContainsFunc(t.unknownSlots, func(slot uint64) bool { return !isEqual[slot] })
}

// findLastUnprovenSlot returns the last unknown slot, or 0 if the digests or a later checkpoint show that result has the lost history's packs.
func (t *tail) findLastUnprovenSlot(result outcome) uint64 {
	if t.isProvenByDigests(result) || t.hasCheckpointFrom(slices.Max(t.unknownSlots)) {
		return 0
	}
	return slices.Max(t.unknownSlots)
}

func (t *tail) hasCheckpointFrom(firstSlot uint64) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(t.checkpoints)), func(slot uint64) bool { return slot >= firstSlot })
}

// listSlotsWithoutUpload assigns a candidate to as many unknown slots as possible, and returns the others. Each slot held some operation.
func (t *tail) listSlotsWithoutUpload() (slots []uint64) {
	unassigned := slices.SortedStableFunc(slices.Values(t.candidates), func(left, right *candidate) int {
		return cmp.Compare(slices.Max(left.slots), slices.Max(right.slots))
	})
	for _, slot := range t.unknownSlots {
		if index := slices.IndexFunc(unassigned, func(c *candidate) bool { return !c.isForeign && slices.Contains(c.slots, slot) }); index >= 0 {
			unassigned = slices.Delete(unassigned, index, index+1)
		} else {
			slots = append(slots, slot)
		}
	}
	return slots
}

// canHaveFailed reports whether one of effective can have preceded c and made a slot reject it.
func canHaveFailed(c *candidate, effective []*candidate) bool {
	return !c.isConfirmed() && slices.ContainsFunc(effective, func(other *candidate) bool {
		if c.Operation.Delete != nil && c.Operation.Delete.RedirectTo == "" && other.Operation.Push != nil && other.lastSlot >= c.firstSlot {
			return true // A push is accepted on either side of a deletion, with different results.
		}
		return other != c && other.firstSlot <= c.lastSlot && (other.lastSlot > c.getCheckedSlot() || other.Operation.Refusal != nil) && canReject(other, c)
	})
}

// hasAcceptedCopy reports whether a copy of c is accepted after c was checked, and no operation that c may have followed is placed after c's observed slot.
func (o *outcome) hasAcceptedCopy(c *candidate, effective []*candidate) bool {
	observedSlot := c.Operation.GetObservedSlot()
	return slices.ContainsFunc(effective, func(other *candidate) bool {
		return other.effect == c.effect && cmp.Or(o.acceptedSlots[other], other.lastSlot) > c.getCheckedSlot()
	}) && !slices.ContainsFunc(effective, func(other *candidate) bool {
		return other.effect != c.effect && other.firstSlot <= observedSlot && observedSlot < o.acceptedSlots[other] && canReject(other, c)
	})
}

// canReject reports whether earlier can be the reason for a rejection of later. It errs towards true.
func canReject(earlier, later *candidate) bool {
	cause, operation := earlier.Operation, later.Operation
	switch {
	case cause.Refusal != nil:
		return cause.RequestID == operation.RequestID
	case sharesRequestKey(cause, operation), dropsUnobservedKeys(cause, operation):
		return true
	case operation.MergeAnswer != nil && operation.Push == nil:
		return false
	case operation.Create != nil: // Any other operation has seen the repository that it creates.
		return cause.GetObservedSlot() < later.firstSlot && (cause.Create != nil || cause.Push != nil || cause.Fence != nil)
	case cause.Delete != nil:
		return cause.Delete.RedirectTo == "" // A rename rejects operations from its Freeze on.
	case cause.Freeze != nil:
		return operation.Delete == nil || operation.Delete.RedirectTo == "" || cause.Freeze.Target == ""
	case cause.Condemn != nil && len(cause.Condemn.Inputs) > 0:
		return operation.Push != nil
	case operation.Merges != nil && supersedesMerges(cause):
		return true
	case conflictsInQueue(cause, operation):
		return true
	case raisesLFSFloor(cause):
		return operation.Push != nil || operation.AddLFSObjects != nil
	}
	return conflictsWithPush(cause, operation) || changesDependency(cause, operation) ||
		!operation.CheckRecord(&repostate.SlotRecord{Decisions: repostate.DecisionList{{Operation: cause}}}).IsAccepted()
}

func sharesRequestKey(cause, operation *repostate.Operation) bool {
	causeKeys := cause.ListRequestKeys()
	return slices.ContainsFunc(operation.ListRequestKeys(), func(key repostate.RequestID) bool { return slices.Contains(causeKeys, key) })
}

// dropsUnobservedKeys reports whether cause drops keys that were decided after the observed slot of operation, which decides a key.
func dropsUnobservedKeys(cause, operation *repostate.Operation) bool {
	return cause.ExpireRecords != nil && cause.ExpireRecords.KeysThroughSlot > operation.GetObservedSlot() && len(operation.ListRequestKeys()) > 0
}

// supersedesMerges reports whether cause sets State.EmptyMergeSlot.
func supersedesMerges(cause *repostate.Operation) bool {
	return cause.SupersedeMerges != nil ||
		cause.Merges != nil && slices.ContainsFunc(listUpdates(cause), func(update repostate.RefUpdate) bool { return update.Old == update.New })
}

// changesDependency reports whether cause changes the settings, a trusted branch or a required ref, on which operation relies.
func changesDependency(cause, operation *repostate.Operation) bool {
	if cause.GetConfigure() != nil && operation.Push != nil && operation.Push.DependsOnSettings {
		return true
	}
	if operation.Push != nil && operation.Push.TrustedBranches.MayBeRevokedBy(cause, operation.Push.Updates) {
		return true
	}
	return operation.Merges != nil && slices.ContainsFunc(operation.Merges.RequiredRefs, func(required repostate.RequiredRef) bool {
		return slices.ContainsFunc(listUpdates(cause), func(update repostate.RefUpdate) bool { return update.Name == required.Name })
	})
}

// conflictsWithPush reports whether cause protects a ref of operation, or creates one whose name conflicts with it.
func conflictsWithPush(cause, operation *repostate.Operation) bool {
	configure := cmp.Or(cause.GetConfigure(), &repostate.Configure{})
	settings := repostate.Settings{Protected: configure.Protect}
	if slices.ContainsFunc(listUpdates(operation), func(update repostate.RefUpdate) bool {
		return update.MayDiscardObjects() && (settings.IsProtected(update.Name) || update.Name == configure.Head)
	}) {
		return true
	}
	return hasRefBelow(cause, operation) || hasRefBelow(operation, cause)
}

// hasRefBelow reports whether the name of a ref that outer updates is a directory of one that inner updates.
func hasRefBelow(inner, outer *repostate.Operation) bool {
	isUpdated := map[string]bool{}
	for _, update := range listUpdates(outer) {
		isUpdated[update.Name] = true
	}
	return slices.ContainsFunc(listUpdates(inner), func(update repostate.RefUpdate) bool {
		for end := strings.LastIndexByte(update.Name, '/'); end > 0; end = strings.LastIndexByte(update.Name[:end], '/') {
			if isUpdated[update.Name[:end]] {
				return true
			}
		}
		return false
	})
}
