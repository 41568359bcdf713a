package offboard_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/lfspointer"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// pushLFSObject stores a Git LFS object whose content is branch, and creates branch with its pointer.
func pushLFSObject(t *testing.T, server *maintenancetest.Instance, name reponame.Name, branch string) maintenancetest.Commit {
	lfsObject := repostate.LFSObject{
		OID: fmt.Sprintf("%x", sha256.Sum256([]byte(branch))), Size: int64(len(branch)), LFSPrefix: keys.GetLFSPrefix(name, server.Sync(name).CreatedSlot),
	}
	require.NoError(t, server.Node.Store.Put(t.Context(), lfsObject.LFSPrefix+lfsObject.OID, objstore.NewBody([]byte(branch))))
	server.Submit(name, repostate.Operation{AddLFSObjects: &repostate.AddLFSObjects{Objects: []repostate.LFSObject{lfsObject}}})
	commit := maintenancetest.NewCommit(lfspointer.ListSpellings(lfsObject.OID, lfsObject.Size)[0])
	server.Push(name, branch, maintenancetest.Commit{}, commit)
	return commit
}

func listLFSObjectHolders(t *testing.T, store objstore.Store) (names []reponame.Name) {
	for _, remainder := range purgeNamespace(t, maintenancetest.StartInstance(t, store), false) {
		require.Empty(t, remainder.Error)
		for _, holder := range remainder.Holders {
			if holder.HasLFSObjects {
				names = append(names, holder.Repository)
			}
		}
	}
	return names
}

func TestForkHoldsTheLFSObjectThatTheTenantDiscardedBeforeATransfer(t *testing.T) {
	runAfterEachHistory(t, func(t *testing.T, server *maintenancetest.Instance) {
		pushBranch(server, "globex/sold", "main")
		pushLFSObject(t, server, "globex/sold", "asset")
		private := pushLFSObject(t, server, "globex/sold", "private")
		requireFork(t, server, "globex/sold", "initech/copy")
		for _, name := range []reponame.Name{"initech/copy", "globex/sold"} {
			server.Push(name, "private", private, maintenancetest.Commit{})
			server.RequireCollect(name, zeroRetentionPolicy)
		}
		renameRepository(t, server, "globex/sold", "acme/sold")
	}, func(t *testing.T, store objstore.Store) {
		for range 2 {
			assert.Contains(t, listLFSObjectHolders(t, store), reponame.Name("initech/copy"))
		}
	})
}

func TestTransferredRepositoryHoldsADiscardedLFSObjectUntilItIsDeletedAndCollected(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		pushBranch(server, "globex/sold", "main")
		server.Push("globex/sold", "private", pushLFSObject(t, server, "globex/sold", "private"), maintenancetest.Commit{})
		server.RequireCollect("globex/sold", zeroRetentionPolicy)
		renameRepository(t, server, "globex/sold", "acme/sold")
		assert.Equal(t, []reponame.Name{"acme/sold"}, listLFSObjectHolders(t, store))
		requireDeletion(t, server, "acme/sold")
		assert.Equal(t, []reponame.Name{"acme/sold"}, listLFSObjectHolders(t, store))

		server.RequireCollect("acme/sold", zeroRetentionPolicy)

		assert.Empty(t, listHolderNames(t, store))
		assert.Empty(t, maintenancetest.ListKeys(t, store, keys.LFSRoot))
	})
}

func TestTransferredRepositoryDoesNotHoldLFSObjectsThatItsRefsHaveReachedOrThatItHasStoredSince(t *testing.T) {
	runAfterEachHistory(t, func(t *testing.T, server *maintenancetest.Instance) {
		pushBranch(server, "globex/sold", "main")
		pushLFSObject(t, server, "globex/sold", "asset")
		feature := pushLFSObject(t, server, "globex/sold", "feature")
		requireFork(t, server, "globex/sold", "initech/copy")
		renameRepository(t, server, "globex/sold", "acme/sold")
		server.Push("acme/sold", "feature", feature, maintenancetest.Commit{})
		server.Push("acme/sold", "draft", pushLFSObject(t, server, "acme/sold", "draft"), maintenancetest.Commit{})
	}, func(t *testing.T, store objstore.Store) {
		assert.Empty(t, listHolderNames(t, store))
		assert.Len(t, maintenancetest.ListKeys(t, store, keys.LFSRoot+"globex/"), 2)
	})
}

func TestTransferredRepositoryDoesNotHoldTheLFSObjectOfABranchThatItHasPruned(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		pushBranch(server, "globex/sold", "main")
		feature := pushLFSObject(t, server, "globex/sold", "feature")
		renameRepository(t, server, "globex/sold", "acme/sold")
		server.Push("acme/sold", "feature", feature, maintenancetest.Commit{})
		server.RequireCollect("acme/sold", zeroRetentionPolicy)
		assert.Empty(t, listHolderNames(t, store))
	})
}

func TestReachedLFSObjectOfATransferredRepositoryNeedsNoSearchOfItsForks(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		pushBranch(server, "globex/sold", "main")
		pushLFSObject(t, server, "globex/sold", "asset")
		renameRepository(t, server, "globex/sold", "acme/sold")
		requireFork(t, server, "acme/sold", "initech/copy")
		key := server.Push("initech/copy", "own", maintenancetest.Commit{}, maintenancetest.NewCommit("own")).Pack.Key
		content, err := store.Get(t.Context(), key, objstore.Range{})
		require.NoError(t, err)
		require.NoError(t, store.Put(t.Context(), key, objstore.NewBody(make([]byte, len(content)))))

		assert.Empty(t, listLFSObjectHolders(t, store))
	})
}
