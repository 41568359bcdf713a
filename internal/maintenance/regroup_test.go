package maintenance_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// pushVersions adds commits that each append a line to a file of 8 KiB that does not compress.
func pushVersions(c *cluster, history []maintenancetest.Commit, count int) []maintenancetest.Commit {
	content := make([]byte, versionSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for range count {
		parent := history[len(history)-1]
		history = append(history, maintenancetest.NewCommit(string(content)+strings.Repeat("line\n", len(history)), parent))
		c.Push(project, "main", parent, history[len(history)-1])
	}
	return history
}

const versionSize = 8 << 10

func optimizeInSmallSegments(ctx context.Context, c *cluster, instance *maintenancetest.Instance) error {
	return newSmallMaintainer(c.t, instance).Optimize(ctx, project, maintenance.Observer{})
}

// assertRegrouped requires one copy of each object, and at most wholeCount whole versions.
func assertRegrouped(c *cluster, commitCount, wholeCount int) {
	packs := c.Sync(project).Packs
	assert.Equal(c.t, 3*commitCount, job.SumObjectCounts(packs))
	assert.Equal(c.t, 3*commitCount, maintenancetest.RequireIntact(c.t, c.store, project).ReachableObjectCount)
	for _, pack := range packs {
		wholeCount -= int(pack.Size / versionSize)
	}
	assert.GreaterOrEqual(c.t, wholeCount, 0)
}

func TestRegroupingResumesAfterEveryStep(t *testing.T) {
	t.Parallel()
	for _, crashes := range []bool{false, true} {
		var history []maintenancetest.Commit
		t.Run(fmt.Sprint("crashes=", crashes), interleaving{
			prepare: func(c *cluster) { history = pushVersions(c, []maintenancetest.Commit{baseCommit}, 5) },
			runPaused: func(ctx context.Context, c *cluster, paused *maintenancetest.Instance) {
				_ = optimizeInSmallSegments(ctx, c, paused)
			},
			crashes: crashes,
			runMeanwhile: func(c *cluster) {
				c.Push(project, "topic", noCommit, maintenancetest.NewCommit("topic", history[1]))
				require.NoError(c.t, optimizeInSmallSegments(c.t.Context(), c, c.startInstance()))
			},
			check: func(_ *testing.T, c *cluster) { assertRegrouped(c, len(history)+1, 2) },
		}.runAtEveryPause)
	}
}

func TestPurgeDuringARegroupingLeavesNoCopy(t *testing.T) {
	var history []maintenancetest.Commit
	interleaving{
		prepare: func(c *cluster) { history = pushVersions(c, []maintenancetest.Commit{baseCommit}, 4) },
		runPaused: func(ctx context.Context, c *cluster, paused *maintenancetest.Instance) {
			_ = optimizeInSmallSegments(ctx, c, paused)
		},
		runMeanwhile: func(c *cluster) {
			c.Push(project, "main", history[4], history[2])
			require.Empty(c.t, c.purge(project))
		},
		check: func(t *testing.T, c *cluster) {
			assert.False(t, c.HasObject(project, history[3].BlobID))
			c.requireIntact(project)
		},
	}.runAtEveryPause(t)
}

func TestLaterRegroupingReplacesTheBlobSegments(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		history := pushVersions(c, []maintenancetest.Commit{baseCommit}, 5)
		require.NoError(t, optimizeInSmallSegments(t.Context(), c, c.Instance))
		first, _ := job.SplitPacks(c.Sync(project).Packs, odb.IsBlobSegment)
		history = pushVersions(c, history, 8)
		require.NoError(t, optimizeInSmallSegments(t.Context(), c, c.Instance))
		assertRegrouped(c, len(history), 4)
		assert.False(t, job.AreLive(first, c.Sync(project).Packs))

		second, _ := job.SplitPacks(c.Sync(project).Packs, odb.IsBlobSegment)
		c.Push(project, "main", history[13], history[12])
		_, err := newSmallMaintainer(t, c.Instance).Purge(t.Context(), project, nil, maintenance.Observer{})
		require.NoError(t, err)
		assert.False(t, c.HasObject(project, history[13].BlobID))
		assert.True(t, job.AreLive(second, c.Sync(project).Packs), "the purge of a recent commit must rewrite no blob segment")
	})
}

func TestRegroupingKeepsTheBlobsOfALostBlobSegment(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushVersions(c, []maintenancetest.Commit{baseCommit}, 5)
		loseBlobSegments := func(reponame.Name, string) {
			lost, _ := job.SplitPacks(c.Sync(project).Packs, odb.IsBlobSegment)
			assert.NoError(t, c.store.Delete(t.Context(), job.ListKeys(lost)...))
		}
		_ = newSmallMaintainer(t, c.Instance).Optimize(t.Context(), project, maintenance.Observer{OnProgress: loseBlobSegments})
		require.True(t, slices.ContainsFunc(c.Sync(project).Packs, odb.IsBlobSegment))

		require.Empty(t, c.purge(project))
		c.requireIntact(project)
	})
}

func TestRegroupingEndsAfterAnotherSupersedesItsLastMerge(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		history := pushVersions(c, []maintenancetest.Commit{baseCommit}, 9)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		wasSuperseded := false
		supersedeMerge := func(_ reponame.Name, message string) {
			if strings.HasPrefix(message, "grouping") {
				c.Push(project, "topic", noCommit, topicCommit)
			} else if !wasSuperseded && strings.HasPrefix(message, "merging") && slices.ContainsFunc(c.Sync(project).Packs, odb.IsBlobSegment) {
				wasSuperseded = true
				pushVersions(c, history, 8)
				assert.NoError(t, optimizeInSmallSegments(t.Context(), c, c.startInstance()))
			}
		}

		require.NoError(t, newSmallMaintainer(t, c.startInstance()).Optimize(ctx, project, maintenance.Observer{OnProgress: supersedeMerge}))

		assert.True(t, wasSuperseded)
		c.requireIntact(project)
	})
}
