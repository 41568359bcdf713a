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

// The first syncs exceed the quota twofold, which starts admission control. The tail holds the latencies of the listings.
func TestBriefThrottlingOfRefListingsDelaysNoRequestBySeconds(t *testing.T) {
	load := scenario{store: storeModel{logReadQuota: 4000}, instanceCount: 200, pushCount: 150, spread: 5 * time.Second, listingRate: 2000, awaitsAdmission: true}
	checkCases(t, []testCase{{"2,000 a second", long, load, limits{p99: 20, tailP99: 10, seedCount: 3}}})
}

// Even one sync in two round trips on each instance exceeds this quota. See journal/bugs/ref-listings-delay-pushes.md.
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
