package offboard_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/offboard"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// forkTemplateAsEarlierRelease gives the template 3 forks in the erased namespace, one in another, and a deleted branch. It returns the last slot with that branch.
func forkTemplateAsEarlierRelease(server *maintenancetest.Instance) uint64 {
	pushBranch(server, templateName, "main")
	pushBranch(server, templateName, "topic")
	for index := range 3 {
		forkWithActorInPin(server, templateName, reponame.Name(fmt.Sprint("globex/task-", index)))
	}
	server.Fork(templateName, "initech/app")
	return server.Push(templateName, "topic", maintenancetest.NewCommit("topic"), maintenancetest.Commit{}).Slot - 1
}

func TestErasureRemovesTheActorFromThePinOfAnEarlierRelease(t *testing.T) {
	for name, changeSource := range map[string]func(*testing.T, *maintenancetest.Instance) reponame.Name{
		"existing source": func(*testing.T, *maintenancetest.Instance) reponame.Name { return templateName },
		"renamed source": func(t *testing.T, server *maintenancetest.Instance) reponame.Name {
			_, err := server.Node.Admin.Rename(t.Context(), "admin", templateName, "acme/renamed")
			require.NoError(t, err)
			return "acme/renamed"
		},
		"deleted source": func(t *testing.T, server *maintenancetest.Instance) reponame.Name {
			_, err := server.Node.Admin.Delete(t.Context(), "admin", templateName)
			require.NoError(t, err)
			return templateName
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
				topicSlot := forkTemplateAsEarlierRelease(server)
				source := changeSource(t, server)

				require.Empty(t, purgeNamespace(t, maintenancetest.StartInstance(t, store), true))

				assert.Empty(t, listKeysWithText(t, store, personalText))
				resetSlot := server.Sync(templateName).LastReset.Slot
				require.Empty(t, purgeNamespace(t, maintenancetest.StartInstance(t, store), true))
				assert.Equal(t, resetSlot, server.Sync(templateName).LastReset.Slot)
				switch cold := maintenancetest.StartInstance(t, store); name {
				case "deleted source":
					_, err := cold.Node.Admin.Restore(t.Context(), "admin", source, repoadmin.RestoreOptions{})
					require.NoError(t, err)
				case "existing source":
					_, err := cold.Node.Admin.RestoreRef(t.Context(), "admin", source, repoadmin.RestoreRefOptions{Ref: "topic", Slot: topicSlot})
					require.NoError(t, err)
				}
				pushBranch(server, source, "later")
				time.Sleep(30 * 24 * time.Hour)
				require.NoError(t, server.Sweep(t.Context(), maintenance.Policy{Grace: time.Hour, Retention: time.Hour}, time.Hour))
				assert.Empty(t, maintenancetest.RequireRecover(t, store, recovery.Options{}))
				for _, intact := range []reponame.Name{templateName, source, "initech/app"} {
					maintenancetest.RequireIntact(t, store, intact)
				}
			})
		})
	}
}

func TestRemovalOfPinActorsCanBeRepeatedAfterACrash(t *testing.T) {
	for writeCount, isReached := 0, true; isReached; writeCount++ {
		runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
			forkTemplateAsEarlierRelease(server)
			require.Empty(t, purgeNamespace(t, server, false))
			eraser, remainingCount := maintenancetest.StartInstance(t, store), writeCount
			pause := eraser.PauseBefore(func(request objstore.Request) bool {
				if request.Kind != objstore.KindGet && request.Kind != objstore.KindList && strings.HasPrefix(request.Key, "log/"+templateName) {
					remainingCount--
				}
				return remainingCount < 0
			})
			ctx, cancel := context.WithCancel(t.Context())
			done := make(chan struct{})
			go func() {
				defer close(done)
				_, _ = newPurger(eraser).EraseLogs(ctx, []reponame.Name{"globex/task-0", "globex/task-1", "globex/task-2"})
			}()
			select {
			case <-pause.Reached:
			case <-done:
				isReached = false
			}
			cancel()
			<-done
			eraser.Stop()
			pushBranch(server, templateName, "later")
			assert.Equal(t, 2, maintenancetest.RequireIntact(t, store, templateName).RefCount)

			require.Empty(t, runOnAllNames(t, newPurger(maintenancetest.StartInstance(t, store)), offboard.Purger.EraseLogs))
			assert.Empty(t, listKeysWithText(t, store, personalText))
			assert.Equal(t, 2, maintenancetest.RequireIntact(t, store, templateName).RefCount)
		})
	}
}

func TestCopyWithAReplacedPinButWithoutItsResetLosesNothing(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		forkTemplateAsEarlierRelease(server)
		require.Empty(t, purgeNamespace(t, server, false))
		pushBranch(server, templateName, "later")
		copied := objstore.NewMemory()
		copyKeys := func(storeKeys []string) {
			for _, key := range storeKeys {
				content, err := store.Get(t.Context(), key, objstore.Range{})
				require.NoError(t, err)
				require.NoError(t, copied.Put(t.Context(), key, objstore.NewBody(content)))
			}
		}
		slotKeys := maintenancetest.ListKeys(t, store, keys.GetSlotsPrefix(templateName))
		copyKeys(maintenancetest.ListKeys(t, store, ""))
		require.Empty(t, runOnAllNames(t, newPurger(maintenancetest.StartInstance(t, store)), offboard.Purger.EraseLogs))
		copyKeys(slotKeys)

		maintenancetest.RequireRecover(t, copied, recovery.Options{})

		maintenancetest.RequireIntact(t, copied, templateName)
		assert.True(t, maintenancetest.StartInstance(t, copied).HasObject(templateName, maintenancetest.NewCommit("later").ID))
	})
}

func TestErasureKeepsADeletedSourceWithAnOldDamagedSlotRestorable(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		forkTemplateAsEarlierRelease(server)
		server.RequireCollect(templateName, maintenance.Policy{Retention: maintenance.DefaultRetention, Exhaustive: true})
		require.NoError(t, store.Put(t.Context(), keys.GetSlotKey(templateName, 2), objstore.NewBody([]byte("damaged"))))
		_, err := server.Node.Admin.Delete(t.Context(), "admin", templateName)
		require.NoError(t, err)

		remainders := purgeNamespace(t, maintenancetest.StartInstance(t, store), true)

		_, err = maintenancetest.StartInstance(t, store).Node.Admin.Restore(t.Context(), "admin", templateName, repoadmin.RestoreOptions{})
		require.NoError(t, err)
		require.NotEmpty(t, remainders)
		assert.Contains(t, remainders[0].Error, "its own log is erased")
	})
}
