package commitload

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/dev/replay"
)

// It runs the case "10 times slower" of TestFailedOrSlowCombinerIsReplaced, of which about 1 seed in 50 exceeds the limit.
func TestSlowCombinerIsReplacedInTimeOnEverySeed(t *testing.T) {
	const maxCommitP99 = 10.0
	if os.Getenv("TEST_LONG") == "" || replay.HasRandomScheduler {
		t.Skip("set TEST_LONG=1 to run it, without the race detector")
	}
	slowCombiner := scenario{instanceCount: 100, pushCount: 500, spread: 5 * time.Second, faultAt: time.Second, slowdown: 10}
	var violation error
	for _, seed := range []uint64{25, 32, 139, 196} { // The worst of 200. A seed does not fix the scheduling.
		measured := slowCombiner.run(t, seed)
		require.Zero(t, measured.failureCount, "failed pushes")
		if commitP99 := getPercentile(measured.commitLatencies, 99); commitP99 >= maxCommitP99 {
			violation = fmt.Errorf("p99 from the upload is %.1f round trips, expected less than %g", commitP99, maxCommitP99)
		}
	}
	knownbug.ExpectIntermittentFailure(t, violation, "^p99 from the upload is")
}
