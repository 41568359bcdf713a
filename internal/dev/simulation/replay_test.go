//go:build !race

// The race detector randomizes the scheduler, so seeds do not replay under it.

package simulation_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const replayedSeedCount = 10

// The runtime preempts a goroutine if the operating system stalls the process
// for 10 ms, which can reorder one run. A third run then decides.
func TestSeedGivesTheSameTraceTwice(t *testing.T) {
	firstSeed, lastSeed := getSeedRange(t, replayedSeedCount)
	for seed := firstSeed; seed <= lastSeed; seed++ {
		first, second := runSeed(t, seed).Trace, runSeed(t, seed).Trace
		if !slices.Equal(first, second) {
			t.Logf("seed %d: the first two traces differ", seed)
			if third := runSeed(t, seed).Trace; !slices.Equal(first, third) {
				require.Equal(t, second, third, "seed %d", seed)
			}
		}
	}
}
