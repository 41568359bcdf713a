package simulation_test

import (
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/replay"
	"github.com/veltrane/packlog/internal/dev/simulation"
)

const (
	replayedSeedCount = 10
	// Every seed must repeat a trace within maxReplayCount runs without a preemption, and half of them within usualReplayCount.
	maxReplayCount, usualReplayCount = 20, 3
	// maxTraceCount includes the runs with a preemption, so that an unseeded source fails on an overloaded machine too.
	maxTraceCount = 100
)

// recordTrace also reports whether the runtime preempted a goroutine, for which it sends SIGURG.
// It does so when the process stalls for 10 ms of wall time.
func recordTrace(t *testing.T, seed uint64) (trace []string, wasPreempted bool) {
	runtime.GC()
	preemptions := make(chan os.Signal, 1)
	signal.Notify(preemptions, syscall.SIGURG)
	trace = simulation.Run(t, seed).Trace
	signal.Stop(preemptions)
	return trace, len(preemptions) > 0
}

// A select with several ready cases leaves a seed with a few traces. An unseeded
// source gives a new one in every run. So can a preemption, which is no defect.
func TestSeedGivesTheSameTraceTwice(t *testing.T) {
	if replay.HasRandomScheduler {
		t.Skip("the race detector randomizes the scheduler")
	}
	firstSeed, lastSeed := getSeedRange(t, replayedSeedCount)
	lateSeedCount := 0
	for seed := firstSeed; seed <= lastSeed; seed++ {
		var traces [][]string
		unpreemptedCount := 0
		for {
			trace, wasPreempted := recordTrace(t, seed)
			if slices.ContainsFunc(traces, func(earlier []string) bool { return slices.Equal(earlier, trace) }) {
				break
			}
			if traces = append(traces, trace); !wasPreempted {
				unpreemptedCount++
			}
			require.Less(t, unpreemptedCount, maxReplayCount, "every run of seed %d gave another trace", seed)
			require.Less(t, len(traces), maxTraceCount, "every run of seed %d gave another trace", seed)
		}
		t.Logf("seed %d repeated a trace after %d runs, %d of them without a preemption", seed, len(traces), unpreemptedCount)
		if unpreemptedCount >= usualReplayCount {
			lateSeedCount++
		}
	}
	require.LessOrEqual(t, lateSeedCount, int(lastSeed-firstSeed)/2+1, "seeds whose first %d traces differ", usualReplayCount)
}
