package commitpolicy

import (
	"slices"
	"time"
)

// Cooperative is the policy that puts the uploads of all instances into one slot.
// An instance has one role at a time. Any number may have the same, because each slot has one winner.
type Cooperative struct {
	tuning   *Tuning
	role     role
	inFlight actionSet
	prober   prober
	// pacedWrites has one bit for each batch that the instance has proposed, the newest lowest. It is set if that was paced.
	pacedWrites uint64
	// firstTakeoverAt is when the instance first saw a takeover after the last batch, or zero.
	firstTakeoverAt time.Time
}

// role is the state of a Cooperative that is valid only while it has that role.
type role interface {
	// chooseSuccessor returns the role to change to, or nil.
	chooseSuccessor(s *step) role
	// chooseAction returns nil to wait.
	chooseAction(s *step) *Action
	// handleResult may also get the result of an action of an earlier role.
	handleResult(action *Action, result Result)
}

// step is the context of one call of ChooseAction.
type step struct {
	*Observation
	*Cooperative
	// wakeAt is the first time at which a deadline that was tested passes.
	wakeAt time.Time
}

// NewCooperative returns the policy of an instance that has just stored an upload.
func NewCooperative(tuning *Tuning) *Cooperative {
	return &Cooperative{tuning: tuning, role: &contender{}}
}

// ChooseAction implements Policy.
func (c *Cooperative) ChooseAction(observation *Observation) *Action {
	s := &step{Observation: observation, Cooperative: c}
	s.dropIneffectiveExtension()
	for successor := c.role.chooseSuccessor(s); successor != nil; successor = c.role.chooseSuccessor(s) {
		c.role = successor
	}
	action := c.role.chooseAction(s)
	if action == nil {
		return &Action{Kind: Wait, Until: s.wakeAt}
	}
	if action.Kind != Stop && action.Kind != ReadManifests {
		action.startedAt = observation.Now
		c.inFlight = append(c.inFlight, action)
	}
	return action
}

// HandleResult implements Policy.
func (c *Cooperative) HandleResult(action *Action, result Result) {
	c.inFlight = slices.DeleteFunc(c.inFlight, func(other *Action) bool { return other == action })
	c.role.handleResult(action, result)
}

// wakeBy makes a Wait end at deadline or earlier. It postpones deadline while every action in flight is
// stalled, so that the wakeups grow with the logarithm of the stall. See journal/bugs/committer-polls-during-stall.md.
func (s *step) wakeBy(deadline time.Time) {
	const stallDivisor = 256
	if len(s.inFlight) > 0 {
		deadline = getLater(deadline, s.Now.Add(s.Now.Sub(s.inFlight[len(s.inFlight)-1].startedAt)/stallDivisor))
	}
	if s.wakeAt.IsZero() || deadline.Before(s.wakeAt) {
		s.wakeAt = deadline
	}
}

// canWrite reports whether the next slot may be free, and has no write in flight.
func (s *step) canWrite() bool {
	return !s.Log.isBehind() && !s.inFlight.hasSlot(Write, s.Log.Slot+1)
}

// actionSet is ordered oldest first.
type actionSet []*Action

func (a actionSet) countKind(kind Kind) (count int) {
	for _, action := range a {
		if action.Kind == kind {
			count++
		}
	}
	return count
}

func (a actionSet) hasSlot(kind Kind, slot uint64) bool {
	return slices.ContainsFunc(a, func(action *Action) bool { return action.Kind == kind && action.Slot == slot })
}
