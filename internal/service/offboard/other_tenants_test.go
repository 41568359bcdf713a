package offboard_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/reponame"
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
	for source, expected := range map[reponame.Name][]reponame.Name{templateName: nil, "globex/task": {"initech/task"}} {
		runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
			pushBranch(server, templateName, "main")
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

func TestForkOfATransferredRepositoryDoesNotHoldWhatThatHasPruned(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		pushBranch(server, "globex/sold", "main")
		renameRepository(t, server, "globex/sold", "acme/sold")
		pushBranch(server, "acme/sold", "draft")
		server.Fork("acme/sold", "acme/task")
		deleteBranch(server, "acme/sold", "draft")
		server.RequireCollect("acme/sold", maintenance.Policy{Exhaustive: true})

		assert.Empty(t, listHolderNames(t, store))
	})
}
