package maintenance_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb"
)

func TestSweepsOptimizePackThatExceedsTheSpool(t *testing.T) {
	runOnCluster(t, func(t *testing.T, c *cluster) {
		content := make([]byte, 1<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		c.Push(project, "main", baseCommit, maintenancetest.NewCommit(string(content), baseCommit))
		budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{admission.Disk: {Capacity: 1 << 20}}})
		maintainer := maintenance.New(maintenance.Options{Store: c.Recorder, OpenRepository: c.Open, Budget: budget})
		defer maintainer.Close()

		for range 3 {
			time.Sleep(2 * maintenance.DefaultGrace)
			require.NoError(t, maintainer.Sweep(t.Context(), defaultPolicy, time.Minute))
		}

		for _, pack := range c.Sync(project).Packs {
			assert.True(t, odb.IsSegment(pack))
		}
		c.assertSettled(project)
	})
}

func TestSplitResumesAfterEveryStep(t *testing.T) {
	const commitCount, objectsPerCommit = 8, 3
	var tip maintenancetest.Commit
	history := []maintenancetest.Commit{baseCommit}
	for index := range commitCount - 1 {
		tip = maintenancetest.NewCommit(fmt.Sprint("version ", index), history[index])
		history = append(history, tip)
	}
	optimize := func(ctx context.Context, c *cluster, instance *maintenancetest.Instance) error {
		return newSmallMaintainer(c.t, instance).Optimize(ctx, project, maintenance.Observer{})
	}
	for _, crashes := range []bool{false, true} {
		t.Run(fmt.Sprint("crashes=", crashes), interleaving{
			prepare: func(c *cluster) {
				for index, commit := range history[1:] {
					c.Push(project, "main", history[index], commit)
				}
				require.NoError(c.t, c.Compact(c.t.Context(), project))
				require.Len(c.t, c.Sync(project).Packs, 1)
			},
			runPaused: func(ctx context.Context, c *cluster, paused *maintenancetest.Instance) { _ = optimize(ctx, c, paused) },
			crashes:   crashes,
			runMeanwhile: func(c *cluster) {
				c.Push(project, "main", tip, maintenancetest.NewCommit("next", tip))
				require.NoError(c.t, optimize(c.t.Context(), c, c.startInstance()))
			},
			check: func(t *testing.T, c *cluster) {
				storedCount := 0
				for _, pack := range c.Sync(project).Packs {
					assert.True(t, odb.IsSegment(pack))
					assert.LessOrEqual(t, int(pack.ObjectCount), 7)
					storedCount += int(pack.ObjectCount)
				}
				assert.Equal(t, (commitCount+1)*objectsPerCommit, storedCount)
				assert.Equal(t, storedCount, maintenancetest.RequireIntact(t, c.store, project).ReachableObjectCount)
			},
		}.runAtEveryPause)
	}
}
