package maintenance_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

var shortGrace = maintenance.Policy{Grace: time.Second, Retention: time.Hour}

// endShortGrace lets shortGrace expire for every upload. A new slot then keeps a collection from repacking.
func (c *cluster) endShortGrace() {
	time.Sleep(2 * shortGrace.Grace)
	c.Submit(project, repostate.Operation{Fence: &repostate.Fence{}})
}

func TestAttachmentsSurviveConcurrentChangesOfTheirOwner(t *testing.T) {
	t.Parallel()
	var commits []maintenancetest.Commit
	pushAttachments := func(c *cluster) {
		commits = c.PushAttachments(project, "topic")
		c.endShortGrace()
	}
	collect := func(ctx context.Context, c *cluster, paused *maintenancetest.Instance) {
		_, err := paused.TryCollect(ctx, project, shortGrace)
		assert.NoError(c.t, err)
	}
	merge := func(ctx context.Context, c *cluster, paused *maintenancetest.Instance) {
		assert.NoError(c.t, paused.TryMergeWithAttachments(ctx, project))
	}
	replaceAndDeleteOwner := func(c *cluster) {
		c.mergeLivePacks(c.Instance, len(c.Sync(project).Packs), maintenancetest.AttachEveryBlob.Detachment)
		c.endShortGrace()
		c.startInstance().RequireCollect(project, shortGrace)
	}
	for description, scenario := range map[string]interleaving{
		"collection beside the deletion of a replaced owner": {prepare: pushAttachments, runPaused: collect, runMeanwhile: replaceAndDeleteOwner},
		"merge beside another merge of the same uploads": {
			prepare: func(c *cluster) { commits = c.PushMergeGroup(project, "topic") }, runPaused: merge, runMeanwhile: replaceAndDeleteOwner,
		},
		"collection beside a fork and a repack": {prepare: pushAttachments, runPaused: collect, runMeanwhile: func(c *cluster) {
			c.forkRepository(project, fork)
			c.startInstance().RequireCollect(project, zeroGrace)
		}},
	} {
		t.Run(description, func(t *testing.T) { // The scenarios share commits, so they do not run in parallel.
			scenario.check = func(t *testing.T, c *cluster) {
				requireServed(t, c.startInstance(), project, commits...)
				c.requireIntact(project)
				if c.Sync(fork).Exists() {
					c.requireIntact(fork)
				}
			}
			for requestCount, isReached := 0, true; isReached; requestCount++ {
				runOnCluster(t, func(t *testing.T, c *cluster) { isReached = scenario.runOnce(t, c, requestCount) })
			}
		})
	}
}
