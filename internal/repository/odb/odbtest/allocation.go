package odbtest

import "runtime"

// MeasureAllocation returns the bytes that the process allocates during run. The calling test must not be parallel.
func MeasureAllocation(run func()) int64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int64(after.TotalAlloc - before.TotalAlloc)
}
