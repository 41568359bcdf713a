package offboard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/offboard"
)

func eraseNamespace(t *testing.T, store objstore.Store, namespace string) []*offboard.Remainder {
	purger := newPurger(maintenancetest.StartInstance(t, store))
	purger.Namespace = namespace
	return runOnAllNames(t, purger, offboard.Purger.EraseLogs)
}

func TestErasureRemovesTheRefNamesThatAPurgedForkHasCopied(t *testing.T) {
	for description, prepare := range map[string]func(*testing.T, objstore.Store, *maintenancetest.Instance){
		"fork": func(t *testing.T, _ objstore.Store, server *maintenancetest.Instance) {
			server.Fork(erasedName, "initech/app")
			deleteAndPurge(t, server, "initech/app")
		},
		"renamed fork": func(t *testing.T, _ objstore.Store, server *maintenancetest.Instance) {
			server.Fork(erasedName, "globex/task")
			renameRepository(t, server, "globex/task", "initech/app")
			deleteAndPurge(t, server, "initech/app")
		},
		"fork of a former name": func(t *testing.T, _ objstore.Store, server *maintenancetest.Instance) {
			pushBranch(server, "trial/app", personalText)
			server.Fork("trial/app", "initech/app")
			deleteAndPurge(t, server, "initech/app")
			renameRepository(t, server, "trial/app", "globex/moved")
		},
		"fork of an erased fork": func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
			server.Fork(erasedName, "trial/app")
			server.Fork("trial/app", "initech/app")
			for _, name := range []reponame.Name{"initech/app", "trial/app"} {
				deleteAndPurge(t, server, name)
			}
			require.Len(t, eraseNamespace(t, store, "trial"), 1)
		},
	} {
		t.Run(description, func(t *testing.T) {
			runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
				prepare(t, store, server)
				for range 2 {
					remainders := purgeNamespace(t, maintenancetest.StartInstance(t, store), true)
					require.NotEmpty(t, remainders)
					for _, remainder := range remainders {
						require.True(t, remainder.IsShared)
						require.Contains(t, remainder.Error, "[initech/")
						require.NotContains(t, remainder.Error, "packlog ")
					}
					require.ErrorContains(t, checkNoKeyHasPersonalText(t, store), "log/initech/app/slots", "another tenant's log stays")
				}

				require.Empty(t, eraseNamespace(t, store, "initech"))

				require.Empty(t, eraseNamespace(t, store, "globex"))
				require.NoError(t, checkNoKeyHasPersonalText(t, store))
			})
		})
	}
}

func TestErasureIgnoresAnotherRepositoryUnderTheNameOfAPinHolder(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		server.Fork(erasedName, "initech/app")
		deleteAndPurge(t, server, "initech/app")
		require.Empty(t, eraseNamespace(t, store, "initech"))
		pushBranch(server, "initech/app", "main")

		require.Empty(t, purgeNamespace(t, maintenancetest.StartInstance(t, store), true))

		require.Equal(t, 1, maintenancetest.RequireIntact(t, store, "initech/app").RefCount)
	})
}

func TestErasureIgnoresARecordBeyondTheEndOfARecoveredLog(t *testing.T) {
	for _, isFork := range []bool{false, true} {
		runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
			pushBranch(server, "initech/app", "main")
			record := keys.RelatedSlot{Name: erasedName, Log: "initech/app", Slot: 100, IsFork: isFork}
			require.NoError(t, store.Create(t.Context(), record.GetKey(), nil))

			require.Empty(t, purgeNamespace(t, maintenancetest.StartInstance(t, store), true))

			require.Equal(t, 1, maintenancetest.RequireIntact(t, store, "initech/app").RefCount)
		})
	}
}
