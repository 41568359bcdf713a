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
	reads    readCounts
	minShare float64
	// intervalCount counts the consecutive intervals with isLasting.
	intervalCount int
}

// endInterval takes whether the interval had a backlog, and no proof of an overload.
func (b *throttleBaseline) endInterval(isLasting bool) {
	b.intervalCount = countConsecutive(b.intervalCount, isLasting)
	if b.intervalCount <= 1 {
		b.minShare = maxBaselineShare
	} else {
		b.minShare = min(b.minShare, b.reads.getThrottledShare())
	}
	b.reads = readCounts{b.reads.total * baselineDecay, b.reads.throttled * baselineDecay}
}

func (b *throttleBaseline) getShare() float64 {
	return b.minShare * min(float64(max(b.intervalCount-baselineDelayCount, 0))/baselineRampCount, 1)
}
