package metrics

import "time"

// AddWebhooks returns the observer of each request to the webhook receiver.
func (m *Metrics) AddWebhooks() func(slotAge time.Duration, err error) {
	attempts := m.newCounter("webhook_attempts_total", "Requests sent to the webhook receiver.", "result")
	delivered, failed := attempts.WithLabelValues("delivered"), attempts.WithLabelValues("failed")
	lag := m.newDuration("webhook_lag_seconds", "Time from the writing of a slot to a delivery of its events.").WithLabelValues()
	return func(slotAge time.Duration, err error) {
		if err != nil {
			failed.Inc()
			return
		}
		delivered.Inc()
		lag.Observe(slotAge.Seconds())
	}
}
