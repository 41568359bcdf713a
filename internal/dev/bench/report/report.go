// Package report defines the results of a benchmark and prints them as a table.
// The JSON encoding of Report is the output of packlog-bench --json.
package report

import (
	"math"
	"regexp"
	"slices"
	"time"
)

// Report is the result of one workload.
type Report struct {
	Workload   string `json:"workload"`
	Seed       uint64 `json:"seed"`
	Repository string `json:"repository,omitempty"`
	CoreCount  int    `json:"core_count"`
	Runs       []*Run `json:"runs"`
	// Comparisons holds the figures that combine several runs.
	Comparisons []Metric `json:"comparisons,omitempty"`
}

// Run is one measured interval on one server.
type Run struct {
	Label         string `json:"label"`
	Server        string `json:"server"`
	Strategy      string `json:"strategy,omitempty"`
	InstanceCount int    `json:"instance_count"`
	// OfferedRate is the arrival rate of pushes per second, if the workload sets one.
	OfferedRate float64     `json:"offered_rate,omitempty"`
	Seconds     float64     `json:"seconds"`
	Operations  []Operation `json:"operations"`
	// Windows summarizes the pushes that ended in consecutive intervals of a long run.
	Windows []Operation `json:"windows,omitempty"`
	// Timeline is nil unless the workload reports every figure for each window.
	Timeline *Timeline `json:"timeline,omitempty"`
	// Store is nil if no proxy counts the store's requests.
	Store *Store `json:"store,omitempty"`
	// Causes is nil unless the workload and the instances report it.
	Causes *Causes `json:"causes,omitempty"`
	// Breakdown is nil unless it was requested.
	Breakdown *Breakdown `json:"breakdown,omitempty"`
	// CPUSeconds is keyed by component: server, store, proxy, balancer and generator.
	CPUSeconds map[string]float64 `json:"cpu_seconds"`
	// MachineLoad is the busy fraction of the load generator's machine, other programs included.
	MachineLoad float64  `json:"machine_load"`
	Memory      *Memory  `json:"memory,omitempty"`
	Metrics     []Metric `json:"metrics,omitempty"`
	// FailureCount counts errors and wrong answers; Failures holds the first few of each kind.
	FailureCount int      `json:"failure_count"`
	Failures     []string `json:"failures,omitempty"`

	failureCountsByKind map[string]int
}

// Operation summarizes the latencies of one kind of operation, in milliseconds.
// The percentiles cover the failed operations too; Count and PerSecond do not.
type Operation struct {
	Name      string  `json:"name"`
	Count     int     `json:"count"`
	PerSecond float64 `json:"per_second"`
	P50       float64 `json:"p50_ms"`
	P99       float64 `json:"p99_ms"`
	Max       float64 `json:"max_ms"`
	// Percentiles holds p0 to p100.
	Percentiles []float64 `json:"percentiles_ms"`
}

// Store summarizes the object store's traffic during a run, maintenance included.
type Store struct {
	// RoundTrip is R, the mean duration of a store request in milliseconds.
	RoundTrip float64 `json:"round_trip_ms"`
	// ProxyRoundTrips holds R for each fault proxy in the order of --stats-url, if there are several.
	ProxyRoundTrips []float64 `json:"proxy_round_trips_ms,omitempty"`
	// InjectedLatency is the part of RoundTrip that the fault proxy adds on purpose.
	InjectedLatency         float64          `json:"injected_latency_ms"`
	Requests                map[string]int64 `json:"requests"`
	BytesRead               int64            `json:"bytes_read"`
	BytesWritten            int64            `json:"bytes_written"`
	Dollars                 float64          `json:"dollars"`
	DollarsPerMillionPushes float64          `json:"dollars_per_million_pushes,omitempty"`
}

// CountRequests returns the requests of all kinds.
func (s *Store) CountRequests() (requestCount int64) {
	for _, count := range s.Requests {
		requestCount += count
	}
	return requestCount
}

// Memory summarizes the instances' resident set sizes at the end of a run.
type Memory struct {
	MeanMiB float64 `json:"mean_mib"`
	MaxMiB  float64 `json:"max_mib"`
	// PeakMiB is the highest value of any instance since it started, or 0 for remote instances.
	PeakMiB float64 `json:"peak_mib,omitempty"`
}

// Metric is a figure that is specific to a workload.
type Metric struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	Unit  string  `json:"unit,omitempty"`
	// Max is set if Value is the median of several samples.
	Max float64 `json:"max,omitempty"`
}

// maxMessagesPerKind keeps a frequent kind of failure, such as a timeout, from hiding a wrong answer.
const maxMessagesPerKind, maxFailureMessages = 5, 200

// failureDetailPattern matches the numbers and IDs in which failures of one kind differ.
var failureDetailPattern = regexp.MustCompile(`[0-9a-f]*[0-9][0-9a-f]*`)

// AddFailure records err, unless it is nil, as an error or wrong answer.
func (r *Run) AddFailure(err error) {
	if err == nil {
		return
	}
	if r.FailureCount++; r.failureCountsByKind == nil {
		r.failureCountsByKind = map[string]int{}
	}
	kind := failureDetailPattern.ReplaceAllString(err.Error(), "")
	if r.failureCountsByKind[kind] < maxMessagesPerKind && len(r.Failures) < maxFailureMessages {
		r.failureCountsByKind[kind]++
		r.Failures = append(r.Failures, err.Error())
	}
}

// AddMetric records a figure of the run.
func (r *Run) AddMetric(name string, value float64, unit string) {
	r.Metrics = append(r.Metrics, Metric{Name: name, Value: value, Unit: unit})
}

// AddRange records the median and the maximum of values, which must not be empty.
func (r *Run) AddRange(name string, values []int) {
	sorted := slices.Sorted(slices.Values(values))
	r.Metrics = append(r.Metrics, Metric{Name: name, Value: float64(sorted[len(sorted)/2]), Max: float64(sorted[len(sorted)-1])})
}

// GetOperation returns the summary called name, or the zero value.
func (r *Run) GetOperation(name string) Operation {
	for _, operation := range r.Operations {
		if operation.Name == name {
			return operation
		}
	}
	return Operation{}
}

// AddRatio records numerator/denominator as a comparison, unless either is zero.
func (r *Report) AddRatio(name string, numerator, denominator float64) {
	if numerator > 0 && denominator > 0 {
		r.Comparisons = append(r.Comparisons, Metric{Name: name, Value: numerator / denominator, Unit: "x"})
	}
}

// GetFailureCount returns the failures of all runs.
func (r *Report) GetFailureCount() int {
	count := 0
	for _, run := range r.Runs {
		count += run.FailureCount
	}
	return count
}

// ToMilliseconds returns duration in milliseconds, rounded to two decimal places.
func ToMilliseconds(duration time.Duration) float64 {
	return math.Round(duration.Seconds()*1e5) / 100
}

// GetDollars returns the price of requests, keyed by kind, on S3 Standard. Deletions are free.
func GetDollars(requests map[string]int64) float64 {
	const writePrice, readPrice = 5.0, 0.4 // per million requests
	dollars := 0.0
	for kind, count := range requests {
		switch kind {
		case "GET", "HEAD":
			dollars += float64(count) * readPrice
		case "DELETE":
		default:
			dollars += float64(count) * writePrice
		}
	}
	return dollars / 1e6
}
