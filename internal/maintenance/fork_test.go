package maintenance_test

import (
	"crypto/sha256"
	"fmt"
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
)

func deleteRepository(c *cluster, name reponame.Name) {
	c.Submit(name, repostate.Operation{Delete: &repostate.Delete{}})
}

func renameRepository(c *cluster, from, to reponame.Name) {
	_, err := c.Node.Admin.Rename(c.t.Context(), "tester", from, to)
	require.NoError(c.t, err)
}

func addLFSObject(c *cluster, name reponame.Name) (key string) {
	lfsObject := repostate.LFSObject{OID: fmt.Sprintf("%x", sha256.Sum256([]byte("data"))), Size: 4, LFSPrefix: keys.GetLFSPrefix(name, c.Sync(name).CreatedSlot)}
	key = lfsObject.LFSPrefix + lfsObject.OID
	require.NoError(c.t, c.store.Put(c.t.Context(), key, objstore.NewBody([]byte("data"))))
	c.Submit(name, repostate.Operation{AddLFSObjects: &repostate.AddLFSObjects{Objects: []repostate.LFSObject{lfsObject}}})
	return key
}

func assertOnlyLogsRemain(c *cluster) {
	c.t.Helper()
	for _, root := range []string{keys.UploadsRoot, keys.PacksRoot, keys.LFSRoot, keys.DueRoot} {
		assert.Empty(c.t, c.listKeys(root))
	}
}

func TestForkSurvivesCompactionPruningAndDeletionOfSource(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		addLFSObject(c, project)
		c.Fork(project, fork)
		for _, changeSource := range []func(){
			func() { pushBranches(c, 2) },
			func() { c.Push(project, "topic", topicCommit, noCommit) },
			func() { deleteRepository(c, project) },
			func() { c.Push(project, "main", noCommit, maintenancetest.NewCommit("reused name")) },
		} {
			changeSource()
			assert.Equal(t, 3, c.RequireCollect(project, purgePolicy).Pinned.KeyCount+len(c.Sync(project).LFSPrefixes))
			c.RequireCollect(fork, purgePolicy)
			c.requireIntact(project)
			assert.Equal(t, 6, maintenancetest.RequireIntact(t, c.store, fork).ReachableObjectCount)
		}
		deleteRepository(c, fork)
		c.RequireCollect(fork, purgePolicy)
		assert.Empty(t, c.listKeys(keys.LFSRoot))
		c.assertSettled(project, fork)
	})
}

func TestPruningOfForkCopiesNoPackOfSource(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		pushBranches(c, 8)
		c.Fork(project, fork)
		inheritedCount := len(c.Sync(fork).Packs)
		c.Push(fork, "topic", topicCommit, noCommit)
		c.Push(fork, "main", baseCommit, maintenancetest.NewCommit("own", baseCommit))
		require.NoError(t, c.Compact(t.Context(), fork))
		time.Sleep(maintenance.DefaultRetention)
		assert.Equal(t, 3, c.RequireCollect(fork, zeroGrace).InheritedObjectCount)

		packs := c.Sync(fork).Packs
		require.Len(t, packs, inheritedCount+1)
		assert.EqualValues(t, 3, packs[inheritedCount].ObjectCount)
		c.requireIntact(fork)
	})
}

func TestForkThatUsesNothingOfSourceReleasesPin(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Fork(project, fork)
		c.Push(fork, "main", baseCommit, maintenancetest.NewCommit("unrelated"))
		c.runSweeps(13 * 24 * time.Hour)
		assert.Len(t, c.Sync(project).Pins, 1)
		c.runSweeps(5 * 24 * time.Hour)
		assert.Empty(t, c.Sync(project).Pins)
		c.assertSettled(project, fork)
	})
}

func TestValueDiscardedBeforeARenameIsPrunedAfterRetention(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		discardTopic(c)
		renameRepository(c, project, fork)
		c.runSweeps(maintenance.DefaultRetention - time.Hour)
		assert.True(t, c.HasObject(fork, topicCommit.BlobID))
		c.runSweeps(maintenance.DefaultRetention / 2)
		assert.False(t, c.HasObject(fork, topicCommit.BlobID))
		c.assertSettled(fork)
	})
}

func TestPurgeAfterRenamesRemovesPacksUnderOldNames(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		const finalName reponame.Name = "team/final"
		discardTopic(c)
		renameRepository(c, project, fork)
		renameRepository(c, fork, finalName)
		c.RequireCollect(finalName, zeroGrace)
		assert.True(t, c.HasObject(finalName, topicCommit.BlobID), "a value that was lost before the rename is retained")

		c.RequireCollect(finalName, purgePolicy)
		assert.False(t, c.HasObject(finalName, topicCommit.BlobID))
		assert.Empty(t, c.listKeys(keys.GetPrefix(keys.PacksRoot, project)))
		c.assertSettled(finalName)
	})
}

func TestPurgeAfterRenamesKeepsOnlyLFSObjectsUnderOldNames(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		const finalName reponame.Name = "team/final"
		discardTopic(c)
		key := addLFSObject(c, project)
		renameRepository(c, project, fork)
		renameRepository(c, fork, finalName)
		c.RequireCollect(finalName, purgePolicy)
		assert.Empty(t, c.listKeys(keys.GetPrefix(keys.PacksRoot, project)))
		assert.Empty(t, c.listKeys(keys.GetPrefix(keys.UploadsRoot, project)))
		assert.Equal(t, []string{key}, c.listKeys(keys.LFSRoot))

		deleteRepository(c, finalName)
		c.RequireCollect(finalName, purgePolicy)
		assert.Empty(t, c.listKeys(keys.LFSRoot))
	})
}

func TestForkOfForkKeepsTheWholeChain(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(_ *testing.T, c *cluster) {
		const grandchild reponame.Name = "team/grandchild"
		c.Fork(project, fork)
		c.Push(fork, "topic", noCommit, topicCommit)
		c.Fork(fork, grandchild)
		for _, name := range []reponame.Name{fork, project} {
			deleteRepository(c, name)
			c.RequireCollect(name, purgePolicy)
			c.requireIntact(grandchild)
		}
		deleteRepository(c, grandchild)
		c.RequireCollect(grandchild, purgePolicy)
		assertOnlyLogsRemain(c)
	})
}

func TestDeletedRepositoryStaysForRetention(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		keptKeys := []string{c.Sync(project).Packs[0].Key, addLFSObject(c, project)}
		deleteRepository(c, project)
		sweeper := c.runSweeps(maintenance.DefaultRetention - time.Hour)
		assert.Subset(t, c.listKeys(""), keptKeys)
		assert.Less(t, sweeper.GetStats().CollectionCount, int64(50), "visits of pinned uploads back off")
		c.runSweeps(2 * time.Hour)
		// Only the upload of the release and its due marker stay, for a backup that is in progress.
		uploadKeys := c.listKeys(keys.UploadsRoot)
		require.Len(t, uploadKeys, 1)
		upload, _ := keys.ParseUploadKey(uploadKeys[0])
		assert.False(t, upload.HasPack)
		for _, root := range []string{keys.PacksRoot, keys.LFSRoot} {
			assert.Empty(t, c.listKeys(root))
		}
		c.runSweeps(maintenance.DefaultGrace)
		assertOnlyLogsRemain(c)
	})
}

func TestNameThatIsDeletedTwiceIsCollectedAfterEachRetention(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(_ *testing.T, c *cluster) {
		deleteRepository(c, project)
		c.Push(project, "main", noCommit, maintenancetest.NewCommit("reused name"))
		c.runSweeps(24 * time.Hour)
		deleteRepository(c, project)
		c.runSweeps(maintenance.DefaultRetention + 3*time.Hour)
		assertOnlyLogsRemain(c)
	})
}

func TestPinOfCrashedForkIsReleasedAfterFencingTheHolder(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		create := c.StartFork(project, fork)
		c.runSweeps(30 * time.Minute)
		assert.Len(t, c.Sync(project).Pins, 1)
		c.runSweeps(4 * time.Hour)
		assert.Empty(t, c.Sync(project).Pins)
		c.assertSettled(project)

		result, err := c.Open(fork).Log.Submit(t.Context(), create, nil)
		require.NoError(t, err)
		assert.Equal(t, repostate.Revalidate, result.Verdict.Code)
	})
}

func TestForkIsCreatedWhileItsPinIsChecked(t *testing.T) {
	var create repostate.Operation
	interleaving{
		prepare:   func(c *cluster) { create = c.StartFork(project, fork) },
		runPaused: newCollector(purgePolicy),
		runMeanwhile: func(c *cluster) {
			_, err := c.Open(fork).Log.Submit(c.t.Context(), create, nil)
			require.NoError(c.t, err)
		},
		check: func(t *testing.T, c *cluster) {
			purgeProject(c)
			c.requireIntact(fork)
			assert.Equal(t, c.Sync(fork).Exists(), len(c.Sync(project).Pins) == 1)
		},
	}.runAtEveryPause(t)
}

func TestCollectionOfTemplateDoesNotReadOldForks(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		for index := range 10 {
			c.Fork(project, reponame.Name(fmt.Sprint("agents/fork-", index)))
		}
		c.runSweeps(4 * time.Hour)
		c.Push(project, "topic", noCommit, topicCommit)
		for _, request := range c.runSweeps(4 * time.Hour).Recorder.GetStats().Requests {
			assert.NotContains(t, request.Key, "agents/")
		}
	})
}

func TestPurgeAfterRenameToOriginalNameRemovesPacks(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		discardTopic(c)
		renameRepository(c, project, fork)
		renameRepository(c, fork, project)
		c.RequireCollect(project, purgePolicy)
		assert.False(t, c.HasObject(project, topicCommit.BlobID))
		c.assertSettled(project)
	})
}
