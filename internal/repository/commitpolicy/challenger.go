package commitpolicy

// challenger is the role of an instance that races for one slot, and combines if it wins. Unlike
// a listing by every waiting instance, a race costs the store the same however long the queue is.
type challenger struct {
	slot uint64
}

func (c *challenger) chooseSuccessor(s *step) role {
	switch {
	case s.Log.Slot >= c.slot && s.Log.IsOwn:
		return newCombiner(s, float64(1/s.tuning.MinListingInterval))
	case s.Log.Slot >= c.slot || s.Backlog.StoredCount == 0:
		return &follower{deferredAt: s.Now}
	default:
		return nil
	}
}

func (c *challenger) chooseAction(s *step) *Action {
	if !s.canWrite() {
		return s.prober.chooseProbe(s)
	}
	extension := max(2*s.Log.Mark.TimeoutExtension, s.Latency.toTimeout(s.tuning.MinTimeoutExtension))
	mark := Mark{
		IsCombining: true, IsTakeover: true,
		TimeoutExtension: min(extension, s.tuning.MaxTimeoutExtension), LastShardedSlot: s.getLastShardedSlot(),
	}
	return &Action{Kind: Write, Slot: c.slot, Mark: mark}
}

func (*challenger) handleResult(*Action, Result) {}
