package simulation_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/replay"
)

const (
	replayedSeedCount = 10
	// Every seed must repeat a trace within maxReplayCount runs, and half of them within usualReplayCount.
	maxReplayCount, usualReplayCount = 20, 3
)

// The runtime reorders a run if the process stalls for 10 ms, or if several cases of a select
// are ready. Each leaves a seed with a few traces. An unseeded source gives a new one in every run.
func TestSeedGivesTheSameTraceTwice(t *testing.T) {
	if replay.HasRandomScheduler {
		t.Skip("the race detector randomizes the scheduler")
	}
	firstSeed, lastSeed := getSeedRange(t, replayedSeedCount)
	lateSeedCount := 0
	for seed := firstSeed; seed <= lastSeed; seed++ {
		var traces [][]string
		for {
			trace := runSeed(t, seed).Trace
			if slices.ContainsFunc(traces, func(earlier []string) bool { return slices.Equal(earlier, trace) }) {
				break
			}
			traces = append(traces, trace)
			require.Less(t, len(traces), maxReplayCount, "every run of seed %d gave another trace", seed)
			runtime.GC()
		}
		t.Logf("seed %d repeated a trace in run %d", seed, len(traces)+1)
		if len(traces) >= usualReplayCount {
			lateSeedCount++
		}
	}
	require.LessOrEqual(t, lateSeedCount, int(lastSeed-firstSeed)/2+1, "seeds whose first %d traces differ", usualReplayCount)
}
