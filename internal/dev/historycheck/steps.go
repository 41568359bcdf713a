package historycheck

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// noDeadline is the deadline of a write with an unknown outcome, which may apply at any later time or never.
const noDeadline = time.Duration(math.MaxInt64)

// step is an Operation restricted to one group. It takes effect between operation.Call and deadline, inclusive.
type step struct {
	action
	operation *Operation
	deadline  time.Duration
}

func (s *step) isOptional() bool { return s.deadline == noDeadline }

func (s *step) describe(refCount int) string {
	if s.kind == actionList {
		return s.operation.describe(s.expected[:refCount])
	}
	return s.operation.String()
}

func (r *record) listGroupRefs(group string) []string {
	var refs []string
	for _, push := range r.pushesByGroup[group] {
		for _, update := range push.Updates {
			if !slices.Contains(refs, update.Ref) {
				refs = append(refs, update.Ref)
			}
		}
	}
	slices.Sort(refs)
	return refs
}

// buildSteps returns the steps of group. A ref has the same index in refs and in each step.
func (r *record) buildSteps(group string, refs []string) []step {
	steps := r.buildFullListingSteps(refs)
	for length := range len(group) {
		for _, listing := range r.partialListingsByPrefix[group[:length+1]] {
			steps = append(steps, newListingStep(listing, refs))
		}
	}
	for _, change := range r.protectionsByGroup[group] {
		steps = append(steps, newStep(change, action{kind: actionProtect, protected: change.Protected}))
	}
	for _, push := range r.pushesByGroup[group] {
		if pushStep := newPushStep(push, refs); push.Outcome != OutcomeExcused && (!pushStep.isOptional() || !r.hasUnobservedValue(push)) {
			steps = append(steps, pushStep)
		}
	}
	return steps
}

// buildFullListingSteps returns steps for the listings of all refs. With thousands of groups, most of them repeat an answer.
//
// Reduction: if no value of an answer can recur, the group has that answer during one period. The period begins before
// the earliest Return of these listings and ends after their latest Call, so it overlaps all of them if it overlaps those two.
func (r *record) buildFullListingSteps(refs []string) (steps []step) {
	columns := make([][]Value, len(refs))
	for index, ref := range refs {
		columns[index] = r.getListedValues(ref)
	}
	for start := 0; start < len(r.fullListings); {
		end, canRecur := len(r.fullListings), false
		for index, column := range columns {
			if length := slices.IndexFunc(column[start:end], func(value Value) bool { return value != column[start] }); length >= 0 {
				end = start + length
			}
			canRecur = canRecur || r.canRecur(version{refs[index], column[start]})
		}
		listings := r.fullListings[start:end]
		if !canRecur && len(listings) > 2 {
			listings = []*Operation{slices.MinFunc(listings, compareReturns), listings[len(listings)-1]}
		}
		for _, listing := range listings {
			steps = append(steps, newListingStep(listing, refs))
		}
		start = end
	}
	return steps
}

func compareReturns(a, b *Operation) int { return cmp.Compare(a.Return, b.Return) }

// hasUnobservedValue reports whether push writes a commit that no listing has and no push can have replaced.
//
// Reduction: if the outcome of such a push is unknown, it is omitted. The ref would keep that commit, so the push
// can only follow the final listing, and with it every listing and every answered push. No step depends on it there.
func (r *record) hasUnobservedValue(push *Operation) bool {
	return slices.ContainsFunc(push.Updates, func(update Update) bool {
		written := r.versions[version{update.Ref, update.New}]
		return update.New != Absent && written.firstListing == nil && len(written.successors) == 0
	})
}

func newStep(operation *Operation, effect action) step {
	if effect.isWrite() && operation.Outcome != OutcomeOK {
		return step{effect, operation, noDeadline}
	}
	return step{effect, operation, operation.Return}
}

func newListingStep(listing *Operation, refs []string) step {
	effect := action{kind: actionList}
	for index, ref := range refs {
		effect.uses[index], effect.expected[index] = true, listing.Refs[ref]
	}
	return newStep(listing, effect)
}

func newPushStep(push *Operation, refs []string) step {
	effect := action{kind: actionPush, forced: push.Forced}
	if push.Outcome == OutcomeRejected {
		effect.kind = actionReject
	}
	for _, update := range push.Updates {
		index := slices.Index(refs, update.Ref)
		effect.uses[index], effect.expected[index], effect.assigned[index] = true, update.Old, update.New
	}
	return newStep(push, effect)
}
