package maintenance_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repack"
)

func TestPruningEndsWhenARestoredBranchExceedsASegment(t *testing.T) {
	const segmentObjectCount = 12
	var tip maintenancetest.Commit
	collect := func(ctx context.Context, instance *maintenancetest.Instance) error {
		maintainer := maintenance.New(maintenance.Options{
			Store: instance.Recorder, OpenRepository: instance.Open, MemoryLimit: segmentObjectCount * repack.MemoryPerObject / 3 * 8,
		})
		defer maintainer.Close()
		_, err := maintainer.Collect(ctx, project, maintenance.Policy{}, maintenance.Observer{})
		return err
	}
	interleaving{
		prepare: func(c *cluster) {
			tip = topicCommit
			c.Push(project, "topic", noCommit, tip)
			for index := range segmentObjectCount / 3 {
				next := maintenancetest.NewCommit(fmt.Sprint(index), tip)
				c.Push(project, "topic", tip, next)
				tip = next
			}
			c.Push(project, "topic", tip, noCommit)
		},
		runPaused: func(ctx context.Context, c *cluster, paused *maintenancetest.Instance) {
			assert.NoError(c.t, collect(ctx, paused))
		},
		runMeanwhile: func(c *cluster) {
			_, err := c.TryPush(c.t.Context(), project, "topic", noCommit, maintenancetest.Commit{ID: tip.ID})
			assert.NoError(c.t, err) // After the pruning, the verdict is a rejection.
		},
		check: func(t *testing.T, c *cluster) {
			assert.NoError(t, collect(t.Context(), c.Instance))
			assert.False(t, c.Sync(project).HasCondemnedPacks())
			c.runSweeps(3 * time.Hour)
			c.assertSettled(project)
		},
	}.runAtEveryPause(t)
}
