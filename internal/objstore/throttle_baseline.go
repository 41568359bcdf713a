package objstore

const (
	// The baseline is 0 during the first baselineDelayCount intervals of a backlog, and reaches its full value after baselineRampCount more.
	baselineDelayCount = 20
	baselineRampCount  = 20
	// maxBaselineShare leaves a margin below the share at which reads queue for permits.
	maxBaselineShare = 0.45
	// baselineDecay per interval averages the throttled share over about 5 s.
	baselineDecay = 0.9
)

// throttleBaseline estimates the throttled share of the reads that fewer admissions do not lower: the minimum since the backlog began.
// A minimum cannot rise with the admissions that it allows. So in a real overload, it raises the throttled share only once, to at most
// about twice targetThrottleShare. The zero value is ready to use.
type throttleBaseline struct {
	reads    attemptCounts
	minShare float64
	// intervalCount counts the intervals of the backlog, up to the end of the ramp.
	intervalCount int
}

// endInterval reverses the ramp with hasQueuedRead. That suggests an overload, but random throttling of half of the reads can cause it too.
func (b *throttleBaseline) endInterval(hasBacklog, hasQueuedRead bool) {
	if hasBacklog && hasQueuedRead {
		b.intervalCount = max(b.intervalCount-1, 0)
	} else {
		b.intervalCount = min(countConsecutive(b.intervalCount, hasBacklog), baselineDelayCount+baselineRampCount)
	}
	if b.intervalCount <= 1 {
		b.minShare = maxBaselineShare
	} else {
		b.minShare = min(b.minShare, b.reads.getThrottledShare())
	}
	b.reads = attemptCounts{b.reads.total * baselineDecay, b.reads.throttled * baselineDecay}
}

func (b *throttleBaseline) getShare() float64 {
	return b.minShare * float64(max(b.intervalCount-baselineDelayCount, 0)) / baselineRampCount
}

// isHigh reports whether the share has stayed above targetThrottleShare throughout a backlog of baselineDelayCount intervals or more.
func (b *throttleBaseline) isHigh() bool {
	return b.intervalCount >= baselineDelayCount && b.minShare > targetThrottleShare
}
