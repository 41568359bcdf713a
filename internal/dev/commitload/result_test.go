package commitload

import (
	"fmt"
	"slices"
	"time"
)

// result is the outcome of one run, or the sum of several.
type result struct {
	requestCounts
	pushCount, failureCount   int
	slotCount, emptySlotCount int
	// latencies count from the start of a push, and commitLatencies from the start of its upload.
	latencies, commitLatencies, tailLatencies []time.Duration
	// drainTime is when the last push before the tail ended. In a sum it is the longest.
	drainTime time.Duration
	// drainedCount pushes ended in drainSeconds, which start at the end of the outage if there is one.
	drainedCount   int
	drainSeconds   float64
	peakMemorySize int
}

func (r *result) add(other result) {
	r.drainedCount, r.drainSeconds, r.peakMemorySize = r.drainedCount+other.drainedCount, r.drainSeconds+other.drainSeconds, r.peakMemorySize+other.peakMemorySize
	r.writes, r.listings, r.reads = r.writes+other.writes, r.listings+other.listings, r.reads+other.reads
	r.uploadListings, r.uploadReads, r.listedKeys = r.uploadListings+other.uploadListings, r.uploadReads+other.uploadReads, r.listedKeys+other.listedKeys
	r.pushCount, r.failureCount = r.pushCount+other.pushCount, r.failureCount+other.failureCount
	r.slotCount, r.emptySlotCount = r.slotCount+other.slotCount, r.emptySlotCount+other.emptySlotCount
	r.latencies, r.commitLatencies = append(r.latencies, other.latencies...), append(r.commitLatencies, other.commitLatencies...)
	r.tailLatencies, r.drainTime = append(r.tailLatencies, other.tailLatencies...), max(r.drainTime, other.drainTime)
}

// getPercentile returns a percentile of latencies in round trips, or 0 if there are none.
func getPercentile(latencies []time.Duration, percent int) float64 {
	if len(latencies) == 0 {
		return 0
	}
	return float64(slices.Sorted(slices.Values(latencies))[(len(latencies)*percent-1)/100]) / float64(roundTrip)
}

func (r *result) getPerPush(count int) float64 { return float64(count) / float64(r.pushCount) }

// getCost returns the dollars per million pushes at S3's prices.
func (r *result) getCost() float64 {
	return 5*r.getPerPush(r.writes+r.listings) + 0.4*r.getPerPush(r.reads)
}

const tableHeader = "   p50     p99  commit     p99    tail drain s  failed   slots   empty     PUT    LIST     GET    keys     $/M"

// formatRow returns the columns of tableHeader: latencies in round trips, and requests per push.
func (r *result) formatRow(runCount int) string {
	return fmt.Sprintf("%6.1f%8.2f%8.2f%8.2f%8.1f%8.1f%8d%8d%8d%8.2f%8.2f%8.1f%8.1f%8.1f",
		getPercentile(r.latencies, 50), getPercentile(r.latencies, 99), getPercentile(r.commitLatencies, 50), getPercentile(r.commitLatencies, 99),
		getPercentile(r.tailLatencies, 99), r.drainTime.Seconds(), r.failureCount/runCount, r.slotCount/runCount, r.emptySlotCount/runCount,
		r.getPerPush(r.writes), r.getPerPush(r.listings), r.getPerPush(r.reads), r.getPerPush(r.listedKeys), r.getCost())
}
