package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/veltrane/packlog/internal/process/admission"
)

// AddBudget reports the occupancy of each resource of budget.
func (m *Metrics) AddBudget(budget *admission.Budget) {
	for resource, pool := range budget.GetPools() {
		labels := prometheus.Labels{"queue": string(resource)}
		m.addGauge("admission_running", "Reservations that are granted.", labels, func() int64 { return int64(pool.GetUsage().RunningCount) })
		m.addGauge("admission_waiting", "Reservations that wait.", labels, func() int64 { return int64(pool.GetUsage().WaitingCount) })
		m.addGauge("admission_held", "Bytes or requests that are reserved.", labels, func() int64 { return pool.GetUsage().Held })
		m.addGauge("admission_capacity", "The limit on admission_held.", labels, func() int64 { return pool.GetUsage().Capacity })
	}
}
