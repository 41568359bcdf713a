package maintenance_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// stoppedPush is a push that has stored its upload and has not committed it.
type stoppedPush struct {
	task
	pusher    *maintenancetest.Instance
	pause     *maintenancetest.Pause
	uploadKey string
	result    repolog.Result
}

func stopPushAfterUpload(c *cluster, commit maintenancetest.Commit) *stoppedPush {
	push := &stoppedPush{pusher: c.startInstance()}
	push.pause = push.pusher.PauseBefore(func(request objstore.Request) bool {
		if request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.UploadsRoot) {
			push.uploadKey = request.Key
		}
		return request.Kind == objstore.KindCreate
	})
	push.task = startTask(c.t, func(ctx context.Context) {
		push.result, _ = push.pusher.TryPush(ctx, project, "stopped", noCommit, commit)
	})
	<-push.pause.Reached
	return push
}

// crashPush leaves an upload that is too old for any combiner, and returns its key.
func crashPush(c *cluster, commit maintenancetest.Commit) string {
	push := stopPushAfterUpload(c, commit)
	push.cancel()
	push.pusher.Stop()
	<-push.done
	time.Sleep(10 * time.Minute)
	return push.uploadKey
}

func TestPurgeRemovesSecretInOneRun(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		discardTopic(c)
		crashPush(c, secondCommit)
		pushBranches(c, 2)
		report := c.RequireCollect(project, purgePolicy)
		assert.Equal(t, 3, report.PrunedObjectCount)
		assert.Equal(t, 1, report.Live.KeyCount)
		assert.False(t, c.HasObject(project, topicCommit.BlobID))
		c.assertSettled(project)
		assert.Len(t, c.listKeys(keys.GetCheckpointsPrefix(project)), 1)

		storeKeys := c.listKeys("")
		c.RequireCollect(project, purgePolicy)
		assert.Equal(t, storeKeys, c.listKeys(""), "a second run has nothing to do")
	})
}

func TestDryRunWritesNothing(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		discardTopic(c)
		crashPush(c, secondCommit)
		pushBranches(c, 2)
		storeKeys := c.listKeys("")
		report := c.RequireCollect(project, maintenance.Policy{Exhaustive: true, DryRun: true})
		assert.Equal(t, storeKeys, c.listKeys(""))
		assert.Equal(t, []int{3, 3, 2}, []int{report.PrunedObjectCount, report.MergedPackCount, report.Deleted.KeyCount})
		assert.Zero(t, c.GetStats().PrunedObjectCount)
	})
}

func TestCollectUnknownRepository(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		time.Sleep(time.Second) // The first push ends with a checkpoint in the background.
		storeKeys := c.listKeys("")
		_, err := c.TryCollect(t.Context(), fork, purgePolicy)
		assert.ErrorIs(t, err, maintenance.ErrNotFound)
		assert.Equal(t, storeKeys, c.listKeys(""))
	})
}

// The orphan has the same base as the young upload, so a fence for one would also stop the other.
func TestPusherPausedForTwoMinutesKeepsItsPack(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		orphanKey := crashPush(c, maintenancetest.NewCommit("orphan", baseCommit))
		time.Sleep(2 * maintenance.DefaultGrace)
		push := stopPushAfterUpload(c, topicCommit)
		time.Sleep(2 * time.Minute)
		c.RequireCollect(project, defaultPolicy)
		push.pause.Resume()
		<-push.done
		require.NotNil(t, push.result.Pack)
		assert.Equal(t, repostate.Verdict{}, push.result.Verdict)
		assert.Equal(t, push.uploadKey, push.result.Pack.Key)

		c.runSweeps(4 * time.Hour)
		assert.NotContains(t, c.listKeys(""), orphanKey)
		c.assertSettled(project)
	})
}

func TestOrphanIsDeletedAfterGrace(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		orphanKey := crashPush(c, topicCommit)
		c.runSweeps(45 * time.Minute)
		assert.Contains(t, c.listKeys(""), orphanKey)
		c.runSweeps(30 * time.Minute)
		assert.NotContains(t, c.listKeys(""), orphanKey)
		assert.False(t, c.HasObject(project, topicCommit.ID))
	})
}

func TestGraceCountsFromRetirement(t *testing.T) {
	t.Parallel()
	for name, retire := range map[string]func(c *cluster){
		"replace": func(*cluster) {},
		"prune":   discardTopic,
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				retire(c)
				oldKey := c.Sync(project).Packs[0].Key
				time.Sleep(2 * maintenance.DefaultRetention)
				c.RequireCollect(project, defaultPolicy)
				require.NotEqual(t, oldKey, c.Sync(project).Packs[0].Key)

				time.Sleep(maintenance.DefaultGrace - time.Minute)
				c.RequireCollect(project, defaultPolicy)
				assert.Contains(t, c.listKeys(""), oldKey)
				time.Sleep(2 * time.Minute)
				c.RequireCollect(project, defaultPolicy)
				c.assertSettled(project)
			})
		})
	}
}

func TestRetentionCountsFromEachDiscard(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	runOnCluster(t, func(t *testing.T, c *cluster) {
		rewritten := maintenancetest.NewCommit("rewritten", baseCommit)
		c.Push(project, "rewritten", noCommit, rewritten)
		discardTopic(c)
		c.runSweeps(10 * day)
		c.Push(project, "rewritten", rewritten, maintenancetest.Commit{ID: baseCommit.ID})
		c.runSweeps(3 * day)
		assert.Zero(t, c.RequireCollect(project, zeroGrace).PrunedObjectCount)
		assert.Empty(t, c.listKeys(keys.UploadsRoot))

		c.runSweeps(5 * day)
		assert.Equal(t, []bool{false, true}, []bool{c.HasObject(project, topicCommit.ID), c.HasObject(project, rewritten.ID)})
		c.runSweeps(10 * day)
		assert.False(t, c.HasObject(project, rewritten.ID))
		c.assertSettled(project)
	})
}

func TestDiscardThatLosesNoObjectRewritesNoPack(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "alias", noCommit, maintenancetest.Commit{ID: baseCommit.ID})
		c.Push(project, "alias", baseCommit, noCommit)
		c.RequireCollect(project, zeroGrace)
		packs := c.Sync(project).Packs
		time.Sleep(2 * maintenance.DefaultRetention)
		c.runSweeps(2 * time.Hour)
		assert.Equal(t, packs, c.Sync(project).Packs)
		c.assertSettled(project)
	})
}

func TestMissingLivePackIsLoudAndKeepsTheOthers(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushBranches(c, 2)
		orphanKey := crashPush(c, topicCommit)
		packs := c.Sync(project).Packs
		require.NoError(t, c.store.Delete(t.Context(), packs[1].Key))
		_, err := c.startInstance().TryCollect(t.Context(), project, purgePolicy)
		assert.ErrorContains(t, err, packs[1].Key)
		assert.Equal(t, packs, c.Sync(project).Packs)
		assert.Subset(t, c.listKeys(""), []string{packs[0].Key, packs[2].Key})
		assert.NotContains(t, c.listKeys(""), orphanKey)
	})
}

func TestForeignKeysAreLeftAlone(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		foreignKeys := []string{"due/notes", "uploads/notes", "uploads/team/project/notes", "packs/team/project/notes"}
		for _, key := range foreignKeys {
			require.NoError(t, c.store.Put(t.Context(), key, objstore.NewBody(nil)))
		}
		_, err := c.CollectActive(t.Context(), maintenance.Policy{}, maintenance.Observer{})
		require.NoError(t, err)
		assert.ElementsMatch(t, foreignKeys[:3], slices.Concat(c.listKeys(keys.DueRoot), c.listKeys(keys.UploadsRoot)))
		assert.Contains(t, c.listKeys(""), foreignKeys[3])
	})
}

// A collector whose clock is behind the store's sees every upload in the future.
func TestZeroGraceIgnoresClockSkew(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		discardTopic(c)
		skewed := objstore.Intercept(c.store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
			response, err := send(ctx)
			for index := range response.Page.Objects {
				response.Page.Objects[index].ModifiedAt = time.Now().Add(5 * time.Hour)
			}
			return response, err
		})
		maintenancetest.StartInstance(t, skewed).RequireCollect(project, purgePolicy)
		c.assertSettled(project)
	})
}
