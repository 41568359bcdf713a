package maintenance_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// shortLogLength exceeds the slots of the smallest discard list.
const shortLogLength = 260

// retainedCommit is in an old pack, and only one slot in the middle of a long log retains it.
var retainedCommit = maintenancetest.NewCommit("retained", baseCommit)

// prepareLongLog leaves a due pruning of topicCommit, and slotCount slots within the retention period.
func prepareLongLog(c *cluster, slotCount int, retained maintenancetest.Commit) {
	c.Push(project, "retained", noCommit, retained)
	pushAndDeleteBranch(c, topicCommit)
	time.Sleep(pruningDelay)
	pushRecentBranches(c, project, "recent")
	for index := range slotCount / 2 {
		if index == slotCount/4 {
			c.Push(project, "retained", retained, noCommit)
		}
		branch := fmt.Sprint("refs/heads/agent-", index)
		c.Submit(project, repostate.Operation{Push: &repostate.Push{Updates: []repostate.RefUpdate{{Name: branch, New: baseCommit.ID}}}})
		c.Submit(project, repostate.Operation{Push: &repostate.Push{Updates: []repostate.RefUpdate{{Name: branch, Old: baseCommit.ID}}}})
	}
}

func (c *cluster) listDiscardLists() []string {
	return c.listKeys(keys.GetDerivedKey(project, keys.DiscardList, ""))
}

func (c *cluster) requirePrunedLongLog() {
	c.t.Helper()
	assert.False(c.t, c.HasObject(project, topicCommit.BlobID))
	assert.True(c.t, c.HasObject(project, retainedCommit.BlobID))
}

// startBesideForcedPushes returns an instance before each of whose uploads, and reads of discard lists, two forced pushes arrive.
func (c *cluster) startBesideForcedPushes() *maintenancetest.Instance {
	permit, previous := make(chan struct{}, 1), noCommit
	return maintenancetest.StartInstance(c.t, objstore.Intercept(c.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		isUpload := request.Kind == objstore.KindPut && (strings.HasPrefix(request.Key, keys.UploadsRoot) || strings.HasPrefix(request.Key, keys.PurgesRoot))
		if isUpload || strings.HasPrefix(request.Key, keys.GetDerivedKey(project, keys.DiscardList, "")) {
			permit <- struct{}{}
			for range 2 {
				commit := maintenancetest.NewCommit("after "+previous.ID.String(), baseCommit)
				c.Push(project, "snapshot", previous, commit)
				previous = commit
			}
			<-permit
		}
		return send(ctx)
	}))
}

func TestRequestsOfAPruningBesidePushesDoNotGrowWithTheLog(t *testing.T) {
	t.Parallel()
	countRequests := func(slotCount int) (requestCount int) {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			prepareLongLog(c, slotCount, retainedCommit)
			c.crashBeforeCondemn()
			pruner := c.startBesideForcedPushes()
			oldSlotKeys := c.listKeys(keys.GetSlotsPrefix(project))
			pruner.Sync(project)
			pruner.Recorder.Reset()

			err := pruneLikeSweep(t.Context(), pruner, project, backlogSegmentLimit)

			for _, request := range pruner.Recorder.GetStats().Requests {
				// The polls for new slots and uploads, and the copies of the tail, have random delays.
				isPoll := strings.HasPrefix(request.Key, keys.LogRoot) && !slices.Contains(oldSlotKeys, request.Key) ||
					strings.HasPrefix(request.Key, keys.UploadsRoot) && request.Kind == objstore.KindList || request.Key == keys.GetTailKey(project)
				if !isPoll {
					requestCount++
				}
			}
			require.NoError(t, err)
			c.requirePrunedLongLog()
			assert.False(t, c.Sync(project).HasCondemnedPacks())
		})
		return requestCount
	}

	shortCount, longCount := countRequests(shortLogLength), countRequests(10*shortLogLength)

	t.Logf("%d and %d requests", shortCount, longCount)
	assert.InDelta(t, shortCount, longCount, 4, "the pruner may also read the uploads of the pushes that it combines")
	assert.Less(t, longCount, shortLogLength/4)
}

func TestPruningReadsTheSlotsOfAnUnusableDiscardList(t *testing.T) {
	t.Parallel()
	var otherHistory []byte
	runOnCluster(t, func(t *testing.T, c *cluster) {
		prepareLongLog(c, shortLogLength, maintenancetest.NewCommit("another history", baseCommit))
		c.crashBeforeCondemn()
		var err error
		otherHistory, err = c.store.Get(t.Context(), c.listDiscardLists()[0], objstore.Range{})
		require.NoError(t, err)
	})
	for name, data := range map[string][]byte{"of another history": otherHistory, "truncated": otherHistory[:len(otherHistory)/2]} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				prepareLongLog(c, shortLogLength, retainedCommit)
				c.crashBeforeCondemn()
				require.Len(t, c.listDiscardLists(), 1)
				require.NoError(t, c.store.Put(t.Context(), c.listDiscardLists()[0], objstore.NewBody(data)))

				c.prunePartially(project)

				c.requirePrunedLongLog()
			})
		})
	}
}

func TestDiscardListRetainsAValueOnlyForTheRetentionPeriod(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		prepareLongLog(c, shortLogLength, retainedCommit)
		c.prunePartially(project)
		require.Len(t, c.listDiscardLists(), 1)
		for _, isExpired := range []bool{false, true} {
			time.Sleep(maintenance.DefaultRetention * 2 / 3)

			c.RequireCollect(project, namedCollectionPolicy)

			assert.Equal(t, isExpired, !c.HasObject(project, retainedCommit.BlobID))
		}
	})
}

// The hash of the list's last slot is unchanged, although the repair adds a deletion to an earlier slot.
func TestPruningIgnoresADiscardListThatPrecedesARepair(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		deletedCommit, otherStore := maintenancetest.NewCommit("deleted in the replacement", baseCommit), objstore.NewMemory()
		c.Push(project, "replaced", noCommit, deletedCommit)
		pushAndDeleteBranch(c, topicCommit)
		time.Sleep(pruningDelay)
		copyKeys(t, c.store, otherStore, c.listKeys("")...)
		replacement := maintenancetest.StartInstance(t, otherStore).Push(project, "replaced", deletedCommit, noCommit)
		pushRecentBranches(c, project, "recent")
		for index := range shortLogLength / 2 {
			branch := fmt.Sprint("refs/heads/agent-", index)
			c.Submit(project, repostate.Operation{Push: &repostate.Push{Updates: []repostate.RefUpdate{{Name: branch, New: baseCommit.ID}}}})
			c.Submit(project, repostate.Operation{Push: &repostate.Push{Updates: []repostate.RefUpdate{{Name: branch, Old: baseCommit.ID}}}})
		}
		c.crashBeforeCondemn()
		require.Len(t, c.listDiscardLists(), 1)
		copyKeys(t, otherStore, c.store, replacement.UploadKey, keys.GetSlotKey(project, replacement.Slot))
		logs := repolog.NewClient(c.store, repolog.Options{})
		defer logs.Close()
		plan, err := repair.NewPlan(t.Context(), c.store, logs, project, nil)
		require.NoError(t, err)
		require.NoError(t, plan.Execute(t.Context()))
		_, exists := c.startInstance().Sync(project).MustViewRefs().Get("refs/heads/replaced")
		require.False(t, exists)

		c.prunePartially(project)

		assert.False(t, c.startInstance().HasObject(project, topicCommit.BlobID))
		assert.True(t, c.startInstance().HasObject(project, deletedCommit.BlobID))
	})
}

func copyKeys(t *testing.T, source, destination objstore.Store, storeKeys ...string) {
	for _, key := range storeKeys {
		content, err := source.Get(t.Context(), key, objstore.Range{})
		require.NoError(t, err)
		require.NoError(t, destination.Put(t.Context(), key, objstore.NewBody(content)))
	}
}
