package commitload

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/veltrane/packlog/internal/dev/replay"
)

// It runs the case "10 times slower" of TestFailedOrSlowCombinerIsReplaced on more seeds.
func TestSlowCombinerIsReplacedInTimeOnEverySeed(t *testing.T) {
	const maxCommitP99 = 10.0
	if os.Getenv("TEST_LONG") == "" || replay.HasRandomScheduler {
		t.Skip("set TEST_LONG=1 to run it, without the race detector")
	}
	slowCombiner := scenario{instanceCount: 100, pushCount: 500, spread: 5 * time.Second, faultAt: time.Second, slowdown: 10, controlsGarbageCollection: true}
	for _, seed := range []uint64{25, 32, 139, 196} { // These exceeded the limit in 0.3.0.
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			replay.RunTest(t, func(t *testing.T) {
				limits{commitP99: maxCommitP99}.checkResults(t, slowCombiner.run(t, seed))
			})
		})
	}
}
