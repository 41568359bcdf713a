package odbtest

import (
	"runtime/debug"
	"slices"
)

// ScaleCount returns count or, with the race detector, which makes these tests 15 times slower, raceCount.
func ScaleCount(count, raceCount int) int {
	if info, isKnown := debug.ReadBuildInfo(); isKnown && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return raceCount
	}
	return count
}
