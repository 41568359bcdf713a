package repoadmin_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestRedirectThroughAReusedNameDoesNotReadItsWholeLog(t *testing.T) {
	const slotCount = 200
	for name, lastRequest := range map[string]request{"reused": nil, "deleted": newDeleteRequest(targetName), "renamed": newRenameRequest(targetName, "team/unrelated")} {
		t.Run(name, func(t *testing.T) {
			runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
				extendLog := func() {
					for range slotCount {
						other.Submit(targetName, repostate.Operation{Fence: &repostate.Fence{}})
					}
				}
				sendRequests(t, other, renameSource)
				extendLog()
				sendRequests(t, other, newRenameRequest(targetName, "team/third"), newCreateRequest(targetName))
				extendLog()
				if lastRequest != nil {
					sendRequests(t, other, lastRequest)
				}
				time.Sleep(time.Minute)
				cold := startInstance(t, store)
				_, err := cold.Open(sourceName).SyncExisting(t.Context())
				require.ErrorContains(t, err, "renamed to team/third")
				require.Less(t, cold.Recorder.GetStats().Counts[objstore.KindGet], slotCount/2)
			})
		})
	}
}

// renameTargetWithoutObservedSlot renames the target to thirdName as release 0.2.0 did.
func renameTargetWithoutObservedSlot(_ context.Context, server instance) error {
	frozenSlot := server.Submit(targetName, repostate.Operation{Freeze: &repostate.Freeze{Target: thirdName}}).Slot
	creation := server.StartFork(targetName, thirdName)
	creation.Create.Settings = repostate.Settings{RenamedFrom: targetName, OriginSlot: frozenSlot}
	server.Submit(thirdName, creation)
	server.Submit(targetName, repostate.Operation{Delete: &repostate.Delete{RedirectTo: thirdName}})
	return nil
}

func TestRedirectSkipsTheSlotsAfterTheOldestPackOfARename(t *testing.T) {
	require.NoError(t, checkRedirectCost(t, nil, renameTargetWithoutObservedSlot))
}

func TestRedirectIgnoresTheRenameOfALaterRepositoryByAnEarlierRelease(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		sendRequests(t, other, renameSource, newDeleteRequest(targetName))
		other.Submit(targetName, repostate.Operation{Unpin: &repostate.Unpin{PinIDs: []uint64{other.Sync(targetName).Pins[0].ID}}})
		sendRequests(t, other, newCreateRequest(targetName))
		other.Push(targetName, "main", maintenancetest.Commit{}, maintenancetest.NewCommit("unrelated"))
		for range 30 {
			other.Submit(targetName, repostate.Operation{Fence: &repostate.Fence{}})
		}
		sendRequests(t, other, renameTargetWithoutObservedSlot, newCreateRequest(targetName))
		require.Empty(t, resolveName(t, startInstance(t, store), sourceName))
	})
}
