package offboard_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestErasureFindsAPurgedForkWhosePinIsLost(t *testing.T) {
	const forkName = "initech/app"
	for description, losePin := range map[string]func(*testing.T, objstore.Store, *maintenancetest.Instance, string){
		"in a gap": func(t *testing.T, store objstore.Store, server *maintenancetest.Instance, pinKey string) {
			deleteAndPurge(t, server, forkName)
			pushBranch(server, erasedName, "later")
			server.RequireCollect(erasedName, maintenance.Policy{Retention: maintenance.DefaultRetention, Exhaustive: true})
			require.NoError(t, store.Delete(t.Context(), pinKey))
		},
		"in a recovered copy": func(t *testing.T, store objstore.Store, server *maintenancetest.Instance, pinKey string) {
			server.Stop()
			time.Sleep(10 * time.Minute)
			require.NoError(t, store.Delete(t.Context(), append(maintenancetest.ListKeys(t, store, keys.DerivedRoot), pinKey)...))
			maintenancetest.RequireRecover(t, store, recovery.Options{})
			deleteAndPurge(t, maintenancetest.StartInstance(t, store), forkName)
		},
	} {
		t.Run(description, func(t *testing.T) {
			runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
				pushBranch(server, "trial/app", "main")
				server.Fork("trial/app", "trial/unrelated")
				server.Fork(erasedName, forkName)
				losePin(t, store, server, keys.GetSlotKey(erasedName, server.Sync(erasedName).Slot))

				remainders := purgeNamespace(t, maintenancetest.StartInstance(t, store), true)

				require.Len(t, remainders, 1)
				require.Contains(t, remainders[0].Error, "["+forkName+"]")
				require.Empty(t, eraseNamespace(t, store, "initech"))
				require.Empty(t, eraseNamespace(t, store, "globex"))
				require.NoError(t, checkNoKeyHasPersonalText(t, store))
			})
		})
	}
}

func TestErasureFindsAForkThatWasPurgedBeforeARecoveryLostItsPin(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		lastSlot := server.Sync(erasedName).Slot
		server.Fork(erasedName, "initech/app")
		deleteAndPurge(t, server, "initech/app")
		lostKeys := append(maintenancetest.ListKeys(t, store, keys.DerivedRoot), keys.GetLatestKey(erasedName))
		for slot := server.Sync(erasedName).Slot; slot > lastSlot; slot-- {
			lostKeys = append(lostKeys, keys.GetSlotKey(erasedName, slot))
		}
		server.Stop()
		time.Sleep(10 * time.Minute)
		require.NoError(t, store.Delete(t.Context(), lostKeys...))
		maintenancetest.RequireRecover(t, store, recovery.Options{})

		remainders := purgeNamespace(t, maintenancetest.StartInstance(t, store), true)

		require.Len(t, remainders, 1)
		require.Contains(t, remainders[0].Error, "[initech/app]")
		require.Empty(t, eraseNamespace(t, store, "initech"))
		require.Empty(t, eraseNamespace(t, store, "globex"))
		require.NoError(t, checkNoKeyHasPersonalText(t, store))
	})
}

func TestErasureSucceedsBesideTheDamagedLogOfAnotherNamespace(t *testing.T) {
	const otherName = "trial/app"
	slotKey := keys.GetSlotKey(otherName, 1)
	for description, damageSlot := range map[string]func(*testing.T, objstore.Store) objstore.Store{
		"missing": func(t *testing.T, store objstore.Store) objstore.Store {
			require.NoError(t, store.Delete(t.Context(), slotKey))
			return store
		},
		"corrupt": func(t *testing.T, store objstore.Store) objstore.Store {
			require.NoError(t, store.Put(t.Context(), slotKey, objstore.NewBody([]byte("corrupt"))))
			return store
		},
		"unreadable": func(_ *testing.T, store objstore.Store) objstore.Store {
			return new(objstore.Retrier).Wrap(objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				if request.Kind == objstore.KindGet && request.Key == slotKey {
					return objstore.Response{}, objstore.ErrServerFailure
				}
				return send(ctx)
			}))
		},
	} {
		t.Run(description, func(t *testing.T) {
			runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
				pushBranch(server, otherName, "main")
				pushBranch(server, otherName, "topic")
				server.Stop()

				require.Empty(t, purgeNamespace(t, maintenancetest.StartInstance(t, damageSlot(t, store)), true))

				requireErased(t, store)
			})
		})
	}
}
