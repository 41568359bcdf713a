package historycheck

import "slices"

// This file has the reductions of search that follow from a value which a ref can never have again.

func (s *search) countWriter(writer *step, increment int) {
	for refIndex, used := range writer.uses {
		if used && writer.kind == actionPush {
			s.writerCounts[refValue{refIndex, writer.assigned[refIndex]}] += increment
		}
	}
}

// findUnsatisfiableStep returns an unsatisfied listing or push that requires a value of previous which next cannot have again, or nil.
//
// Reduction: such a candidate would fail at that step's deadline, so it is dropped at once.
func (s *search) findUnsatisfiableStep(previous groupState, next *candidate) *step {
	for refIndex, value := range previous.values {
		if value == next.state.values[refIndex] || s.canAssignLater(next, refValue{refIndex, value}) {
			continue
		}
		for _, index := range next.unsatisfied {
			if s.steps[index].requires(refValue{refIndex, value}) {
				return &s.steps[index]
			}
		}
	}
	return nil
}

// canAssignLater reports whether a pending or future push that current has not applied assigns key.
func (s *search) canAssignLater(current *candidate, key refValue) bool {
	remainingCount := s.writerCounts[key]
	for _, index := range current.applied {
		remainingCount -= countTrue(s.steps[index].assigns(key))
	}
	return remainingCount > 0
}

// retireWrites removes the step at index due from the pending writes.
//
// Reduction: it also removes each optional write that no candidate can apply any more. Candidates that
// differ only in such writes become equal; otherwise each outage would multiply their number.
func (s *search) retireWrites(due int) {
	s.pendingWrites = slices.DeleteFunc(s.pendingWrites, func(index int) bool {
		canApply := func(c *candidate) bool { return s.canApplyLater(c, index) }
		if index != due && (!s.steps[index].isOptional() || slices.ContainsFunc(s.candidates, canApply)) {
			return false
		}
		s.countWriter(&s.steps[index], -1)
		for _, current := range s.candidates {
			current.applied.remove(index)
		}
		return true
	})
}

// canApplyLater returns false if current has applied the write at index, or lacks an old value of it that no push can assign again.
func (s *search) canApplyLater(current *candidate, index int) bool {
	write := &s.steps[index]
	for refIndex, expected := range write.expected {
		if write.uses[refIndex] && current.state.values[refIndex] != expected && !s.canAssignLater(current, refValue{refIndex, expected}) {
			return false
		}
	}
	return !current.applied.contains(index)
}
