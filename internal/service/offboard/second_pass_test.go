package offboard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/offboard"
)

// The push has stored its upload when the wait ends, and writes its slot after each count of the purge's further requests.
func TestFirstPushDuringTheSecondPassIsAcceptedAndIsNoRemainder(t *testing.T) {
	for requestCount, isPaused := 0, true; isPaused; requestCount++ {
		runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
			operator, startedAt, remainingCount := maintenancetest.StartInstance(t, store), time.Now(), requestCount
			purgePause := operator.PauseBefore(func(objstore.Request) bool {
				if time.Since(startedAt) >= purge.MaxUploadDelay {
					remainingCount--
				}
				return remainingCount < 0
			})
			purger := newPurger(operator)
			purger.AwaitsDelayedUploads = true
			purged, pushed := make(chan []*offboard.Remainder, 1), make(chan bool, 1)
			go func() {
				remainders, err := purger.PurgeNames(t.Context(), []reponame.Name{erasedName})
				assert.NoError(t, err)
				purged <- remainders
			}()
			time.Sleep(purge.MaxUploadDelay - time.Second)
			pushPause := server.PauseBefore(func(request objstore.Request) bool {
				return request.Kind != objstore.KindGet && request.Key == keys.GetSlotKey(uncreatedName, 1)
			})
			go func() {
				result, err := server.TryPush(t.Context(), uncreatedName, "main", maintenancetest.Commit{}, maintenancetest.NewCommit("first"))
				pushed <- err == nil && result.Verdict.IsAccepted()
			}()
			<-pushPause.Reached

			select {
			case <-purgePause.Reached:
			case remainders := <-purged:
				purged <- remainders
				isPaused = false
			}
			pushPause.Resume()
			assert.True(t, <-pushed, "after %d requests", requestCount)
			purgePause.Resume()

			assert.Empty(t, <-purged, "after %d requests", requestCount)
			assert.Equal(t, 1, maintenancetest.RequireIntact(t, store, uncreatedName).RefCount)
		})
	}
}

func TestSecondPassRemovesADelayedUploadOfANameWhoseLogHasOnlyRejections(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		putUpload := buildFirstUpload(t, store)
		time.AfterFunc(10*time.Minute, func() {
			_, err := server.Open(uncreatedName).Log.Submit(t.Context(), repostate.Operation{Delete: &repostate.Delete{}}, nil)
			assert.NoError(t, err)
			assert.NotEmpty(t, maintenancetest.ListKeys(t, store, keys.GetSlotKey(uncreatedName, 1)))
			putUpload()
		})
		purger := newPurger(maintenancetest.StartInstance(t, store))
		purger.AwaitsDelayedUploads = true

		require.Empty(t, runOnAllNames(t, purger, offboard.Purger.PurgeNames))

		assert.Empty(t, maintenancetest.ListKeys(t, store, keys.UploadsRoot+"globex/"))
	})
}

func TestSecondPassLeavesTheRepositoriesOfNewNamesUnchanged(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		purger := newPurger(maintenancetest.StartInstance(t, store))
		purger.AwaitsDelayedUploads = true
		time.AfterFunc(10*time.Minute, func() {
			pushBranch(server, "globex/deleted", "main")
			requireDeletion(t, server, "globex/deleted")
			pushBranch(server, "globex/sold", "draft")
			deleteBranch(server, "globex/sold", "draft")
			renameRepository(t, server, "globex/sold", "acme/sold")
			pushBranch(server, uncreatedName, "draft")
			deleteBranch(server, uncreatedName, "draft")
		})

		require.Empty(t, runOnAllNames(t, purger, offboard.Purger.PurgeNames))

		requireRestoration(t, server, "globex/deleted")
		assert.Equal(t, 1, maintenancetest.RequireIntact(t, store, "globex/deleted").RefCount)
		assert.True(t, server.HasObject("acme/sold", maintenancetest.NewCommit("draft").ID))
		assert.True(t, server.HasObject(uncreatedName, maintenancetest.NewCommit("draft").ID))
	})
}
