package objstore

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// detectIneffectiveLimit evaluates one period for each element of admittedCounts and shares. Each has 250 answered reads and a deferred request.
func detectIneffectiveLimit(admittedCounts, shares []float64) bool {
	var classifier throttleClassifier
	now := time.Now()
	for index, share := range shares {
		total := 250 / (1 - share)
		classifier.reads, classifier.admittedCount, classifier.hasDeferred = attemptCounts{total, total * share}, admittedCounts[index], true
		now = now.Add(classificationPeriod)
		classifier.evaluatePeriod(now, false)
	}
	return classifier.isLimitIneffective()
}

// In an overload, the baseline doubles the throttled share. An instance may then admit little, and still read for the pushes that others admit.
func TestFewAdmissionsAfterARiseOfTheShareAreNoIneffectiveLimit(t *testing.T) {
	admittedCounts := []float64{12, 12, 12, 12, 2, 2, 2, 2}
	assert.False(t, detectIneffectiveLimit(admittedCounts, []float64{0.3, 0.25, 0.25, 0.4, 0.5, 0.5, 0.5, 0.5}))
	assert.True(t, detectIneffectiveLimit(admittedCounts, slices.Repeat([]float64{0.5}, 8)), "a constant share")
	assert.True(t, detectIneffectiveLimit(admittedCounts, append([]float64{0.1}, slices.Repeat([]float64{0.5}, 7)...)), "an onset within the first period")
	assert.True(t, detectIneffectiveLimit([]float64{2, 2, 2}, []float64{0.15, 0.15, 0.5}), "a rise before the baseline")
}
