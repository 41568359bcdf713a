package repair_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
)

// See journal/bug-repair-stalls-pushes-for-full-replay.md.
func TestFirstRequestAfterARepairOfTwoSlotsDoesNotReplayTheLog(t *testing.T) {
	const slotCount = 100
	var violation error
	runOnFixture(t, "slots 2 and 3", func(t *testing.T, f *fixture) {
		countColdReads := func() int {
			cold := maintenancetest.StartInstance(t, f.store)
			defer cold.Stop()
			require.EqualValues(t, slotCount, cold.Sync(project).Slot)
			return cold.Recorder.GetStats().Counts[objstore.KindGet]
		}
		f.pushCommits(slotCount)
		require.Less(t, countColdReads(), slotCount/2)
		f.loseSlots(2, 3)
		plan, err := f.planRepair()
		require.NoError(t, err)
		require.Len(t, plan.Records, 2)
		require.NoError(t, plan.Execute(t.Context()))
		if readCount := countColdReads(); readCount >= slotCount {
			violation = fmt.Errorf("the first request took %d reads for %d slots", readCount, slotCount)
		}
	})
	knownbug.ExpectFailure(t, violation, `^the first request took \d+ reads`)
}
