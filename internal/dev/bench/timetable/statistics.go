package timetable

import (
	"cmp"
	"slices"
)

// getPercentile returns the nearest-rank percentile of sorted, which must not be empty.
func getPercentile[Value any](sorted []Value, percent int) Value {
	return sorted[max((len(sorted)*percent+99)/100-1, 0)]
}

func sortValues[Value cmp.Ordered](pushes []*tracedPush, getValue func(*tracedPush) Value) []Value {
	values := make([]Value, len(pushes))
	for index, push := range pushes {
		values[index] = getValue(push)
	}
	slices.Sort(values)
	return values
}

func getMean(pushes []*tracedPush, getValue func(*tracedPush) float64) float64 {
	sum := 0.0
	for _, push := range pushes {
		sum += getValue(push)
	}
	return sum / float64(len(pushes))
}
