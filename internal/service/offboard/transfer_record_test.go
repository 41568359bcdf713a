package offboard_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// transferAndSquash gives acme/sold a branch that the tenant has discarded, and the unreachable source of a squash from acme/task.
// The repack releases the packs of the former name.
func transferAndSquash(t *testing.T, server *maintenancetest.Instance, isRepacked bool) {
	pushBranch(server, "globex/sold", "main")
	server.Push("globex/sold", "private", pushLFSObject(t, server, "globex/sold", "private"), maintenancetest.Commit{})
	renameRepository(t, server, "globex/sold", "acme/sold")
	requireFork(t, server, "acme/sold", "acme/task")
	base := maintenancetest.NewCommit("main")
	server.Push("acme/task", "main", base, maintenancetest.NewCommit("work", base))
	requireSquash(t, server, "acme/sold", "acme/task", "main")
	if isRepacked {
		requireDeletion(t, server, "acme/task")
		for _, name := range []reponame.Name{"acme/sold", "acme/task", "acme/sold", "globex/sold"} {
			policy := repackPolicy
			if name == "acme/task" {
				policy = zeroRetentionPolicy
			}
			server.RequireCollect(name, policy)
		}
		require.True(t, server.Sync("globex/sold").Pins[0].IsLFSOnly)
	}
}

func listHolders(t *testing.T, store objstore.Store) (holders []purge.Holder) {
	for _, remainder := range purgeNamespace(t, maintenancetest.StartInstance(t, store), false) {
		require.Empty(t, remainder.Error)
		holders = append(holders, remainder.Holders...)
	}
	return holders
}

func TestRemedyAfterATransferRemovesOnlyWhatTheTenantDiscarded(t *testing.T) {
	for _, isRepacked := range []bool{false, true} {
		runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
			transferAndSquash(t, server, isRepacked)

			holders := listHolders(t, store)

			require.NotEmpty(t, holders)
			for _, holder := range holders {
				assert.False(t, holder.IsUnproven)
				assert.Equal(t, []int{3, 1}, []int{holder.ObjectCount, holder.LFSObjectCount})
				_, err := server.RunPurge(t.Context(), holder.Repository, purge.Request{ObjectsOf: "globex/sold", KeepsOtherObjects: true}, maintenance.Observer{})
				require.NoError(t, err)
			}
			assert.Empty(t, listHolders(t, store))
			assert.Empty(t, maintenancetest.ListKeys(t, store, keys.LFSRoot))
			assert.True(t, server.HasObject("acme/sold", maintenancetest.NewCommit("work", maintenancetest.NewCommit("main")).ID))
			maintenancetest.RequireIntact(t, store, "acme/sold")
		})
	}
}

func TestTransferWithoutARecordIsSearchedWholeAndHasOnlyUnprovenHolders(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		transferAndSquash(t, server, true)
		require.NoError(t, store.Delete(t.Context(), maintenancetest.ListKeys(t, store, keys.GetPrefix(keys.PurgesRoot, "globex/sold"))...))

		holders := listHolders(t, store)

		require.Len(t, holders, 1)
		assert.True(t, holders[0].IsUnproven)
		assert.Equal(t, []int{4, 1}, []int{holders[0].ObjectCount, holders[0].LFSObjectCount}, "with the source of the squash")
	})
}

func TestRemedyForAnUnprovenHolderProvesNoOther(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		transferAndSquash(t, server, true)
		requireFork(t, server, "acme/sold", "initech/copy")
		require.NoError(t, store.Delete(t.Context(), maintenancetest.ListKeys(t, store, keys.GetPrefix(keys.PurgesRoot, "globex/sold"))...))
		require.Len(t, listHolders(t, store), 2)

		result, err := server.RunPurge(t.Context(), "acme/sold", purge.Request{ObjectsOf: "globex/sold", KeepsOtherObjects: true}, maintenance.Observer{})

		require.NoError(t, err)
		require.Len(t, result.Holders, 1)
		assert.True(t, result.Holders[0].IsUnproven)
	})
}

// The purge of the former name records the new tenant's unreachable objects, which the namespace purge cannot tell from those of the deleted repository.
func TestObjectsOfAnotherPurgeProveNoHolderOfATransferredRepository(t *testing.T) {
	for _, hasOtherPurge := range []bool{false, true} {
		runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
			pushBranch(server, "globex/sold", "earlier")
			requireDeletion(t, server, "globex/sold")
			transferAndSquash(t, server, false)
			if hasOtherPurge {
				_, err := server.Purge(t.Context(), "globex/sold", nil, maintenance.Observer{})
				require.NoError(t, err)
			}

			for range 2 {
				holders := listHolders(t, store)
				require.NotEmpty(t, holders)
				assert.Equal(t, hasOtherPurge, holders[0].IsUnproven)
			}
		})
	}
}

func TestTransferStaysProvenWhereverItsCollectionCrashes(t *testing.T) {
	for requestCount, isReached := 0, true; isReached; requestCount++ {
		runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
			pushBranch(server, "globex/sold", "main")
			pushBranch(server, "globex/sold", "private")
			deleteBranch(server, "globex/sold", "private")
			renameRepository(t, server, "globex/sold", "acme/sold")
			pushBranch(server, "acme/sold", "feature")
			collector := maintenancetest.StartInstance(t, store)
			pause, done := collector.PauseAfterRequests(requestCount), make(chan struct{})
			ctx, cancel := context.WithCancel(t.Context())
			go func() {
				defer close(done)
				_, _ = collector.TryCollect(ctx, "acme/sold", repackPolicy)
			}()
			select {
			case <-pause.Reached:
			case <-done:
				isReached = false
			}
			cancel()
			collector.Stop()
			pause.Resume()
			<-done

			holders := listHolders(t, store)

			require.Len(t, holders, 1, "after request %d", requestCount)
			assert.False(t, holders[0].IsUnproven, "after request %d", requestCount)
			assert.Equal(t, 3, holders[0].ObjectCount, "after request %d", requestCount)
		})
	}
}
