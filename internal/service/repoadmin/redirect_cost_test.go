package repoadmin_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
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

// renameBackAndForth moves the repository from targetName to thirdName and back, cycleCount times.
func renameBackAndForth(t *testing.T, server instance, cycleCount int) {
	for range cycleCount {
		sendRequests(t, server, newRenameRequest(targetName, thirdName), newRenameRequest(thirdName, targetName))
	}
	time.Sleep(time.Minute)
}

func TestRepeatedRedirectTakesFewerRequestsThanRenames(t *testing.T) {
	const renameCount = 20
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		sendRequests(t, other, renameSource)
		renameBackAndForth(t, other, renameCount/2)
		server := startInstance(t, store)
		require.Equal(t, targetName, resolveName(t, server, sourceName))
		time.Sleep(10 * time.Second)
		initialCount := len(server.Recorder.GetStats().Requests)
		require.Equal(t, targetName, resolveName(t, server, sourceName))
		require.Less(t, len(server.Recorder.GetStats().Requests)-initialCount, renameCount)
	})
}

func TestCachedRedirectFollowsLaterChanges(t *testing.T) {
	restoreTargetName := func(ctx context.Context, server instance) error {
		_, err := server.admin.Restore(ctx, actor, targetName, repoadmin.RestoreOptions{})
		return err
	}
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		sendRequests(t, other, renameSource)
		renameBackAndForth(t, other, 2)
		server := startInstance(t, store)
		for index, step := range []struct {
			change       request
			expectedName reponame.Name
		}{
			{newRenameRequest(targetName, thirdName), thirdName},
			{newRenameRequest(thirdName, targetName), targetName},
			{newCreateRequest(thirdName), targetName},
			{newDeleteRequest(targetName), ""},
			{restoreTargetName, targetName},
			{newRenameRequest(targetName, "team/fourth"), "team/fourth"},
			{newCreateRequest(targetName), "team/fourth"},
		} {
			sendRequests(t, other, step.change)
			require.Equal(t, step.expectedName, resolveName(t, server, sourceName), index)
		}
	})
}

func TestRedirectFollowsARenameToANameThatItHasAlreadyRead(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		sendRequests(t, other, renameSource, newRenameRequest(targetName, thirdName))
		server := startInstance(t, store)
		pause := server.PauseBefore(func(request objstore.Request) bool {
			return strings.HasPrefix(request.Key, keys.GetPrefix(keys.LogRoot, thirdName))
		})
		var client sync.WaitGroup
		var err error
		client.Go(func() { _, err = server.Open(sourceName).SyncExisting(t.Context()) })
		<-pause.Reached
		sendRequests(t, other, newRenameRequest(thirdName, targetName))
		pause.Resume()
		client.Wait()
		require.ErrorContains(t, err, "renamed to "+string(targetName))
	})
}
