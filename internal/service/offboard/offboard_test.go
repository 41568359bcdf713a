package offboard_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/service/offboard"
)

func requireOnlyRemainder(t *testing.T, remainders []*offboard.Remainder) {
	require.Len(t, remainders, 1)
	require.EqualValues(t, erasedName, remainders[0].Name)
	require.Contains(t, remainders[0].Error, "exists or can be restored")
}

func TestDelayedUploadDoesNotOutliveThePurgeOfANamespace(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		key := server.Sync(erasedName).Packs[0].Key
		content, err := store.Get(t.Context(), key, objstore.Range{})
		require.NoError(t, err)
		delivered := make(chan error, 1)
		time.AfterFunc(15*time.Minute, func() { delivered <- store.Put(t.Context(), key, objstore.NewBody(content)) })
		purger := newPurger(maintenancetest.StartInstance(t, store))
		purger.AwaitsDelayedUploads = true

		require.Empty(t, runOnAllNames(t, purger, offboard.Purger.PurgeNames))

		require.NoError(t, <-delivered)
		assert.Empty(t, maintenancetest.ListKeys(t, store, key))
	})
}

func TestPurgeKeepsARepositoryThatIsCreatedDuringItsWait(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		time.AfterFunc(10*time.Minute, func() { pushBranch(server, erasedName, "main") })
		purger := newPurger(maintenancetest.StartInstance(t, store))
		purger.AwaitsDelayedUploads = true

		requireOnlyRemainder(t, runOnAllNames(t, purger, offboard.Purger.PurgeNames))

		requireOneBranch(t, store)
	})
}

func TestRepeatedErasureKeepsALaterRepository(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
			pushBranch(server, "globex/unused", "main")
			require.Empty(t, purgeNamespace(t, maintenancetest.StartInstance(t, store), true))
			pushBranch(server, erasedName, "main")
			key := server.Sync(erasedName).Packs[0].Key
			if isDeleted {
				_, err := server.Node.Admin.Delete(t.Context(), "admin", erasedName)
				require.NoError(t, err)
			}
			slot := server.Sync(erasedName).Slot

			requireOnlyRemainder(t, runOnAllNames(t, newPurger(maintenancetest.StartInstance(t, store)), offboard.Purger.EraseLogs))

			assert.Equal(t, slot, server.Sync(erasedName).Slot)
			assert.NotEmpty(t, maintenancetest.ListKeys(t, store, key))
		})
	}
}

func TestCheckpointThatWasPausedAcrossAnErasureIsNotStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		paused, eraser := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
		runSweeps := func() {
			for range 3 {
				time.Sleep(2 * time.Hour)
				require.NoError(t, eraser.Sweep(t.Context(), maintenance.Policy{Grace: time.Hour, Retention: time.Hour}, time.Hour))
			}
		}
		pause := paused.PauseBefore(func(request objstore.Request) bool {
			return request.Kind == objstore.KindPut && request.Key == keys.GetLatestKey(erasedName)
		})
		pushBranch(paused, erasedName, personalText)
		<-pause.Reached
		require.Empty(t, purgeNamespace(t, eraser, true))
		runSweeps()

		pause.Resume()
		runSweeps()

		requireErased(t, store)
	})
}

func TestPurgeAdvisesNothingAgainstARepositoryThatPassedThroughItsNameDuringTheWait(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		time.AfterFunc(10*time.Minute, func() {
			pushBranch(server, erasedName, "main")
			renameRepository(t, server, erasedName, "acme/later")
			_, err := server.Node.Admin.Delete(t.Context(), "admin", "acme/later")
			assert.NoError(t, err)
		})
		purger := newPurger(maintenancetest.StartInstance(t, store))
		purger.AwaitsDelayedUploads = true

		remainders := runOnAllNames(t, purger, offboard.Purger.PurgeNames)

		requireOnlyRemainder(t, remainders)
		assert.Empty(t, remainders[0].Holders)
	})
}
