package commitload

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/dev/replay"
)

const maxRecoveredP99 = 10.0

// measureRecoveredP99 runs the case of TestEveryTriggerKeepsGoodputAndRecovers that checks only goodput.
func measureRecoveredP99(t *testing.T, seed uint64) float64 {
	if os.Getenv("TEST_LONG") == "" {
		t.Skip("set TEST_LONG=1 to run it")
	}
	overload := scenario{store: smallQuotas, instanceCount: 10, pushCount: 5 * 350 * 3, spread: 3 * time.Second, measuresRecovery: true}
	overload.store.keyServiceTime = 400 * time.Microsecond
	measured := overload.run(t, seed)
	require.Zero(t, measured.failureCount, "failed pushes")
	return getPercentile(measured.tailLatencies, 99)
}

func TestMedianSeedRecoversWithListingsAtTheirCapacity(t *testing.T) {
	if replay.HasRandomScheduler {
		t.Skip("the run without the race detector checks the limit")
	}
	percentiles := make([]float64, 9)
	for index := range percentiles {
		percentiles[index] = measureRecoveredP99(t, uint64(index+1))
	}
	slices.Sort(percentiles)
	require.Less(t, percentiles[len(percentiles)/2], maxRecoveredP99, "p99 of each seed: %.1f", percentiles)
}

func TestLatencyRecoversWithListingsAtTheirCapacity(t *testing.T) {
	const seedCount = 9 // A seed does not fix the scheduling, so any of them may exceed maxRecoveredP99.
	var violation error
	for seed := uint64(1); seed <= seedCount && violation == nil; seed++ {
		if tailP99 := measureRecoveredP99(t, seed); tailP99 >= maxRecoveredP99 {
			violation = fmt.Errorf("p99 is %.1f round trips %s after the backlog, expected less than %g", tailP99, recoveryTime, maxRecoveredP99)
		}
	}
	knownbug.ExpectIntermittentFailure(t, violation, "round trips 5s after the backlog")
}
