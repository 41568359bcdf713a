package offboard_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/offboard"
	"github.com/veltrane/packlog/internal/service/repoadmin"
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

func TestOldLostSlotOfAnEarlierRepositoryWithoutForksLeavesNoRemainder(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		_, err := server.Node.Admin.Delete(t.Context(), "admin", erasedName)
		require.NoError(t, err)
		pushBranch(server, erasedName, "main")
		loseOldSlot(t, store, server)

		require.Empty(t, purgeNamespace(t, maintenancetest.StartInstance(t, store), false))

		assert.Empty(t, maintenancetest.ListKeys(t, store, keys.PacksRoot))
	})
}

// purgeReusedNameWithoutSlot deletes a forked erasedName, uses the name again, and purges it after the loss of one slot.
func purgeReusedNameWithoutSlot(t *testing.T, store objstore.Store, server *maintenancetest.Instance, getLostSlot func(deletedSlot uint64) uint64) []*offboard.Remainder {
	server.Fork(erasedName, "acme/fork")
	_, err := server.Node.Admin.Delete(t.Context(), "admin", erasedName)
	require.NoError(t, err)
	deletedSlot := server.Sync(erasedName).DeletedSlot
	pushBranch(server, erasedName, "main")
	server.RequireCollect(erasedName, repackPolicy)
	require.NoError(t, store.Delete(t.Context(), keys.GetSlotKey(erasedName, getLostSlot(deletedSlot))))
	return purgeNamespace(t, maintenancetest.StartInstance(t, store), false)
}

func TestOldLostSlotOfAnEarlierRepositoryDoesNotBlockThePurgeOfItsName(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		remainders := purgeReusedNameWithoutSlot(t, store, server, func(uint64) uint64 { return 3 })
		require.Len(t, remainders, 1)
		require.Len(t, remainders[0].Holders, 1, remainders[0].Error)
		require.EqualValues(t, "acme/fork", remainders[0].Holders[0].Repository)

		_, err := server.Node.Admin.Delete(t.Context(), "admin", "acme/fork")
		require.NoError(t, err)
		_, err = maintenancetest.StartInstance(t, store).Purge(t.Context(), "acme/fork", nil, maintenance.Observer{})
		require.NoError(t, err)
		remainders = purgeNamespace(t, maintenancetest.StartInstance(t, store), true)
		require.Len(t, remainders, 1)
		require.True(t, remainders[0].IsShared, "only the log of the fork remains")
		requireErased(t, store)
		assert.Empty(t, maintenancetest.ListKeys(t, store, keys.PacksRoot))
	})
}

func TestLostDeletionOfAnEarlierRepositoryDoesNotBlockThePurgeOfItsName(t *testing.T) {
	var violation error
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		remainders := purgeReusedNameWithoutSlot(t, store, server, func(deletedSlot uint64) uint64 { return deletedSlot })
		require.Len(t, remainders, 1)
		if remainders[0].Error != "" {
			violation = errors.New(remainders[0].Error)
		}
	})
	knownbug.ExpectFailure(t, violation, "a slot before the newest is missing")
}

// writeRandomLifecycle gives erasedName several repositories, which end by deletions and renames, and some of which are restored or forks.
func writeRandomLifecycle(t *testing.T, server *maintenancetest.Instance, random *rand.Rand) {
	pushBranch(server, templateName, "main")
	for index := range 14 {
		var err error
		switch state, choice := server.Sync(erasedName), random.IntN(6); {
		case choice == 0:
			server.Submit(erasedName, repostate.Operation{Fence: &repostate.Fence{}})
		case choice == 1 && state.Exists():
			renameRepository(t, server, erasedName, reponame.Name(fmt.Sprint("acme/renamed-", index)))
		case choice == 1:
			server.Fork(templateName, erasedName)
		case choice <= 3 && state.Exists():
			_, err = server.Node.Admin.Delete(t.Context(), "admin", erasedName)
		case choice == 2 && state.Status == repostate.Deleted:
			_, err = server.Node.Admin.Restore(t.Context(), "admin", erasedName, repoadmin.RestoreOptions{})
		case state.Status != repostate.Redirected:
			pushBranch(server, erasedName, fmt.Sprint("branch-", index))
		}
		require.NoError(t, err)
	}
	if !server.Sync(erasedName).Exists() {
		server.Fork(templateName, erasedName)
	}
}

func TestIncarnationsAcrossLostSlotsAreExactOrAnError(t *testing.T) {
	for seed := range uint64(12) {
		runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
			writeRandomLifecycle(t, server, rand.New(rand.NewPCG(seed, 0)))
			state := server.Sync(erasedName)
			expected, err := server.Open(erasedName).NameHistory.LoadIncarnations(t.Context(), state)
			require.NoError(t, err)
			for firstSlot := uint64(1); firstSlot < state.CreatedSlot; firstSlot++ {
				for distance := range uint64(4) {
					lostKeys := []string{keys.GetSlotKey(erasedName, firstSlot), keys.GetSlotKey(erasedName, firstSlot+distance)}
					cold := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
						if request.Kind == objstore.KindGet && slices.Contains(lostKeys, request.Key) {
							return objstore.Response{}, objstore.ErrNotFound
						}
						return send(ctx)
					}))

					actual, err := cold.Open(erasedName).NameHistory.LoadIncarnations(t.Context(), state)

					cold.Stop()
					incarnation, exists := expected.FindBySlot(firstSlot - 1)
					isInsideIncarnation := exists && firstSlot+distance < cmp.Or(incarnation.Rename.FrozenSlot, incarnation.DeletedSlot)
					if err == nil || isInsideIncarnation {
						require.NoError(t, err, "seed %d, slots %d and %d", seed, firstSlot, firstSlot+distance)
						require.Equal(t, expected, actual, "seed %d, slots %d and %d", seed, firstSlot, firstSlot+distance)
					}
				}
			}
		})
	}
}
