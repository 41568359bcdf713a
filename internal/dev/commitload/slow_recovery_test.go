package commitload

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
)

// The scenario is the case of TestEveryTriggerKeepsGoodputAndRecovers that checks only goodput.
func TestLatencyRecoversWithListingsAtTheirCapacity(t *testing.T) {
	if os.Getenv("TEST_LONG") == "" {
		t.Skip("set TEST_LONG=1 to run it")
	}
	const maxTailP99 = 10
	overload := scenario{store: smallQuotas, instanceCount: 10, pushCount: 5 * 350 * 3, spread: 3 * time.Second, measuresRecovery: true}
	overload.store.keyServiceTime = 400 * time.Microsecond
	measured := overload.run(t, 1)
	require.Zero(t, measured.failureCount, "failed pushes")
	var violation error
	if tailP99 := getPercentile(measured.tailLatencies, 99); tailP99 >= maxTailP99 {
		violation = fmt.Errorf("p99 is %.1f round trips %s after the backlog, expected less than %d", tailP99, recoveryTime, maxTailP99)
	}
	knownbug.ExpectIntermittentFailure(t, violation, "round trips 5s after the backlog")
}
