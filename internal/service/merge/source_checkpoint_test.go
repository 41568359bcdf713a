package merge_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// appendOtherSlots writes so many slots that an idle instance catches up by a checkpoint.
func appendOtherSlots(instance *maintenancetest.Instance, name string) {
	for index := range 40 {
		instance.Push(testRepository, name+"-"+strconv.Itoa(index), maintenancetest.Commit{}, readMain(instance))
	}
}

func TestSourceThatIsFastForwardedInSkippedSlotsIsMerged(t *testing.T) {
	attemptCount, err := mergeWithSourceUpdates(t, func(instance *maintenancetest.Instance, name string, _, tip maintenancetest.Commit) maintenancetest.Commit {
		appendOtherSlots(instance, name)
		return maintenancetest.NewCommit(name, tip)
	})
	require.NoError(t, err)
	assert.Equal(t, int64(1), attemptCount)
}

func TestSourceThatIsRewoundInSkippedSlotsIsNotMerged(t *testing.T) {
	_, err := mergeWithSourceUpdates(t, func(instance *maintenancetest.Instance, name string, _, tip maintenancetest.Commit) maintenancetest.Commit {
		replacement := maintenancetest.NewCommit("replacement of "+name, readMain(instance))
		instance.Push(testRepository, "0", tip, replacement)
		appendOtherSlots(instance, name)
		return maintenancetest.NewCommit(name, replacement)
	})
	assert.Equal(t, repostate.Stale, getVerdictCode(err), err)
}
