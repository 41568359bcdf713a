package offboard_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// loseOldSlot removes a slot of erasedName that a checkpoint covers, and whose upload is collected.
func loseOldSlot(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
	server.RequireCollect(erasedName, maintenance.Policy{Retention: maintenance.DefaultRetention, Exhaustive: true})
	require.NoError(t, store.Delete(t.Context(), keys.GetSlotKey(erasedName, 3)))
}

func TestOldLostSlotDoesNotBlockTheRemovalOfATenant(t *testing.T) {
	for _, isRenamed := range []bool{false, true} {
		runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
			server.Fork(erasedName, "globex/fork")
			if isRenamed {
				renameRepository(t, server, erasedName, "globex/renamed")
			}
			loseOldSlot(t, store, server)

			require.Empty(t, purgeNamespace(t, maintenancetest.StartInstance(t, store), true))

			requireErased(t, store)
			assert.Empty(t, maintenancetest.ListKeys(t, store, keys.PacksRoot))
		})
	}
}

func TestOldLostSlotDoesNotKeepADeletedRepository(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		loseOldSlot(t, store, server)
		_, err := server.Node.Admin.Delete(t.Context(), "admin", erasedName)
		require.NoError(t, err)
		for range 3 {
			time.Sleep(maintenance.DefaultRetention)
			maintenancetest.StartInstance(t, store).RequireCollect(erasedName, maintenance.Policy{Grace: maintenance.DefaultGrace, Retention: maintenance.DefaultRetention})
		}
		assert.Empty(t, maintenancetest.ListKeys(t, store, keys.PacksRoot))
	})
}

func TestOldLostSlotOfAnEarlierRepositoryDoesNotBlockThePurgeOfItsName(t *testing.T) {
	var violation error
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		_, err := server.Node.Admin.Delete(t.Context(), "admin", erasedName)
		require.NoError(t, err)
		pushBranch(server, erasedName, "main")
		loseOldSlot(t, store, server)
		if remainders := purgeNamespace(t, maintenancetest.StartInstance(t, store), false); len(remainders) > 0 {
			violation = errors.New(remainders[0].Error)
		}
	})
	knownbug.ExpectFailure(t, violation, "a slot before the newest is missing")
}
