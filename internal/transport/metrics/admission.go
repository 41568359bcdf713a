package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/veltrane/packlog/internal/service/admission"
)

// AddQueue reports the occupancy of an admission queue under the label name.
func (m *Metrics) AddQueue(name string, queue *admission.Queue) {
	labels := prometheus.Labels{"queue": name}
	m.addGauge("admission_running", "Requests that an admission queue has admitted.", labels, func() int64 {
		runningCount, _ := queue.GetCounts()
		return int64(runningCount)
	})
	m.addGauge("admission_waiting", "Requests that wait in an admission queue.", labels, func() int64 {
		_, waitingCount := queue.GetCounts()
		return int64(waitingCount)
	})
}
