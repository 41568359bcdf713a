package repair

import "testing"

// SetMaxStepCount replaces the bound of every search until the end of the test.
func SetMaxStepCount(t *testing.T, count int) {
	previousCount := maxStepCount
	maxStepCount = count
	t.Cleanup(func() { maxStepCount = previousCount })
}
