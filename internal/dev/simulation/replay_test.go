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
	"github.com/veltrane/packlog/internal/objstore"
)

const (
	replayedSeedCount = 10
	// Every seed must repeat a trace within maxReplayCount runs, and half of them within usualReplayCount.
	maxReplayCount, usualReplayCount = 20, 3
)

// recordTrace returns the trace of the first run of seed without a preemption, for which the runtime sends SIGURG,
// or that of run maxAttemptCount. The choice ignores the trace, so load does not raise the chance that an unseeded source repeats.
func recordTrace(t *testing.T, seed uint64) []string {
	const maxAttemptCount = 5
	for attemptCount := 1; ; attemptCount++ {
		runtime.GC()
		preemptions := make(chan os.Signal, 1)
		signal.Notify(preemptions, syscall.SIGURG)
		trace := simulation.Run(t, seed, simulation.Options{Profile: objstore.GenericProfile}).Trace
		signal.Stop(preemptions)
		if len(preemptions) == 0 || attemptCount == maxAttemptCount {
			return trace
		}
	}
}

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
			trace := recordTrace(t, seed)
			if slices.ContainsFunc(traces, func(earlier []string) bool { return slices.Equal(earlier, trace) }) {
				break
			}
			traces = append(traces, trace)
			require.Less(t, len(traces), maxReplayCount, "every run of seed %d gave another trace", seed)
		}
		t.Logf("seed %d repeated a trace in run %d", seed, len(traces)+1)
		if len(traces) >= usualReplayCount {
			lateSeedCount++
		}
	}
	require.LessOrEqual(t, lateSeedCount, int(lastSeed-firstSeed)/2+1, "seeds whose first %d traces differ", usualReplayCount)
}
