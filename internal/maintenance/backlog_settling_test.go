package maintenance_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/odb"
)

// pushBranchesWithOneTree leaves a backlog whose groups of 9 objects shrink to 5, less than half a segment.
func pushBranchesWithOneTree(c *cluster, count int) {
	for index, parent := 0, baseCommit; index < count; index++ {
		parent = maintenancetest.NewCommit("same content", parent)
		c.Push(project, fmt.Sprint("branch-", index), noCommit, parent)
	}
}

func TestOneSettlementEndsABacklogWhoseGroupsShrink(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushBranchesWithOneTree(c, 48)
		time.Sleep(2 * maintenance.DefaultGrace)
		maintainer := newBacklogMaintainer(t, c.Instance)

		_, err := maintainer.Collect(t.Context(), project, defaultPolicy, maintenance.Observer{})

		require.NoError(t, err)
		assert.True(t, maintainer.IsSettled(c.Sync(project)))
		c.requireIntact(project)
	})
}

func TestInstancesMergeTheSmallOutputsOfABacklog(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushBranchesWithOneTree(c, 48)
		time.Sleep(idlePeriod)

		observeLastSlot(c, newBacklogMaintainer(t, c.Instance))
		time.Sleep(time.Minute)

		segments, _ := job.SplitPacks(c.Sync(project).Packs, odb.IsOptimized)
		assert.Greater(t, job.SumObjectCounts(segments), len(segments)*backlogSegmentLimit/2)
		c.requireIntact(project)
	})
}

// Each step of a regrouping raises the validation floor, and takes less time here than a promotion.
func TestRegroupingYieldsToThePromotionsOfANewBacklog(t *testing.T) {
	t.Parallel()
	const groupCount, stepDuration = 40, 10 * time.Second
	runOnCluster(t, func(t *testing.T, c *cluster) {
		history := pushVersions(c, []maintenancetest.Commit{baseCommit}, 3*groupCount-1)
		head := history[len(history)-1]
		time.Sleep(idlePeriod)
		c.compactBacklog(project)
		startMaintainer := func(duration time.Duration) *maintenance.Maintainer {
			return newBacklogMaintainer(t, maintenancetest.StartInstance(t, delaySegmentWrites(c.store, func(int64) time.Duration { return duration })))
		}
		regrouper := startMaintainer(stepDuration)
		regrouping := startTask(t, func(ctx context.Context) {
			_, err := regrouper.Collect(ctx, project, defaultPolicy, maintenance.Observer{})
			assert.NoError(t, err)
		})
		for stepCount := 0; c.Sync(project).ValidationFloor == 0; stepCount++ { // It first writes the blob segments.
			require.Less(t, stepCount, groupCount, "the regrouping has not started")
			time.Sleep(stepDuration)
		}

		newHead := maintenancetest.NewCommit("new head", head)
		c.Push(project, "main", head, newHead)
		for index := range 4 {
			c.Push(project, fmt.Sprint("later-", index), noCommit, maintenancetest.NewCommit(fmt.Sprint("later-", index), baseCommit))
		}
		observeLastSlot(c, startMaintainer(2*stepDuration))
		time.Sleep(100 * time.Second)

		assert.Equal(t, newHead.ID, c.Sync(project).GetPromotedCommit())
		<-regrouping.done
	})
}

// No blob can move, because each branch has one commit.
func TestRegroupingSkipsTheSegmentsOfShortBranches(t *testing.T) {
	t.Parallel()
	const groupCount = 8
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushBranches(c, 3*groupCount-1)
		time.Sleep(idlePeriod)
		c.compactBacklog(project)
		segments, maintainer := c.Sync(project).Packs, newBacklogMaintainer(t, c.Instance)
		require.Len(t, segments, groupCount)

		_, err := maintainer.Collect(t.Context(), project, defaultPolicy, maintenance.Observer{})

		require.NoError(t, err)
		_, rewritten := job.SplitPacks(segments, job.NewPackMatcher(c.Sync(project).Packs))
		assert.LessOrEqual(t, len(rewritten), 1)
		assert.True(t, maintainer.IsSettled(c.Sync(project)))
		c.requireIntact(project)
	})
}
