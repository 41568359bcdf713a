package commitpolicy

import "time"

// racing proposes only the instance's own uploads, and tries again after each lost race.
type racing struct {
	tuning *Tuning
	// drawDelay is nil if the policy batches, and does not back off.
	drawDelay func(limit time.Duration) time.Duration

	isBusy  bool
	hasLost bool
	backoff time.Duration
	retryAt time.Time
}

// NewGroup returns the policy that batches inside one instance only.
func NewGroup(tuning *Tuning) Policy { return &racing{tuning: tuning} }

// NewBackoff returns the policy that proposes one upload per slot, and waits
// after a lost race. drawDelay returns a random duration up to limit.
func NewBackoff(tuning *Tuning, drawDelay func(limit time.Duration) time.Duration) Policy {
	return &racing{tuning: tuning, drawDelay: drawDelay}
}

func (r *racing) ChooseAction(o *Observation) *Action {
	switch {
	case o.Backlog.StoredCount == 0:
		return &Action{Kind: Stop}
	case r.isBusy:
		return &Action{Kind: Wait}
	case o.Now.Before(r.retryAt):
		return &Action{Kind: Wait, Until: r.retryAt}
	case o.Now.Before(r.getYieldEndTime(o)):
		return &Action{Kind: Wait, Until: r.getYieldEndTime(o)}
	}
	r.isBusy = true
	switch {
	case r.hasLost || o.Log.isBehind():
		return &Action{Kind: CatchUp}
	case r.drawDelay != nil:
		return &Action{Kind: Write, Slot: o.Log.Slot + 1, MaxCount: 1}
	default:
		return &Action{Kind: Write, Slot: o.Log.Slot + 1}
	}
}

// getYieldEndTime returns until when the next slot is left to other instances, or the zero time. They learn of
// a slot a round trip after its writer, so back-to-back writes would starve them. See journal/bugs/attachment-check-starves-group-strategy.md.
func (r *racing) getYieldEndTime(o *Observation) time.Time {
	if !o.Log.IsOwn || o.Log.isBehind() || o.Log.Slot%r.tuning.YieldPeriod != 0 {
		return time.Time{}
	}
	return o.Log.WrittenAt.Add(o.Latency.toTimeoutWithoutListings(r.tuning.YieldDuration) + 2*o.ReadBackDuration)
}

func (r *racing) HandleResult(action *Action, result Result) {
	r.isBusy, r.hasLost = false, action.Kind == Write && !result.IsWon
	switch {
	case result.IsWon:
		r.backoff = 0
	case r.hasLost && r.drawDelay != nil:
		r.backoff = min(max(2*r.backoff, r.tuning.InitialBackoff), r.tuning.MaxBackoff)
		r.retryAt = result.EndedAt.Add(r.drawDelay(r.backoff))
	}
}
