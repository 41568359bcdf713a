package simulation

import "time"

// storeClockStep is one step of the store's clock. The zero value is no step.
type storeClockStep struct {
	// operationIndex is the operation of the workload that follows the step.
	operationIndex int
	// offset is negative for a backward step.
	offset time.Duration
	// steppedAt is zero before the step.
	steppedAt time.Time
}

func (s *simulation) drawStoreClockStep() storeClockStep {
	random := s.newRandom("store clock")
	offset := drawLogUniform(random, time.Second, drawElement(random, time.Minute, 40*day))
	return storeClockStep{operationIndex: random.IntN(s.scenario.operationCount), offset: drawElement(random, offset, -offset)}
}

func (s *simulation) stepStoreClockIfDue(operationIndex int) {
	s.runLocked(func() {
		if step := &s.storeClockStep; step.offset != 0 && step.operationIndex == operationIndex {
			step.steppedAt = time.Now()
			s.recorder.incrementCount("fault: step of the store's clock")
			s.recorder.addEvent("the store's clock steps by %s", step.offset)
		}
	})
}

// toStoreTime returns what the store's clock showed at instant, which is not in the future.
func (s storeClockStep) toStoreTime(instant time.Time) time.Time {
	if s.steppedAt.IsZero() || !instant.After(s.steppedAt) {
		return instant
	}
	return instant.Add(s.offset)
}

// getOrderError returns how much later than changedAt a past step can make a change appear. After a backward step that
// concerns the changes before it, and after a forward step those after it, until the instance has a new sample.
func (s storeClockStep) getOrderError(changedAt time.Time) time.Duration {
	if s.steppedAt.IsZero() || changedAt.After(s.steppedAt) != (s.offset > 0) {
		return 0
	}
	return s.offset.Abs()
}
