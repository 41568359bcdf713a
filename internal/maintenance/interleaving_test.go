package maintenance_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func purgeProject(c *cluster) { c.RequireCollect(project, purgePolicy) }

// checkPurgeSettles checks that nothing is damaged, and that nothing is left that collection cannot find.
func checkPurgeSettles(_ *testing.T, c *cluster) {
	c.requireIntact(project)
	purgeProject(c)
	c.assertSettled(project)
}

func newCollector(policy maintenance.Policy) func(context.Context, *cluster, *maintenancetest.Instance) {
	return func(ctx context.Context, c *cluster, paused *maintenancetest.Instance) {
		if _, err := paused.TryCollect(ctx, project, policy); ctx.Err() == nil {
			assert.NoError(c.t, err)
		}
	}
}

// discardTopic leaves topicCommit unreachable, in one pack with the reachable baseCommit.
func discardTopic(c *cluster) {
	c.Push(project, "topic", noCommit, topicCommit)
	c.RequireCollect(project, zeroGrace)
	c.Push(project, "topic", topicCommit, noCommit)
}

func pushBranches(c *cluster, count int) {
	for index := range count {
		branch := fmt.Sprint("branch-", index)
		c.Push(project, branch, noCommit, maintenancetest.NewCommit(branch, baseCommit))
	}
}

func TestPausedPushSucceedsWithZeroGrace(t *testing.T) {
	interleaving{
		runPaused: func(ctx context.Context, c *cluster, paused *maintenancetest.Instance) {
			result, err := paused.TryPush(ctx, project, "topic", noCommit, topicCommit)
			assert.NoError(c.t, err)
			assert.Equal(c.t, repostate.Verdict{}, result.Verdict)
		},
		runMeanwhile: purgeProject,
		check: func(t *testing.T, c *cluster) {
			checkPurgeSettles(t, c)
			assert.True(t, c.HasObject(project, topicCommit.BlobID))
		},
	}.runAtEveryPause(t)
}

func TestCollectorPausedWhileSameContentIsPushedAgain(t *testing.T) {
	interleaving{
		prepare:      func(c *cluster) { crashPush(c, topicCommit) },
		runPaused:    newCollector(purgePolicy),
		runMeanwhile: func(c *cluster) { c.Push(project, "again", noCommit, topicCommit) },
		check: func(t *testing.T, c *cluster) {
			checkPurgeSettles(t, c)
			assert.True(t, c.HasObject(project, topicCommit.BlobID))
		},
	}.runAtEveryPause(t)
}

func TestUploadIsCommittedWhileCollectorIsPaused(t *testing.T) {
	var push *stoppedPush
	interleaving{
		prepare:   func(c *cluster) { push = stopPushAfterUpload(c, topicCommit) },
		runPaused: newCollector(purgePolicy),
		runMeanwhile: func(c *cluster) {
			push.pause.Resume()
			<-push.done
			assert.NotNil(c.t, push.result.Pack)
		},
		check: checkPurgeSettles,
	}.runAtEveryPause(t)
}

// Compaction is deterministic, so only the base in the key tells the two outputs apart.
func TestCollectorPausedWhileSameContentIsCompactedAgain(t *testing.T) {
	interleaving{
		prepare: func(c *cluster) {
			crashed := c.startInstance()
			pause := crashed.PauseBefore(isUpload)
			running := startTask(c.t, func(ctx context.Context) { newCollector(zeroGrace)(ctx, c, crashed) })
			<-pause.Reached
			running.cancel()
			<-running.done
			time.Sleep(2 * maintenance.DefaultGrace)
			c.Submit(project, repostate.Operation{Configure: &repostate.Configure{}})
		},
		runPaused:    newCollector(defaultPolicy),
		runMeanwhile: purgeProject,
		check:        checkPurgeSettles,
	}.runAtEveryPause(t)
}

func isUpload(request objstore.Request) bool {
	return request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.UploadsRoot)
}

// The merge holds an unreachable commit but not its parent, which the Retire removes.
func TestMergeOfCondemnedPackIsSuperseded(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		parent := newLargeCommit(150<<10, baseCommit)
		child := maintenancetest.NewCommit("child", parent)
		c.Push(project, "topic", noCommit, parent)
		c.Push(project, "topic", parent, child)
		c.Push(project, "topic", child, noCommit)
		pushBranches(c, 6)

		compactor, pruner, uploadCount := c.startInstance(), c.startInstance(), 0
		beforeReplace := compactor.PauseBefore(isUpload)
		compaction := startTask(t, func(ctx context.Context) { assert.NoError(t, compactor.Compact(ctx, project)) })
		<-beforeReplace.Reached
		beforeRetire := pruner.PauseBefore(func(request objstore.Request) bool {
			if isUpload(request) {
				uploadCount++
			}
			return uploadCount == 2
		})
		pruning := startTask(t, func(ctx context.Context) { newCollector(purgePolicy)(ctx, c, pruner) })
		<-beforeRetire.Reached
		beforeReplace.Resume()
		<-compaction.done
		beforeRetire.Resume()
		<-pruning.done
		assert.EqualValues(t, 1, compactor.GetStats().SupersededMergeCount)
		checkPurgeSettles(t, c)
	})
}

func TestSweepsFindOutputOfCrashedCommand(t *testing.T) {
	interleaving{
		prepare:      func(c *cluster) { discardTopic(c); c.RequireCollect(project, zeroGrace) },
		runPaused:    newCollector(maintenance.Policy{Grace: maintenance.DefaultGrace, Exhaustive: true}),
		crashes:      true,
		runMeanwhile: func(c *cluster) { c.runSweeps(6 * time.Hour) },
		check: func(t *testing.T, c *cluster) {
			c.requireIntact(project)
			assert.Len(t, c.listKeys(keys.PacksRoot), 1)
		},
	}.runAtEveryPause(t)
}

func TestTwoCollectors(t *testing.T) {
	interleaving{
		prepare:      func(c *cluster) { discardTopic(c); pushBranches(c, 2) },
		runPaused:    newCollector(purgePolicy),
		runMeanwhile: purgeProject,
		check: func(t *testing.T, c *cluster) {
			assert.False(t, c.HasObject(project, topicCommit.BlobID))
			checkPurgeSettles(t, c)
		},
	}.runAtEveryPause(t)
}

func TestTwoCompactorsAndCollector(t *testing.T) {
	interleaving{
		prepare: func(c *cluster) { pushBranches(c, 8) },
		runPaused: func(ctx context.Context, c *cluster, paused *maintenancetest.Instance) {
			assert.NoError(c.t, paused.Compact(ctx, project))
		},
		runMeanwhile: func(c *cluster) {
			require.NoError(c.t, c.Compact(c.t.Context(), project))
			c.RequireCollect(project, zeroGrace)
		},
		check: checkPurgeSettles,
	}.runAtEveryPause(t)
}

func TestCompactionDuringPruning(t *testing.T) {
	interleaving{
		prepare: func(c *cluster) {
			c.Push(project, "topic", noCommit, topicCommit)
			c.Push(project, "topic", topicCommit, noCommit)
			pushBranches(c, 6)
		},
		runPaused:    newCollector(purgePolicy),
		runMeanwhile: func(c *cluster) { require.NoError(c.t, c.Compact(c.t.Context(), project)) },
		check: func(t *testing.T, c *cluster) {
			assert.False(t, c.HasObject(project, topicCommit.BlobID))
			checkPurgeSettles(t, c)
		},
	}.runAtEveryPause(t)
}

// pushesOnTopic build on topicCommit without sending it.
var pushesOnTopic = map[string]maintenancetest.Commit{"with a pack": secondCommit, "without a pack": {ID: topicCommit.ID}}

// pushOnTopic requires the push to be rejected cleanly, or else to be complete.
func pushOnTopic(ctx context.Context, c *cluster, pusher *maintenancetest.Instance, commit maintenancetest.Commit) {
	result, err := pusher.TryPush(ctx, project, "revived", noCommit, commit)
	assert.NoError(c.t, err)
	state, err := pusher.Open(project).Log.ReadState(ctx, repolog.Fresh)
	assert.NoError(c.t, err)
	_, exists := state.MustViewRefs().Get("refs/heads/revived")
	assert.Equal(c.t, result.Verdict.IsAccepted(), exists)
}

func TestPausedPushOnBranchThatIsPruned(t *testing.T) {
	t.Parallel()
	for name, commit := range pushesOnTopic {
		t.Run(name, interleaving{
			prepare: func(c *cluster) { c.Push(project, "topic", noCommit, topicCommit) },
			runPaused: func(ctx context.Context, c *cluster, paused *maintenancetest.Instance) {
				pushOnTopic(ctx, c, paused, commit)
			},
			runMeanwhile: func(c *cluster) {
				c.Push(project, "topic", topicCommit, noCommit)
				purgeProject(c)
			},
			check: checkPurgeSettles,
		}.runAtEveryPause)
	}
}

func TestPushOnDeletedBranchDuringPruning(t *testing.T) {
	t.Parallel()
	for name, commit := range pushesOnTopic {
		t.Run(name, interleaving{
			prepare:      discardTopic,
			runPaused:    newCollector(purgePolicy),
			runMeanwhile: func(c *cluster) { pushOnTopic(c.t.Context(), c, c.Instance, commit) },
			check:        checkPurgeSettles,
		}.runAtEveryPause)
	}
}

// No ref reaches secondCommit, but later pushes may rely on its pack's closure.
func TestPruningRescuesParentsOfUnreachableLivePacks(t *testing.T) {
	interleaving{
		prepare:   discardTopic,
		runPaused: newCollector(purgePolicy),
		runMeanwhile: func(c *cluster) {
			if result, _ := c.TryPush(c.t.Context(), project, "revived", noCommit, secondCommit); result.Verdict.IsAccepted() {
				c.Push(project, "revived", secondCommit, noCommit)
			}
		},
		check: checkPurgeSettles,
	}.runAtEveryPause(t)
}

func TestSweepsFinishTheWorkOfCrashedCollector(t *testing.T) {
	interleaving{
		prepare: func(c *cluster) {
			discardTopic(c)
			c.RequireCollect(project, zeroGrace)
			time.Sleep(2 * maintenance.DefaultRetention)
		},
		runPaused:    newCollector(defaultPolicy),
		crashes:      true,
		runMeanwhile: func(c *cluster) { c.runSweeps(6 * time.Hour) },
		check: func(t *testing.T, c *cluster) {
			assert.False(t, c.HasObject(project, topicCommit.BlobID))
			c.assertSettled(project)
		},
	}.runAtEveryPause(t)
}

func TestSweepsPruneTheObjectsOfCrashedPurge(t *testing.T) {
	interleaving{
		prepare:      discardTopic,
		runPaused:    newCollector(purgePolicy),
		crashes:      true,
		runMeanwhile: func(*cluster) {},
		check: func(t *testing.T, c *cluster) {
			c.runSweeps(3 * time.Hour)
			time.Sleep(2 * maintenance.DefaultRetention)
			c.runSweeps(time.Hour)
			assert.False(t, c.HasObject(project, topicCommit.BlobID))
		},
	}.runAtEveryPause(t)
}

func TestCloneWhosePacksAreDeleted(t *testing.T) {
	interleaving{
		prepare: func(c *cluster) { pushBranches(c, 3) },
		runPaused: func(ctx context.Context, c *cluster, paused *maintenancetest.Instance) {
			objectCount, err := countClonedObjects(ctx, paused)
			assert.NoError(c.t, err)
			assert.Equal(c.t, 12, objectCount)
		},
		runMeanwhile: purgeProject,
		check:        checkPurgeSettles,
	}.runAtEveryPause(t)
}

func countClonedObjects(ctx context.Context, server *maintenancetest.Instance) (int, error) {
	state, err := server.Open(project).Log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return 0, err
	}
	var tips []object.ID
	for ref := range state.MustViewRefs().All() {
		tips = append(tips, ref.ID)
	}
	var plan *packgen.Plan
	objects := server.Open(project).OpenObjects(state)
	err = objects.Retry(ctx, func() (err error) {
		set := reach.NewSet(objects)
		if err = set.AddHistory(ctx, tips); err == nil {
			plan, err = packgen.PlanPack(ctx, set, packgen.Options{})
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	var response bytes.Buffer
	if err := plan.Write(ctx, &response); err != nil {
		return 0, err
	}
	indexed, err := pack.Index(ctx, &response, pack.IndexOptions{})
	if err != nil {
		return 0, err
	}
	return len(indexed.Entries), indexed.Spool.Close()
}
