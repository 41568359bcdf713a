package timetable

import (
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/report"
)

// The reasons why a push was slow, in the order in which they are tried.
const (
	reasonFault         = "a fault"
	reasonSlowerMachine = "a slower machine"
	reasonColdInstance  = "more work: a cold instance"
	reasonLargePack     = "more work: a large pack"
	reasonOthers        = "waiting for others"
	reasonRoundTrips    = "slow round trips"
)

const (
	// slowRoundTripRatio compares an instance's mean store round trip with the median of all instances.
	slowRoundTripRatio = 2
	// A machine is slower during a push if its host withholds more than maxStolenShare, or if less than minIdleShare is idle.
	maxStolenShare = 0.2
	minIdleShare   = 0.1
	// largePackRatio compares the size of a pack with the median.
	largePackRatio = 8
)

// typicalPush holds the medians of all pushes.
type typicalPush struct {
	packSize int
	shares   shareDurations
}

func findTypicalPush(pushes []*tracedPush) (typical typicalPush) {
	typical.packSize = getPercentile(sortValues(pushes, func(push *tracedPush) int { return push.PackSize }), 50)
	for measured := range activityCount {
		typical.shares[measured] = getPercentile(sortValues(pushes, func(push *tracedPush) time.Duration { return push.shares[measured] }), 50)
	}
	return typical
}

// explainLatency names the activity in which p lost the most time against typical, and the reason.
func (p *tracedPush) explainLatency(typical typicalPush) report.SlowPush {
	var excesses shareDurations
	for measured, duration := range p.shares {
		excesses[measured] = duration - typical.shares[measured]
	}
	largest := activity(slices.Index(excesses[:], slices.Max(excesses[:])))
	return report.SlowPush{
		Start: report.ToMilliseconds(p.Due.Sub(p.run.firstDue)), Latency: report.ToMilliseconds(p.getLatency()), Instance: p.post.Instance,
		Activity: activityNames[largest], Excess: report.ToMilliseconds(excesses[largest]), Reason: p.findReason(largest, typical),
	}
}

func (p *tracedPush) findReason(largestExcess activity, typical typicalPush) string {
	hasRetries := func(request loggedRequest) bool { return request.StoreRetryCount > 0 }
	isOwnWork := slices.Contains([]activity{computing, sending, storing, waitingForPuts}, largestExcess)
	isLarge := p.PackSize > largePackRatio*typical.packSize
	switch {
	case p.IsRepeated || p.upload.hasFault || p.slot.hasFault || slices.ContainsFunc(p.requests, hasRetries):
		return reasonFault
	case largestExcess == waitingForGenerator || largestExcess == computing && !isLarge || slices.ContainsFunc(p.requests, p.isOnSlowerMachine):
		return reasonSlowerMachine
	case largestExcess == waitingForBases:
		return reasonColdInstance
	case isOwnWork && isLarge:
		return reasonLargePack
	case isOwnWork || largestExcess == waitingForSync || largestExcess == waitingForVerdict:
		return reasonRoundTrips
	default:
		return reasonOthers
	}
}

func (p *tracedPush) isOnSlowerMachine(request loggedRequest) bool {
	usage, isKnown := request.machine.GetUsage(p.Due, p.End)
	return isKnown && (usage.Stolen > maxStolenShare || usage.Idle < minIdleShare) ||
		p.run.store.roundTrips[request.Instance] > slowRoundTripRatio*p.run.store.medianRoundTrip
}
