package objstore

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// detectFutility evaluates one period for each element of admittedCounts and shares. Each has 250 answered reads and a deferred request.
func detectFutility(admittedCounts, shares []float64) bool {
	var detector futilityDetector
	now := time.Now()
	for index, share := range shares {
		total := 250 / (1 - share)
		detector.reads, detector.admittedCount, detector.hasDeferred = readCounts{total, total * share}, admittedCounts[index], true
		now = now.Add(futilityPeriod)
		detector.evaluatePeriod(now, false)
	}
	return detector.isFutile()
}

// In an overload, the baseline doubles the throttled share. An instance may then admit little, and still read for the pushes that others admit.
func TestFewAdmissionsAfterARiseOfTheShareAreNotFutile(t *testing.T) {
	admittedCounts := []float64{12, 12, 12, 12, 2, 2, 2, 2}
	assert.False(t, detectFutility(admittedCounts, []float64{0.3, 0.25, 0.25, 0.4, 0.5, 0.5, 0.5, 0.5}))
	assert.True(t, detectFutility(admittedCounts, slices.Repeat([]float64{0.5}, 8)), "a constant share")
	assert.True(t, detectFutility(admittedCounts, append([]float64{0.1}, slices.Repeat([]float64{0.5}, 7)...)), "an onset within the first period")
	assert.True(t, detectFutility([]float64{2, 2, 2}, []float64{0.15, 0.15, 0.5}), "a rise before the baseline")
}
