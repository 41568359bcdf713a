package repair_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
)

func TestFirstRequestAfterARepairOfTwoSlotsDoesNotReplayTheLog(t *testing.T) {
	const slotCount = 100
	runOnFixture(t, "slots 2 and 3", func(t *testing.T, f *fixture) {
		countColdReads := func() int {
			cold := maintenancetest.StartInstance(t, f.store)
			defer cold.Stop()
			require.Equal(t, f.commits[slotCount].ID, cold.Sync(project).GetHeadID())
			return cold.Recorder.GetStats().Counts[objstore.KindGet]
		}
		f.pushCommits(slotCount)
		require.Less(t, countColdReads(), slotCount/2)
		f.loseSlots(2, 3)
		plan, err := f.planRepair()
		require.NoError(t, err)
		require.Len(t, plan.Records, 2)
		require.NoError(t, plan.Execute(t.Context()))
		require.Less(t, countColdReads(), slotCount/2)
	})
}
