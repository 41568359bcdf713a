package receivepack_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestStalledCopyOfAPushToAnOldNameGetsItsVerdict(t *testing.T) {
	runWithCachedOldName(t, func(t *testing.T, cached, other *maintenancetest.Instance) {
		renameOldName(t, other)
		require.Contains(t, pushToOldName(t, other, "key"), "ok refs/heads/main")
		time.AfterFunc(6*time.Second, cached.PauseAfterRequests(0).Resume)
		require.Contains(t, pushToOldName(t, cached, "key"), "ok refs/heads/main")
	})
}

func TestCopyOfAPushThatWasRejectedDuringARenameIsRejected(t *testing.T) {
	runWithCachedOldName(t, func(t *testing.T, cached, other *maintenancetest.Instance) {
		other.Submit(oldName, repostate.Operation{Freeze: &repostate.Freeze{Target: newName}})
		rejection := pushToOldName(t, cached, "key")
		require.Contains(t, rejection, "ng refs/heads/main")
		renameOldName(t, other)
		require.Equal(t, rejection, pushToOldName(t, other, "key"))
		require.Equal(t, initialCommit.ID, other.Sync(newName).GetHeadID())
	})
}
