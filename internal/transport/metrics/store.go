package metrics

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/objstore"
)

// AddClock reports the skew that clock corrects.
func (m *Metrics) AddClock(clock *objstore.Clock) {
	m.addGauge("clock_skew_seconds", "How far the system clock is ahead of the store's; 0 within 30 s.", nil, func() int64 {
		return int64(clock.GetSkew().Seconds())
	})
}

// ObserveStoreRequest counts one attempt of a store request.
func (m *Metrics) ObserveStoreRequest(observation objstore.Observation) {
	kind, attempt := string(observation.Kind), "first"
	if observation.Hedged {
		attempt = "hedge"
	} else if observation.Retried {
		attempt = "retry"
	}
	m.storeRequests.WithLabelValues(kind, attempt, classifyStoreResult(observation.Err)).Inc()
	m.storeDuration.WithLabelValues(kind).Observe(observation.Duration.Seconds())
	m.storeBytes.WithLabelValues(kind).Add(float64(observation.Bytes))
	m.storeRequestsByCause.WithLabelValues(string(observation.Cause), kind).Inc()
	m.storeBytesByCause.WithLabelValues(string(observation.Cause), kind).Add(float64(observation.Bytes))
}

func classifyStoreResult(err error) string {
	switch _, isPartial := errors.AsType[*objstore.PartialDeletionError](err); {
	case err == nil, isPartial:
		return "ok"
	case errors.Is(err, objstore.ErrNotFound):
		return "not_found"
	case errors.Is(err, objstore.ErrExists):
		return "exists"
	case errors.Is(err, context.Canceled):
		return "canceled"
	default:
		return "error"
	}
}
