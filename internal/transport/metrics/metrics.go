// Package metrics defines an instance's Prometheus metrics. Every label has a
// small fixed set of values: none names a repository or a client.
package metrics

import (
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/veltrane/packlog/internal/process/trace"
)

// durationBuckets spans a cache hit to a large clone, in seconds.
var durationBuckets = []float64{0.001, 0.005, 0.025, 0.05, 0.1, 0.15, 0.25, 0.4, 0.6, 1, 1.5, 2.5, 5, 15, 60, 300}

// Metrics holds the collectors of one instance. Its Observe methods have the
// signatures of the hooks in other packages.
type Metrics struct {
	registry *prometheus.Registry
	factory  promauto.Factory

	requests                                *prometheus.CounterVec
	requestDuration                         *prometheus.HistogramVec
	pushPhaseDuration                       *prometheus.HistogramVec
	storeRequests                           *prometheus.CounterVec
	storeDuration                           *prometheus.HistogramVec
	storeBytes                              *prometheus.CounterVec
	storeRequestsByCause, storeBytesByCause *prometheus.CounterVec
	resultCacheHits, resultCacheMisses      atomic.Int64
	log                                     logMetrics
}

// New returns Metrics with a registry of its own.
func New(version string) *Metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m := &Metrics{registry: registry, factory: promauto.With(prometheus.WrapRegistererWithPrefix("packlog_", registry))}
	m.addGauge("build_info", "Always 1.", prometheus.Labels{"version": version}, func() int64 { return 1 })
	m.requests = m.newCounter("requests_total", "Completed client requests.", "transport", "operation", "route", "status")
	m.requestDuration = m.newDuration("request_duration_seconds", "Duration of client requests.", "transport", "operation", "route")
	m.pushPhaseDuration = m.newDuration("push_phase_duration_seconds", "Duration of each phase of a push.", "phase")
	m.storeRequests = m.newCounter("store_requests_total", "Requests sent to the object store.", "kind", "attempt", "result")
	m.storeDuration = m.newDuration("store_request_duration_seconds", "Duration of requests to the object store.", "kind")
	m.storeBytes = m.newCounter("store_bytes_total", "Bytes read from or written to the object store.", "kind")
	m.storeRequestsByCause = m.newCounter("store_requests_by_cause_total", "Requests sent to the object store, by the work that needed them.", "cause", "kind")
	m.storeBytesByCause = m.newCounter("store_bytes_by_cause_total", "Bytes read from or written to the object store, by the work that needed them.", "cause", "kind")
	m.log = m.newLogMetrics()
	return m
}

func (m *Metrics) newCounter(name, help string, labels ...string) *prometheus.CounterVec {
	return m.factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
}

func (m *Metrics) newDuration(name, help string, labels ...string) *prometheus.HistogramVec {
	return m.factory.NewHistogramVec(prometheus.HistogramOpts{Name: name, Help: help, Buckets: durationBuckets}, labels)
}

func (m *Metrics) addGauge(name, help string, labels prometheus.Labels, getValue func() int64) {
	m.factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 { return float64(getValue()) })
}

func (m *Metrics) addTotal(name, help string, labels prometheus.Labels, getValue func() int64) {
	m.factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 { return float64(getValue()) })
}

// NewHandler returns the handler of /metrics.
func (m *Metrics) NewHandler() http.Handler {
	// The response is about 20 KB, and a gzip encoder would hold 1 MB.
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{DisableCompression: true})
}

// ObserveHTTPRequest counts one HTTP request. route is empty outside the API.
func (m *Metrics) ObserveHTTPRequest(operation, route string, status int, duration time.Duration) {
	m.observeRequest("http", operation, route, strconv.Itoa(status), duration)
}

// ObserveSSHCommand counts one SSH command.
func (m *Metrics) ObserveSSHCommand(operation string, succeeded bool, duration time.Duration) {
	status := "error"
	if succeeded {
		status = "ok"
	}
	m.observeRequest("ssh", operation, "", status, duration)
}

func (m *Metrics) observeRequest(transport, operation, route, status string, duration time.Duration) {
	m.requests.WithLabelValues(transport, operation, route, status).Inc()
	m.requestDuration.WithLabelValues(transport, operation, route).Observe(duration.Seconds())
}

// ObservePushPhase records the duration of one phase of a push.
func (m *Metrics) ObservePushPhase(phase trace.Phase, duration time.Duration) {
	m.pushPhaseDuration.WithLabelValues(string(phase)).Observe(duration.Seconds())
}

// NewJWKSFailureCounter returns the function that counts one failed refresh of the token keys.
func (m *Metrics) NewJWKSFailureCounter() func() {
	return m.newCounter("jwks_refresh_failures_total", "Failed fetches of --jwks-url.").WithLabelValues().Inc
}
