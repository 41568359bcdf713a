package simulation_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// The simulation overwrites no slot, so the tests of package repolog must detect each of these mutations.
func TestMutationsOfExclusivePeriodsAreDetected(t *testing.T) {
	const (
		path       = "repository/logguard/exclusive.go"
		seededTest = "TestTakeoversOnAnOverwritingStoreLoseNoAcknowledgedPush"
		delayTest  = "TestExclusivePeriodToleratesTheSameDelayAsAReadBack"
	)
	for name, mutation := range map[string]struct {
		testName string
		change   patch
	}{
		"other writers ignore the period":  {seededTest, patch{path, "if predecessor == nil ||", "if true ||"}},
		"the period has no margin":         {delayTest, patch{path, " + t.log.getReadBackDelay())", ")"}},
		"a write is sent after the period": {seededTest, patch{path, "if p.stamp.IsUncontested &&", "if false &&"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			overlayPath := writeOverlay(t, []patch{mutation.change})
			if os.Getenv("SIMULATION_MUTATIONS") == "" {
				t.Skip("the mutation applies; set SIMULATION_MUTATIONS=1 to build and run it")
			}
			command := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlayPath, "-run", mutation.testName, "../../repository/repolog")
			command.Env = append(os.Environ(), "TAKEOVER_SEEDS=300")
			output, _ := command.CombinedOutput() // The run must fail.
			require.Contains(t, string(output), "an overwritten slot")
		})
	}
}
