package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// logMetrics describes this instance's writes to repository logs.
type logMetrics struct {
	batchSize  prometheus.Histogram
	operations *prometheus.CounterVec
	lostRaces  prometheus.Counter
}

func (m *Metrics) newLogMetrics() logMetrics {
	return logMetrics{
		batchSize: m.factory.NewHistogram(prometheus.HistogramOpts{
			Name: "slot_batch_size", Help: "Operations in each slot that this instance wrote.", Buckets: prometheus.ExponentialBuckets(1, 2, 11),
		}),
		operations: m.newCounter("operations_decided_total", "Operations in the slots that this instance wrote.", "kind", "verdict"),
		lostRaces:  m.newCounter("slot_races_lost_total", "Slots that another instance wrote first.").WithLabelValues(),
	}
}

// ObserveSlotWon counts a slot that this instance wrote.
func (m *Metrics) ObserveSlotWon(record *repostate.SlotRecord) {
	m.log.batchSize.Observe(float64(len(record.Decisions)))
	for index := range record.Decisions {
		decision := &record.Decisions[index]
		m.log.operations.WithLabelValues(decision.Operation.GetKind(), decision.Verdict.Code.String()).Inc()
	}
}

// ObserveRaceLost counts a slot that another instance wrote first.
func (m *Metrics) ObserveRaceLost() { m.log.lostRaces.Inc() }

// AddSlowness exports whether the instance is much slower than the writers of its logs.
func (m *Metrics) AddSlowness(isSlow func() bool) {
	m.addGauge("instance_slow", "1 while this instance reads from the store much more slowly than the writers of its logs.", nil, func() int64 {
		if isSlow() {
			return 1
		}
		return 0
	})
}
