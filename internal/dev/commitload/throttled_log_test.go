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

// The model shows the delay only at a lower quota for each instance than real processes do. See journal/bugs/ref-listings-delay-pushes.md.
func TestPushesBesideRefListingsOnAThrottledLogTakeUnderFiveSeconds(t *testing.T) {
	if os.Getenv("TEST_LONG") == "" || replay.HasRandomScheduler {
		t.Skip("set TEST_LONG=1 to run it, without the race detector")
	}
	const maxLatency = 5 * time.Second
	load := scenario{store: storeModel{logReadQuota: 400}, instanceCount: 50, pushCount: 600, spread: 20 * time.Second, cloneRate: 500}
	measured := load.run(t, 1)
	require.Zero(t, measured.failureCount, "failed pushes")
	var violation error
	if latency := slices.Max(measured.latencies); latency > maxLatency {
		violation = fmt.Errorf("a push took %s, expected at most %s", latency, maxLatency)
	}
	knownbug.ExpectIntermittentFailure(t, violation, "a push took")
}
