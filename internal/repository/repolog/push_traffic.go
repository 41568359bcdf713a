package repolog

import (
	"math"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// An instance sees only a share of a burst. It assumes that the burst lasts until
// maxPushAge after its last push, and until maxBusySyncAge after a sync that found the log busy.
const (
	maxPushAge     roundTrips = 16
	maxBusySyncAge roundTrips = 32
)

// A burst has at least minBurstDecisionCount decisions within about decisionCountPeriod.
const (
	minBurstDecisionCount            = 1.5
	decisionCountPeriod   roundTrips = 4
)

// HasPushTraffic reports whether pushes are probably in progress, on any instance.
func (p *syncPlanner) HasPushTraffic() bool {
	current, _ := p.reader.watchPosition()
	return p.reader.client.getAge(current.pushAt) < maxPushAge || p.isBusy(current) && p.reader.client.getAge(current.freshAt) < maxBusySyncAge
}

// countDecisions returns the decisionCount after record, which follows the state of current.
func (p *syncPlanner) countDecisions(current position, record *repostate.Record) float64 {
	elapsed := p.reader.client.toRoundTrips(max(record.Time.ToTime().Sub(current.state.Time.ToTime()), 0))
	return current.decisionCount*math.Exp(-float64(elapsed/decisionCountPeriod)) + float64(len(record.Decisions))
}
