package receivepack_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/receivepack"
)

func TestRedirectOfAMiddleNameDoesNotHideARejection(t *testing.T) {
	runWithCachedOldName(t, func(t *testing.T, cached, other *maintenancetest.Instance) {
		competing := maintenancetest.NewCommit("competing", initialCommit)
		other.Push(oldName, "main", initialCommit, competing)
		rejection := pushToOldName(t, cached, "key")
		require.Contains(t, rejection, "ng refs/heads/main")
		other.Push(oldName, "main", competing, initialCommit)
		for range 100 {
			other.Submit(oldName, repostate.Operation{Fence: &repostate.Fence{}})
		}
		renameOldName(t, other)
		renameRepository(t, other, newName, thirdName)
		require.Contains(t, sendPushAs(t, other, newName, receivepack.Pusher{IdempotencyKey: "key"}, pushedCommit.Pack), thirdName)
		require.Equal(t, rejection, sendPush(t, cached, thirdName, "key", pushedCommit.Pack))
	})
}

func TestRejectionByTheFreeOldNameIsNotInherited(t *testing.T) {
	for _, isReused := range []bool{false, true} {
		runWithCachedOldName(t, func(t *testing.T, cached, _ *maintenancetest.Instance) {
			renameOldName(t, cached)
			deleteRepository(t, cached, oldName)
			require.Contains(t, pushToOldName(t, cached, "key"), "ng refs/heads/main")
			if isReused {
				cached.Submit(oldName, repostate.Operation{Create: &repostate.Create{}})
			}
			require.Contains(t, sendPush(t, cached, newName, "key", pushedCommit.Pack), "ok refs/heads/main")
		})
	}
}
