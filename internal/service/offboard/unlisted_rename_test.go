package offboard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestRepositoryThatIsRenamedAfterTheListingIsReported(t *testing.T) {
	for description, continueChanges := range map[string]func(*testing.T, *maintenancetest.Instance){
		"through another namespace": func(*testing.T, *maintenancetest.Instance) {},
		"once":                      func(*testing.T, *maintenancetest.Instance) {},
		"twice": func(t *testing.T, server *maintenancetest.Instance) {
			renameRepository(t, server, "globex/site", "globex/web")
		},
		"with a reuse": func(_ *testing.T, server *maintenancetest.Instance) {
			pushBranch(server, "globex/other", "main")
			server.Fork("globex/other", erasedName)
		},
	} {
		t.Run(description, func(t *testing.T) {
			runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
				purger := newPurger(maintenancetest.StartInstance(t, store))
				names, err := purger.ListNames(t.Context())
				require.NoError(t, err)
				if description == "through another namespace" {
					renameRepository(t, server, erasedName, "trial/app")
					renameRepository(t, server, "trial/app", "globex/site")
				} else {
					renameRepository(t, server, erasedName, "globex/site")
				}
				continueChanges(t, server)

				remainders, err := purger.PurgeNames(t.Context(), names)

				require.NoError(t, err)
				require.NotEmpty(t, remainders)
				require.Contains(t, remainders[0].Error, "renamed from "+erasedName)
				require.Empty(t, purgeNamespace(t, maintenancetest.StartInstance(t, store), false))
				require.Empty(t, maintenancetest.ListKeys(t, store, keys.UploadsRoot+"globex/"))
			})
		})
	}
}

func TestRepositoryThatIsCreatedAndRenamedAfterTheListingStays(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		purger := newPurger(maintenancetest.StartInstance(t, store))
		names, err := purger.ListNames(t.Context())
		require.NoError(t, err)
		pushBranch(server, "globex/new", "main")
		renameRepository(t, server, "globex/new", "globex/site")

		remainders, err := purger.PurgeNames(t.Context(), names)

		require.NoError(t, err)
		require.Empty(t, remainders)
		require.Equal(t, 1, maintenancetest.RequireIntact(t, store, "globex/site").RefCount)
	})
}
