package objstore

import (
	"slices"
	"sync"
	"time"
)

// A forward step of the store's clock makes every earlier timestamp look older. See journal/bugs/clock-step-ends-idempotency-key.md.

// maxStepCount bounds the steps that a Clock remembers, as behind front ends whose clocks differ.
const maxStepCount = 8

// forwardStep is a step of the store's clock by more than MaxClockSkew, after lastSample and before seenAt.
type forwardStep struct {
	lastSample *clockSample
	seenAt     time.Time
}

type forwardSteps struct {
	mutex sync.Mutex
	// newest is replaced, and never modified.
	newest []forwardStep
}

func (s *forwardSteps) addStep(step forwardStep) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.newest = append(slices.Clone(s.newest[max(0, len(s.newest)+1-maxStepCount):]), step)
}

func (s *forwardSteps) listSteps() []forwardStep {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.newest
}

// IsBefore reports whether the past timestamp precedes cutoff, which is on the store's current clock.
// If timestamp can be from before a forward step that c has sampled, that must also hold with the step added.
func (c *Clock) IsBefore(timestamp, cutoff time.Time) bool {
	return timestamp.Before(cutoff) && !slices.ContainsFunc(c.steps.listSteps(), func(step forwardStep) bool {
		stepTime := step.lastSample.estimateStoreTime(step.seenAt)
		// The current sample also accounts for later steps, in both directions.
		offset := c.sample.Load().estimateStoreTime(step.seenAt).Sub(stepTime)
		return timestamp.Before(stepTime.Add(2*MaxClockSkew)) && !timestamp.Add(offset).Before(cutoff)
	})
}
