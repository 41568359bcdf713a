package report

import (
	"maps"
	"slices"
	"time"
)

// maxSignificand limits a latency in a Histogram to three significant digits.
const maxSignificand = 1000

// Histogram counts the latencies of one kind of operation, in memory that does not grow with their number.
// The zero value is empty.
type Histogram struct {
	SuccessCount int
	counts       map[time.Duration]int
}

// AddLatency counts latency, rounded to three significant digits.
func (h *Histogram) AddLatency(latency time.Duration, isSuccess bool) {
	unit := time.Microsecond
	for latency/unit >= maxSignificand {
		unit *= 10
	}
	h.addCount(latency.Round(unit), 1)
	if isSuccess {
		h.SuccessCount++
	}
}

// AddHistogram counts the latencies of other.
func (h *Histogram) AddHistogram(other Histogram) {
	h.SuccessCount += other.SuccessCount
	for latency, count := range other.counts {
		h.addCount(latency, count)
	}
}

func (h *Histogram) addCount(latency time.Duration, count int) {
	if h.counts == nil {
		h.counts = map[time.Duration]int{}
	}
	h.counts[latency] += count
}

// IsEmpty reports whether h has no latency, not even of a failed operation.
func (h *Histogram) IsEmpty() bool { return len(h.counts) == 0 }

// Summarize returns the nearest-rank percentiles of h, which must not be empty.
func (h *Histogram) Summarize(name string, elapsed time.Duration) Operation {
	latencies := slices.Sorted(maps.Keys(h.counts))
	ranks, totalCount := make([]int, len(latencies)), 0
	for index, latency := range latencies {
		totalCount += h.counts[latency]
		ranks[index] = totalCount
	}
	percentiles := make([]float64, 101)
	for percent := range percentiles {
		index, _ := slices.BinarySearch(ranks, (percent*totalCount+99)/100)
		percentiles[percent] = ToMilliseconds(latencies[index])
	}
	return Operation{
		Name: name, Count: h.SuccessCount, PerSecond: float64(h.SuccessCount) / elapsed.Seconds(),
		P50: percentiles[50], P99: percentiles[99], Max: percentiles[100], Percentiles: percentiles,
	}
}

// Summarize returns the nearest-rank percentiles of latencies, which must not be empty.
func Summarize(name string, latencies []time.Duration, elapsed time.Duration) Operation {
	histogram := Histogram{SuccessCount: len(latencies)}
	for _, latency := range latencies {
		histogram.addCount(latency, 1)
	}
	return histogram.Summarize(name, elapsed)
}
