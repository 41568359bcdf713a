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
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The paused collection lists a marker and an upload within its grace period.
// The other one deletes that upload, and writes a marker with the same due time.
func TestOverlappingCollectionsKeepTheMarkOfAPendingPruning(t *testing.T) {
	t.Parallel()
	for index, addUpload := range []func(c *cluster){
		func(c *cluster) { c.Submit(project, repostate.Operation{Fence: &repostate.Fence{}}) },
		func(c *cluster) { pushBranches(c, 1) },
	} {
		t.Run(fmt.Sprint("upload ", index), interleaving{
			prepare: func(c *cluster) {
				discardTopic(c)
				c.RequireCollect(project, zeroGrace)
				addUpload(c)
			},
			runPaused: newCollector(defaultPolicy),
			runMeanwhile: func(c *cluster) {
				time.Sleep(maintenance.DefaultGrace)
				c.RequireCollect(project, zeroGrace)
			},
			check: func(t *testing.T, c *cluster) {
				assert.NotEmpty(t, slices.Concat(c.listKeys(keys.DueRoot), c.listKeys(keys.UploadsRoot)))
			},
		}.runAtEveryPause)
	}
}

func TestRequestedRepackDoesNotWaitForTheGracePeriod(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		require.NoError(t, c.RequestFirstRepack(t.Context(), project))
		c.runSweeps(2 * maintenance.DefaultSweepInterval)
		assert.True(t, odb.IsOptimized(c.Sync(project).Packs[0]))
	})
}

func TestSweepsFindOutputThatIsStoredAfterAPurge(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		discardTopic(c)
		c.RequireCollect(project, zeroGrace)
		lateKey := pauseBeforeOutput(c, purgePolicy)
		pushBranches(c, 1)
		assert.Empty(t, c.purge(project))

		c.putEmptyObject(lateKey) // The PUT arrives, and its writer never resumes.
		c.runSweeps(4 * time.Hour)
		c.assertSettled(project)
	})
}

// Its writer stores no marker, because it relies on the uploads that it merges.
func TestSweepsFindMergeOfUploadsThatIsStoredAfterAPurge(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		lateKey := pauseBeforeOutput(c, zeroGrace)
		c.Push(project, "topic", topicCommit, noCommit)
		assert.Empty(t, c.purge(project))

		c.putEmptyObject(lateKey)
		c.runSweeps(4 * time.Hour)
		c.assertSettled(project)
	})
}

// pauseBeforeOutput stops a collection for good before it stores a pack under packs/, and returns the key of that pack.
func pauseBeforeOutput(c *cluster, policy maintenance.Policy) (key string) {
	writer := c.startInstance()
	pause := writer.PauseBefore(func(request objstore.Request) bool {
		key = request.Key
		return request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.PacksRoot)
	})
	startTask(c.t, func(ctx context.Context) { _, _ = writer.TryCollect(ctx, project, policy) })
	<-pause.Reached
	return key
}

func TestRepeatedPurgesLeaveOneMarkerPerMinuteAndRepository(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.forkRepository(project, fork)
		startedAt := time.Now()
		for range 20 {
			assert.Empty(t, c.purge(project))
		}
		minuteCount := int(time.Since(startedAt)/time.Minute) + 2
		assert.LessOrEqual(t, len(c.listKeys(keys.DueRoot)), 2*minuteCount)

		c.runSweeps(3 * time.Hour)
		assert.Empty(t, c.listKeys(keys.DueRoot))
	})
}
