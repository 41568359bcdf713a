package receivepack_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestRejectionDuringARenameHoldsUnderTheNewName(t *testing.T) {
	var violation error
	runWithCachedOldName(t, func(t *testing.T, cached, other *maintenancetest.Instance) {
		other.Submit(oldName, repostate.Operation{Freeze: &repostate.Freeze{Target: newName}})
		rejection := pushToOldName(t, cached, "key")
		require.Contains(t, rejection, "ng refs/heads/main")
		renameOldName(t, other)
		if response := sendPush(t, other, newName, "key", pushedCommit.Pack); response != rejection {
			violation = fmt.Errorf("the copy got %q", response)
		}
	})
	knownbug.ExpectFailure(t, violation, "ok refs/heads/main")
}
