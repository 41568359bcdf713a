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
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/merge"
	"github.com/veltrane/packlog/internal/service/offboard"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

var zeroRetentionPolicy = maintenance.Policy{Exhaustive: true}

func requireFork(t *testing.T, server *maintenancetest.Instance, source, fork reponame.Name) {
	_, err := server.Node.Admin.Fork(t.Context(), "admin", source, fork)
	require.NoError(t, err)
}

func requireDeletion(t *testing.T, server *maintenancetest.Instance, name reponame.Name) {
	_, err := server.Node.Admin.Delete(t.Context(), "admin", name)
	require.NoError(t, err)
}

func requireRestoration(t *testing.T, server *maintenancetest.Instance, name reponame.Name) {
	_, err := server.Node.Admin.Restore(t.Context(), "admin", name, repoadmin.RestoreOptions{})
	require.NoError(t, err)
}

// runAfterEachHistory calls check after acme/sold has gone through each history. prepare must create acme/sold with the branch main.
func runAfterEachHistory(t *testing.T, prepare func(*testing.T, *maintenancetest.Instance), check func(*testing.T, objstore.Store)) {
	for historyName, operations := range map[string][]string{
		"deleted":                  {"delete"},
		"pruned":                   {"prune"},
		"pruned and deleted":       {"prune", "delete"},
		"deleted and collected":    {"delete", "prune"},
		"restored":                 {"delete", "restore"},
		"restored and deleted":     {"delete", "restore", "discard", "delete"},
		"renamed":                  {"rename"},
		"renamed and deleted":      {"rename", "discard", "delete"},
		"renamed and pruned":       {"rename", "prune"},
		"deleted and name is used": {"delete", "create"},
	} {
		t.Run(historyName, func(t *testing.T) {
			runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
				prepare(t, server)
				name := reponame.Name("acme/sold")
				for _, operation := range operations {
					switch operation {
					case "delete":
						requireDeletion(t, server, name)
					case "restore":
						requireRestoration(t, server, name)
					case "prune":
						server.RequireCollect(name, zeroRetentionPolicy)
					case "discard":
						pushBranch(server, name, "later")
						deleteBranch(server, name, "later")
					case "rename":
						renameRepository(t, server, name, "acme/renamed")
						name = "acme/renamed"
					case "create": // This repository is unrelated, although it has a commit that the tenant has had.
						pushBranch(server, name, "private")
					}
				}
				check(t, store)
			})
		})
	}
}

func TestTransferredRepositoryAndItsForksDoNotHoldWhatItsRefsHaveReached(t *testing.T) {
	runAfterEachHistory(t, func(t *testing.T, server *maintenancetest.Instance) {
		pushBranch(server, "globex/sold", "main")
		pushBranch(server, "globex/sold", "feature")
		requireFork(t, server, "globex/sold", "initech/copy")
		renameRepository(t, server, "globex/sold", "acme/sold")
		pushBranch(server, "acme/sold", "draft")
		requireFork(t, server, "acme/sold", "acme/task")
		requireFork(t, server, "acme/task", "acme/subtask")
		for _, name := range []reponame.Name{"acme/task", "acme/sold"} {
			deleteBranch(server, name, "draft")
			deleteBranch(server, name, "feature")
		}
		server.RequireCollect("acme/task", zeroRetentionPolicy)
		requireDeletion(t, server, "acme/subtask")
	}, func(t *testing.T, store objstore.Store) {
		assert.Empty(t, listHolderNames(t, store))

		requireRestoration(t, maintenancetest.StartInstance(t, store), "acme/subtask")
		assert.Equal(t, 3, maintenancetest.RequireIntact(t, store, "acme/subtask").RefCount)
	})
}

func TestLiveForkOfATransferredRepositoryDoesNotHoldWhatThatHasPruned(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		pushBranch(server, "globex/sold", "main")
		renameRepository(t, server, "globex/sold", "acme/sold")
		pushBranch(server, "acme/sold", "draft")
		server.Fork("acme/sold", "acme/task")
		deleteBranch(server, "acme/sold", "draft")
		server.RequireCollect("acme/sold", zeroRetentionPolicy)

		assert.Empty(t, listHolderNames(t, store))
	})
}

func TestRepositoryThatIsDeletedDirectlyAfterItsTransferIsNoHolder(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		pushBranch(server, "globex/sold", "main")
		renameRepository(t, server, "globex/sold", "acme/sold")
		requireDeletion(t, server, "acme/sold")

		assert.Empty(t, listHolderNames(t, store))
	})
}

func TestForkHoldsWhatTheTenantDiscardedWhateverFollowsTheTransfer(t *testing.T) {
	for _, hasOwnPacks := range []bool{false, true} {
		runAfterEachHistory(t, func(t *testing.T, server *maintenancetest.Instance) {
			for _, branch := range []string{"main", "feature", "private"} {
				pushBranch(server, "globex/sold", branch)
			}
			requireFork(t, server, "globex/sold", "initech/copy")
			deleteBranch(server, "globex/sold", "private")
			renameRepository(t, server, "globex/sold", "acme/sold")
			if hasOwnPacks {
				deleteBranch(server, "initech/copy", "feature")
				server.RequireCollect("initech/copy", zeroRetentionPolicy)
			}
		}, func(t *testing.T, store objstore.Store) {
			for range 2 {
				assert.Contains(t, listHolderNames(t, store), reponame.Name("initech/copy"))
			}
		})
	}
}

func TestTransferredRepositoryIsNoHolderAfterItsDeletion(t *testing.T) {
	for _, hasEarlierRepository := range []bool{false, true} {
		runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
			if hasEarlierRepository {
				pushBranch(server, "globex/sold", "earlier")
				requireDeletion(t, server, "globex/sold")
			}
			pushBranch(server, "globex/sold", "main")
			renameRepository(t, server, "globex/sold", "acme/sold")
			pushBranch(server, "acme/sold", "draft")
			deleteBranch(server, "acme/sold", "draft")
			requireDeletion(t, server, "acme/sold")

			assert.Empty(t, listHolderNames(t, store))
			remainders := runOnAllNames(t, newPurger(maintenancetest.StartInstance(t, store)), offboard.Purger.EraseLogs)

			require.Len(t, remainders, 1)
			assert.Contains(t, remainders[0].Error, "the log is not erased")
			requireRestoration(t, server, "acme/sold")
			assert.Equal(t, 1, maintenancetest.RequireIntact(t, store, "acme/sold").RefCount)
			assert.True(t, server.HasObject("acme/sold", maintenancetest.NewCommit("draft").ID))
		})
	}
}

func TestDeletedTransferredRepositoryHoldsWhatTheTenantDiscarded(t *testing.T) {
	for _, discardingName := range []reponame.Name{"globex/sold", "globex/returned"} {
		runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
			pushBranch(server, "globex/sold", "main")
			pushBranch(server, "globex/sold", "private")
			names := []reponame.Name{"globex/sold", "initech/interim", "globex/returned", "acme/sold"}
			for index, name := range names[:len(names)-1] {
				if name == discardingName {
					deleteBranch(server, name, "private")
				}
				renameRepository(t, server, name, names[index+1])
			}
			requireDeletion(t, server, "acme/sold")

			remainders := purgeNamespace(t, maintenancetest.StartInstance(t, store), false)

			require.Len(t, remainders, 2)
			for _, remainder := range remainders {
				require.Len(t, remainder.Holders, 1)
				assert.EqualValues(t, "acme/sold", remainder.Holders[0].Repository)
				assert.Equal(t, 3, remainder.Holders[0].ObjectCount)
			}
		})
	}
}

func TestLostSlotOfADeletedTransferredRepositoryDoesNotMakeItAHolder(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		pushBranch(server, "globex/sold", "main")
		renameRepository(t, server, "globex/sold", "acme/sold")
		pushBranch(server, "acme/sold", "draft")
		lostKey := keys.GetSlotKey("acme/sold", server.Sync("acme/sold").Slot)
		deleteBranch(server, "acme/sold", "draft")
		for index := range 40 {
			pushBranch(server, "acme/sold", fmt.Sprint("feature", index))
		}
		server.RequireCollect("acme/sold", repackPolicy)
		requireDeletion(t, server, "acme/sold")
		require.NoError(t, store.Delete(t.Context(), lostKey))

		assert.Empty(t, listHolderNames(t, store))
	})
}

func TestPurgeDeletesTheRetiredPackOfATransferredRepositoryWithWhatTheTenantDiscarded(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		pushBranch(server, "globex/sold", "main")
		pushBranch(server, "globex/sold", "private")
		deleteBranch(server, "globex/sold", "private")
		renameRepository(t, server, "globex/sold", "acme/sold")
		pushBranch(server, "acme/sold", "feature")
		server.RequireCollect("acme/sold", repackPolicy)
		retiredKey := server.Sync("acme/sold").Packs[0].Key
		require.Contains(t, retiredKey, "acme/sold")
		server.RequireCollect("acme/sold", maintenance.Policy{Exhaustive: true, Grace: time.Hour})
		require.False(t, server.HasObject("acme/sold", maintenancetest.NewCommit("private").ID))
		require.NotEmpty(t, maintenancetest.ListKeys(t, store, retiredKey))

		assert.Empty(t, listHolderNames(t, store))

		assert.Empty(t, maintenancetest.ListKeys(t, store, retiredKey))
	})
}

func TestTransferredRepositoryDoesNotHoldWhatItHasReceivedWithoutARef(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		pushBranch(server, "globex/sold", "main")
		renameRepository(t, server, "globex/sold", "acme/sold")
		pushed := maintenancetest.Commit{ID: maintenancetest.NewCommit("main").ID, Pack: maintenancetest.NewCommit("unreferenced").Pack}
		server.Push("acme/sold", "copy", maintenancetest.Commit{}, pushed)
		assert.Empty(t, listHolderNames(t, store))
	})
}

func TestReuseOfItsFormerNameDoesNotChangeTheHoldersOfATransferredRepository(t *testing.T) {
	for _, isPrivateDiscarded := range []bool{false, true} {
		runAfterEachHistory(t, func(t *testing.T, server *maintenancetest.Instance) {
			pushBranch(server, "globex/sold", "main")
			pushBranch(server, "globex/sold", "private")
			requireFork(t, server, "globex/sold", "initech/copy")
			if isPrivateDiscarded {
				deleteBranch(server, "globex/sold", "private")
			}
			renameRepository(t, server, "globex/sold", "acme/sold")
			pushBranch(server, "acme/sold", "draft")
			deleteBranch(server, "acme/sold", "draft")
			requireFork(t, server, erasedName, "globex/sold")
		}, func(t *testing.T, store objstore.Store) {
			for range 2 {
				if names := listHolderNames(t, store); isPrivateDiscarded {
					assert.Contains(t, names, reponame.Name("initech/copy"))
				} else {
					assert.Empty(t, names)
				}
			}
		})
	}
}

func TestTransferredForkDoesNotHoldTheObjectsOfASourceInAnotherNamespace(t *testing.T) {
	runAfterEachHistory(t, func(t *testing.T, server *maintenancetest.Instance) {
		for _, branch := range []string{"main", "feature", "draft"} {
			pushBranch(server, templateName, branch)
		}
		deleteBranch(server, templateName, "draft")
		requireFork(t, server, templateName, "globex/sold")
		deleteBranch(server, "globex/sold", "feature")
		renameRepository(t, server, "globex/sold", "acme/sold")
	}, func(t *testing.T, store objstore.Store) {
		assert.Empty(t, listHolderNames(t, store))
	})
}

func TestForkIsAHolderAfterARepositoryWasRenamedTwiceAndCollected(t *testing.T) {
	for _, interimName := range []reponame.Name{"globex/interim", "acme/interim"} {
		for _, isNameReused := range []bool{false, true} {
			t.Run(fmt.Sprint(interimName, " ", isNameReused), func(t *testing.T) {
				runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
					for _, branch := range []string{"main", "feature", "private"} {
						pushBranch(server, "globex/sold", branch)
					}
					requireFork(t, server, "globex/sold", "initech/copy")
					deleteBranch(server, "globex/sold", "private")
					deleteBranch(server, "initech/copy", "feature")
					renameRepository(t, server, "globex/sold", interimName)
					renameRepository(t, server, interimName, "acme/sold")
					requireDeletion(t, server, "acme/sold")
					for _, name := range []reponame.Name{"initech/copy", "acme/sold", interimName, "globex/sold"} {
						server.RequireCollect(name, zeroRetentionPolicy)
					}
					if isNameReused {
						pushBranch(server, templateName, "main")
						requireFork(t, server, templateName, interimName)
					}

					assert.Equal(t, []reponame.Name{"initech/copy"}, slices.Compact(listHolderNames(t, store)))
				})
			})
		}
	}
}

func TestForkDoesNotHoldAFileOfABranchThatTheTransferredRepositoryHasPruned(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		pushBranch(server, "globex/sold", "main")
		renameRepository(t, server, "globex/sold", "acme/sold")
		requireFork(t, server, "acme/sold", "acme/task")
		base := maintenancetest.NewCommit("main")
		server.Push("acme/task", "main", base, maintenancetest.NewCommit("staging", base))
		pushBranch(server, "acme/sold", "staging")
		deleteBranch(server, "acme/sold", "staging")
		server.RequireCollect("acme/sold", zeroRetentionPolicy)
		assert.Empty(t, listHolderNames(t, store))
	})
}

func TestTransferredRepositoryAndItsForkDoNotHoldTheSourceOfASquash(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		pushBranch(server, "globex/sold", "main")
		renameRepository(t, server, "globex/sold", "acme/sold")
		requireFork(t, server, "acme/sold", "acme/task")
		base := maintenancetest.NewCommit("main")
		server.Push("acme/task", "main", base, maintenancetest.NewCommit("work", base))
		requireSquash(t, server, "acme/sold", "acme/task", "main")
		assert.Empty(t, listHolderNames(t, store))
	})
}

func TestForkHoldsTheDiscardedHistoryThatTheTransferredRepositoryHasSquashed(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		pushBranch(server, "globex/sold", "main")
		secret := maintenancetest.NewCommit("secret", maintenancetest.NewCommit("main"))
		redacted := maintenancetest.NewCommit("redacted", secret)
		server.Push("globex/sold", "private", maintenancetest.Commit{}, secret)
		server.Push("globex/sold", "private", secret, redacted)
		requireFork(t, server, "globex/sold", "initech/copy")
		server.Push("globex/sold", "private", redacted, maintenancetest.Commit{})
		renameRepository(t, server, "globex/sold", "acme/sold")
		requireSquash(t, server, "acme/sold", "initech/copy", "private")

		assert.Contains(t, listHolderNames(t, store), reponame.Name("initech/copy"))
		assert.True(t, server.HasObject("initech/copy", secret.BlobID))
	})
}

func requireSquash(t *testing.T, server *maintenancetest.Instance, name, sourceName reponame.Name, revision string) {
	sources := []merge.Source{{Repository: server.Open(sourceName), Revision: revision}}
	results, err := server.Node.Merger.MergeSources(t.Context(), server.Open(name), merge.Request{Actor: "agent", Ref: "refs/heads/main", Method: repostate.BySquash, Sources: sources})
	require.NoError(t, err)
	require.Equal(t, repostate.Merged, results[0].Status)
}
