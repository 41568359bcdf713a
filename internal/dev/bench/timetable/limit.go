package timetable

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
)

const (
	// listKind is the Kind of a listing in a faultproxy.TraceEntry.
	listKind = "LIST"
	// simulatedPushCount gives the limits an error of about 1%.
	simulatedPushCount = 60_000
	// continuousPollCount is the number of concurrent polls of which the fastest response counts.
	continuousPollCount = 1000
)

// idealLog is the fastest protocol in which each slot has one writer and instances exchange no messages. It needs no CPU
// time, bandwidth or election, and polls continuously. Each other request is sent once, and takes effect after half its latency.
type idealLog struct {
	latency faultproxy.Latency
	// coldShare is the share of the pushes that must read their bases.
	coldShare float64
}

// computeLimit returns the mean result of many simulations. arrivals holds the start of each push.
func (l idealLog) computeLimit(arrivals []time.Duration) (limit report.Outcome) {
	repetitionCount := max(simulatedPushCount/len(arrivals), 1)
	listingDelay, probeDelay := l.drawPollDelay(listKind), l.drawPollDelay(http.MethodGet)
	for range repetitionCount {
		ends := l.simulateRun(arrivals, listingDelay, probeDelay)
		limit.AddWeighted(summarizeOutcome(arrivals, ends), 1/float64(repetitionCount))
	}
	return limit
}

// drawPollDelay returns the time from a write's effect to the first response that shows it.
func (l idealLog) drawPollDelay(kind string) time.Duration {
	delay := l.latency.DrawDelay(kind)
	for range continuousPollCount {
		delay = min(delay, l.latency.DrawDelay(kind))
	}
	return delay / 2
}

// simulateRun returns the end of each push. The combiner sends each slot when it has the response for the preceding one.
func (l idealLog) simulateRun(arrivals []time.Duration, listingDelay, probeDelay time.Duration) []time.Duration {
	sendTimes, ends := []time.Duration{0}, make([]time.Duration, len(arrivals))
	for index, arrival := range arrivals {
		discoveredAt := arrival + l.latency.DrawDelay(http.MethodGet) + l.latency.DrawDelay(http.MethodPut)/2 + listingDelay
		if rand.Float64() < l.coldShare {
			discoveredAt += l.latency.DrawDelay(http.MethodGet)
		}
		for len(sendTimes) < 2 || sendTimes[len(sendTimes)-2] < discoveredAt {
			sendTimes = append(sendTimes, sendTimes[len(sendTimes)-1]+max(l.latency.DrawDelay(http.MethodPut), time.Millisecond))
		}
		slot, _ := slices.BinarySearch(sendTimes, discoveredAt)
		ends[index] = (sendTimes[slot]+sendTimes[slot+1])/2 + probeDelay
	}
	return ends
}

// summarizeOutcome takes the start and the end of each push, as times since the first start.
func summarizeOutcome(arrivals, ends []time.Duration) report.Outcome {
	latencies := make([]time.Duration, len(arrivals))
	for index, arrival := range arrivals {
		latencies[index] = ends[index] - arrival
	}
	slices.Sort(latencies)
	return report.Outcome{
		P50: report.ToMilliseconds(getPercentile(latencies, 50)), P99: report.ToMilliseconds(getPercentile(latencies, 99)),
		LastEnd: report.ToMilliseconds(slices.Max(ends)),
	}
}
