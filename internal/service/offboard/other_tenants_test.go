package offboard_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

var repackPolicy = maintenance.Policy{Retention: maintenance.DefaultRetention, Exhaustive: true}

// listHolderNames purges the namespace of erasedName, and requires that it fails only for holders.
func listHolderNames(t *testing.T, store objstore.Store) (names []reponame.Name) {
	for _, remainder := range purgeNamespace(t, maintenancetest.StartInstance(t, store), false) {
		require.Empty(t, remainder.Error)
		for _, holder := range remainder.Holders {
			names = append(names, holder.Repository)
		}
	}
	return names
}

func deleteBranch(server *maintenancetest.Instance, name reponame.Name, branch string) {
	server.Push(name, branch, maintenancetest.NewCommit(branch), maintenancetest.Commit{})
}

func TestForkUnderAFormerNameOfTheSourceIsAHolder(t *testing.T) {
	for _, isRenamed := range []bool{false, true} {
		runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
			pushBranch(server, templateName, "main")
			server.Fork(templateName, "globex/task")
			pushBranch(server, "globex/task", "private")
			if isRenamed {
				renameRepository(t, server, templateName, "acme/renamed")
			} else {
				_, err := server.Node.Admin.Delete(t.Context(), "admin", templateName)
				require.NoError(t, err)
			}
			server.Fork("globex/task", templateName)

			assert.Equal(t, []reponame.Name{templateName}, listHolderNames(t, store))
		})
	}
}

func TestOnlyADescendantOfTheTenantHoldsAnEqualObject(t *testing.T) {
	for source, expected := range map[reponame.Name][]reponame.Name{"acme/original": nil, templateName: nil, "globex/task": {"initech/task"}} {
		runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
			pushBranch(server, "acme/original", "main")
			server.Fork("acme/original", templateName)
			server.Fork(templateName, "globex/task")
			server.Fork(source, "initech/task")
			pushBranch(server, "globex/task", "equal")
			pushBranch(server, "initech/task", "equal")

			assert.Equal(t, expected, listHolderNames(t, store))
			assert.Equal(t, 2, maintenancetest.RequireIntact(t, store, "initech/task").RefCount)
		})
	}
}

func TestForkOfAFormerNameInAnotherNamespaceIsAHolder(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		pushBranch(server, "acme/bought", "main")
		server.Fork("acme/bought", "initech/task")
		renameRepository(t, server, "acme/bought", "globex/bought")

		assert.Equal(t, []reponame.Name{"initech/task"}, listHolderNames(t, store))
	})
}

func TestTransferredRepositoryHoldsOnlyWhatTheTenantDiscarded(t *testing.T) {
	for _, isRepacked := range []bool{false, true} {
		for discardingName, expected := range map[reponame.Name][]reponame.Name{"globex/sold": {"acme/sold"}, "acme/sold": nil} {
			t.Run(fmt.Sprint(discardingName, " ", isRepacked), func(t *testing.T) {
				runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
					discardBranch := func(name reponame.Name) {
						if name == discardingName {
							pushBranch(server, name, "draft")
							deleteBranch(server, name, "draft")
						}
					}
					pushBranch(server, "globex/sold", "main")
					discardBranch("globex/sold")
					renameRepository(t, server, "globex/sold", "acme/sold")
					discardBranch("acme/sold")
					if isRepacked {
						server.RequireCollect("acme/sold", repackPolicy)
					}

					assert.Equal(t, expected, listHolderNames(t, store))
					assert.True(t, server.HasObject("acme/sold", maintenancetest.NewCommit("draft").ID))
				})
			})
		}
	}
}

func TestForkHoldsWhatTheTenantDiscardedAfterATransferredRepositoryHasPrunedIt(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		for _, branch := range []string{"main", "feature", "private"} {
			pushBranch(server, "globex/sold", branch)
		}
		_, err := server.Node.Admin.Fork(t.Context(), "admin", "globex/sold", "initech/copy")
		require.NoError(t, err)
		deleteBranch(server, "globex/sold", "private")
		renameRepository(t, server, "globex/sold", "acme/sold")
		deleteBranch(server, "initech/copy", "feature")
		for _, name := range []reponame.Name{"acme/sold", "initech/copy"} { // Each copies what it reaches, and releases the tenant's packs.
			server.RequireCollect(name, maintenance.Policy{Exhaustive: true})
		}

		assert.Equal(t, []reponame.Name{"initech/copy"}, listHolderNames(t, store))
	})
}

func TestTransferredRepositoryHidesNoForkOfAnEarlierOneOfItsName(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		pushBranch(server, "globex/sold", "draft")
		server.Fork("globex/sold", "initech/copy")
		_, err := server.Node.Admin.Delete(t.Context(), "admin", "globex/sold")
		require.NoError(t, err)
		pushBranch(server, "globex/sold", "main")
		renameRepository(t, server, "globex/sold", "acme/sold")
		pushBranch(server, "acme/sold", "draft")
		deleteBranch(server, "acme/sold", "draft")

		assert.Contains(t, listHolderNames(t, store), reponame.Name("initech/copy"))
	})
}

func TestDeletedSiblingWithAnEqualObjectIsNoHolder(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		pushBranch(server, "acme/original", "main")
		server.Fork("acme/original", templateName)
		for _, name := range []reponame.Name{"globex/task", "initech/task"} {
			server.Fork(templateName, name)
			pushBranch(server, name, "equal")
		}
		_, err := server.Node.Admin.Delete(t.Context(), "admin", "initech/task")
		require.NoError(t, err)

		assert.Empty(t, listHolderNames(t, store))

		_, err = server.Node.Admin.Restore(t.Context(), "admin", "initech/task", repoadmin.RestoreOptions{})
		require.NoError(t, err)
		assert.Equal(t, 2, maintenancetest.RequireIntact(t, store, "initech/task").RefCount)
	})
}

func TestLostFirstSlotOfARelativeDoesNotBlockThePurge(t *testing.T) {
	for source, expected := range map[reponame.Name][]reponame.Name{"acme/original": nil, templateName: nil, "globex/task": {"initech/task"}} {
		runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
			pushBranch(server, "acme/original", "main")
			server.Fork("acme/original", templateName)
			server.Fork(templateName, "globex/task")
			pushBranch(server, "globex/task", "private")
			server.Fork(source, "initech/task")
			pushBranch(server, "initech/task", "other")
			server.RequireCollect("initech/task", repackPolicy)
			require.NoError(t, store.Delete(t.Context(), keys.GetSlotKey("initech/task", 1)))

			assert.Equal(t, expected, listHolderNames(t, store))
		})
	}
}

func TestUnreadableLogOfASiblingDoesNotBlockThePurge(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		pushBranch(server, templateName, "main")
		server.Fork(templateName, "globex/task")
		server.Fork(templateName, "initech/task")
		pushBranch(server, "initech/task", "other")
		time.Sleep(time.Minute)
		lastSlotKey := keys.GetSlotKey("initech/task", server.Sync("initech/task").Slot)
		logKeys := maintenancetest.ListKeys(t, store, keys.GetPrefix(keys.LogRoot, "initech/task"))
		require.NoError(t, store.Delete(t.Context(), slices.DeleteFunc(logKeys, func(key string) bool { return key == lastSlotKey })...))

		require.Empty(t, purgeNamespace(t, maintenancetest.StartInstance(t, store), true))
		requireErased(t, store)
		pins := server.Sync(templateName).Pins
		require.Len(t, pins, 1)
		assert.EqualValues(t, "initech/task", pins[0].Holder)
	})
}

func TestNameOfASiblingThatNowHasAForkOfTheTenantIsAHolder(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		pushBranch(server, templateName, "main")
		server.Fork(templateName, "globex/task")
		pushBranch(server, "globex/task", "private")
		server.Fork(templateName, "initech/task")
		_, err := server.Node.Admin.Delete(t.Context(), "admin", "initech/task")
		require.NoError(t, err)
		server.Fork("globex/task", "initech/task")

		assert.Equal(t, []reponame.Name{"initech/task"}, listHolderNames(t, store))
	})
}
