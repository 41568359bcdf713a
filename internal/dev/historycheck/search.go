package historycheck

import (
	"cmp"
	"context"
	"slices"
)

// search decides whether the steps of one group are linearizable. It visits their deadlines in order, and keeps
// candidates such that, if the history has a linearization, one of them extends to one. It never backtracks,
// so a violation costs no more than a linearizable history, and is found at the first deadline that no candidate meets.
//
// Each reduction is marked "Reduction", with the reason why it keeps a linearization if there is one.
// None can add a linearization, because a candidate changes only by action.applyTo on a pending step.
// journal/history-checker.md has their measured effects.
type search struct {
	// steps is sorted by Call. The first calledCount of them have been called.
	steps       []step
	calledCount int
	// pendingWrites holds the indexes of the writes that were called and not yet retired, sorted by deadline.
	pendingWrites []int
	// writerCounts counts, for each value of a ref, the pending and future pushes that assign it.
	writerCounts map[refValue]int
	candidates   []*candidate
	// blockedStep is the last result of findUnsatisfiableStep at the current deadline. It only explains a violation.
	blockedStep *step
}

func newSearch(steps []step) *search {
	slices.SortFunc(steps, func(a, b step) int { return cmp.Compare(a.operation.Call, b.operation.Call) })
	s := &search{steps: steps, writerCounts: make(map[refValue]int), candidates: []*candidate{{}}}
	for index := range steps {
		s.countWriter(&steps[index], 1)
	}
	return s
}

func (s *search) compareDeadlines(a, b int) int {
	return cmp.Or(cmp.Compare(s.steps[a].deadline, s.steps[b].deadline), cmp.Compare(a, b))
}

// listRequiredSteps returns the indexes of the steps that have a deadline, sorted by it.
func (s *search) listRequiredSteps() []int {
	indexes := make([]int, 0, len(s.steps))
	for index := range s.steps {
		if !s.steps[index].isOptional() {
			indexes = append(indexes, index)
		}
	}
	slices.SortFunc(indexes, s.compareDeadlines)
	return indexes
}

// advanceTo moves the search past the deadline of the step at index due. It returns false, and
// keeps the previous candidates, if none can linearize that step or ctx is canceled.
func (s *search) advanceTo(ctx context.Context, due int) bool {
	for ; s.calledCount < len(s.steps) && s.steps[s.calledCount].operation.Call <= s.steps[due].deadline; s.calledCount++ {
		s.addPendingStep(s.calledCount)
	}
	if !s.steps[due].isWrite() && !slices.ContainsFunc(s.candidates, func(c *candidate) bool { return c.unsatisfied.contains(due) }) {
		return true
	}
	s.blockedStep = nil
	extended := s.extendCandidates(ctx, due)
	if len(extended) == 0 {
		return false
	}
	s.candidates = extended
	s.retireWrites(due)
	return true
}

// addPendingStep handles the call of the step at index.
//
// Reduction: here and in listSuccessors, a pending step is satisfied as soon as it is a no-op. No other step depends on the
// position of a no-op, so a linearization that has it later stays valid with it here. A write that is satisfied
// this way is not marked as applied: until its deadline it may still change the state, and is then linearized there instead.
func (s *search) addPendingStep(index int) {
	called := &s.steps[index]
	if called.isWrite() {
		position, _ := slices.BinarySearchFunc(s.pendingWrites, index, s.compareDeadlines)
		s.pendingWrites = slices.Insert(s.pendingWrites, position, index)
	}
	for _, current := range s.candidates {
		if !called.isOptional() && !called.isNoOpIn(current.state) {
			current.unsatisfied.insert(index)
		}
	}
}

// extendCandidates applies pending writes in every order, and returns the results that satisfy the step at index due.
//
// Reduction: a candidate is not extended once that step is satisfied and can have no further effect.
// All other pending writes have the same or later deadlines, so they can apply in a later call.
func (s *search) extendCandidates(ctx context.Context, due int) (extended []*candidate) {
	visited := make(candidateSet)
	for queue := visited.insertAll(s.candidates); len(queue) > 0; queue = queue[1:] {
		current := queue[0]
		if ctx.Err() != nil {
			return nil
		}
		if !visited.contains(current) { // Reduction: see candidate.dominates.
			continue
		}
		isSatisfied := !current.unsatisfied.contains(due)
		if isSatisfied {
			extended = append(extended, current)
		}
		if !isSatisfied || s.steps[due].isWrite() && !current.applied.contains(due) {
			queue = append(queue, visited.insertAll(s.listSuccessors(current))...)
		}
	}
	return extended
}

// listSuccessors returns the candidates that follow from current by one pending write.
//
// Reduction: of the writes with equal actions, only the one with the earliest deadline applies. A linearization that
// applies another one here stays valid with the two exchanged, as both have been called. If the earlier one was
// a no-op in it, both change the protection, and the other is a no-op directly after this one. If the earlier one
// was omitted, both are optional.
func (s *search) listSuccessors(current *candidate) (successors []*candidate) {
	var triedActions []action
	for _, index := range s.pendingWrites {
		write := &s.steps[index]
		state, isLegal := write.applyTo(current.state)
		if !isLegal || state == current.state || current.applied.contains(index) || slices.Contains(triedActions, write.action) {
			continue
		}
		triedActions = append(triedActions, write.action)
		next := current.clone()
		next.state = state
		next.applied.insert(index)
		next.unsatisfied = slices.DeleteFunc(next.unsatisfied, func(pending int) bool { return pending == index || s.steps[pending].isNoOpIn(state) })
		if blocked := s.findUnsatisfiableStep(current.state, next); blocked != nil {
			s.blockedStep = blocked
		} else {
			successors = append(successors, next)
		}
	}
	return successors
}
