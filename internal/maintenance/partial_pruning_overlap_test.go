package maintenance_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/replay"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/compaction"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestOnlyOneSweepPrunesABusyRepository(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		preparePartialPruning(c)
		var searchCount atomic.Int64
		observer := maintenance.Observer{OnProgress: func(_ reponame.Name, message string) {
			searchCount.Add(int64(strings.Count(message, "for unreachable objects")))
		}}
		var sweeps sync.WaitGroup
		for range 4 {
			sweeper := newBacklogMaintainer(t, c.startInstance())
			sweeps.Go(func() {
				_, err := sweeper.Collect(t.Context(), project, defaultPolicy, observer)
				assert.NoError(t, err)
			})
		}
		sweeps.Wait()

		assert.EqualValues(t, 1, searchCount.Load())
		assert.False(t, c.HasObject(project, topicCommit.BlobID))
	})
}

func TestRetireReadsTheReplacementOfADeletedReferrer(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		preparePartialPruning(c)
		pruner := c.startInstance()
		beforeCondemn := pruner.PauseBefore(func(request objstore.Request) bool { return strings.HasPrefix(request.Key, keys.PurgesRoot) })
		running := startTask(t, func(ctx context.Context) {
			assert.NoError(t, pruneLikeSweep(ctx, pruner, project, backlogSegmentLimit))
		})
		<-beforeCondemn.Reached
		referrer := c.Push(project, "revived", noCommit, secondCommit).Pack
		beforeRead := pruner.PauseBefore(func(request objstore.Request) bool { return strings.Contains(request.Key, string(keys.ReferenceList)) })
		beforeCondemn.Resume()
		<-beforeRead.Reached
		pushBranches(c, 3)
		time.Sleep(idlePeriod)
		c.compactBacklog(project)
		require.False(t, job.AreLive([]*repostate.Pack{referrer}, c.Sync(project).Packs))
		require.NoError(t, c.store.Delete(t.Context(), referrer.Key))

		beforeRead.Resume()
		<-running.done

		assert.False(t, c.Sync(project).HasCondemnedPacks())
		c.requireIntact(project)
	})
}

// mergeAndDeleteRecentPacks replaces the recent packs, and deletes them at once.
func mergeAndDeleteRecentPacks(c *cluster) {
	pushBranches(c, 3)
	time.Sleep(idlePeriod)
	c.compactBacklog(project)
	c.RequireCollect(project, maintenance.Policy{Retention: 100 * maintenance.DefaultRetention, Exhaustive: true})
}

func TestPartialPruningIsSafeAtEveryPause(t *testing.T) {
	t.Parallel()
	// A push on topicCommit is rejected once that is gone.
	tryPush := func(c *cluster, commit maintenancetest.Commit) bool {
		result, err := c.TryPush(c.t.Context(), project, "revived", noCommit, commit)
		return err == nil && result.Verdict.IsAccepted()
	}
	for name, change := range map[string]struct {
		run     func(c *cluster)
		crashes bool
		// isComplete means that topicCommit must be gone.
		isComplete bool
	}{
		"crash":           {run: func(c *cluster) { c.prunePartially(project) }, crashes: true, isComplete: true},
		"another pruning": {run: func(c *cluster) { c.prunePartially(project) }, isComplete: true},
		"purge":           {run: func(c *cluster) { assert.Empty(c.t, c.purge(project)) }, isComplete: true},
		"fork":            {run: func(c *cluster) { c.forkRepository(project, fork) }, isComplete: true},
		"restored ref":    {run: func(c *cluster) { tryPush(c, maintenancetest.Commit{ID: topicCommit.ID}) }},
		"restored and deleted ref": {run: func(c *cluster) {
			if tryPush(c, maintenancetest.Commit{ID: topicCommit.ID}) {
				c.Push(project, "revived", topicCommit, noCommit)
			}
		}},
		"child commit and crash": {run: func(c *cluster) { tryPush(c, secondCommit); c.prunePartially(project) }, crashes: true},
		"child commit and merge": {run: func(c *cluster) { tryPush(c, secondCommit); mergeAndDeleteRecentPacks(c) }},
		"unreachable referrer": {run: func(c *cluster) {
			if c.HasObject(project, topicCommit.BlobID) {
				pushUnreachableTree(c, "late-tree", topicCommit.BlobID)
			}
		}},
		"deletion and restore": {run: func(c *cluster) { deleteRepository(c, project); restoreRepository(c, project) }},
	} {
		steps := interleaving{
			prepare: preparePartialPruning,
			runPaused: func(ctx context.Context, c *cluster, paused *maintenancetest.Instance) {
				if err := pruneLikeSweep(ctx, paused, project, backlogSegmentLimit); ctx.Err() == nil {
					assert.NoError(c.t, err)
				}
			},
			runMeanwhile: change.run,
			crashes:      change.crashes,
			check: func(t *testing.T, c *cluster) {
				c.requireIntact(project)
				if c.Sync(fork).Exists() {
					c.RequireCollect(project, zeroGrace)
					c.requireIntact(fork)
				}
				assert.False(t, change.isComplete && c.HasObject(project, topicCommit.BlobID))
				assert.False(t, change.isComplete && c.Sync(project).HasCondemnedPacks())
				wasRevived := c.hasOperation(func(operation *repostate.Operation) bool {
					return operation.Push != nil && operation.Push.Updates[0].Name == "refs/heads/revived"
				})
				assert.True(t, !wasRevived || c.HasObject(project, topicCommit.BlobID))
			},
		}
		if replay.HasRandomScheduler { // The race detector makes each run ten times slower, so each change gets one pause.
			t.Run(name, func(t *testing.T) {
				runOnCluster(t, func(t *testing.T, c *cluster) { steps.runOnce(t, c, 2*len(name)) })
			})
		} else {
			t.Run(name, steps.runAtEveryPause)
		}
	}
}

// hasOperation reports whether the log of project has accepted an operation that matches.
func (c *cluster) hasOperation(matches func(*repostate.Operation) bool) bool {
	for record, err := range c.Open(project).Log.History.ReadRecords(c.t.Context(), 1, c.Sync(project).Slot) {
		require.NoError(c.t, err)
		if slices.ContainsFunc(record.Decisions, func(decision repostate.Decision) bool {
			return decision.Verdict.IsAccepted() && matches(decision.Operation)
		}) {
			return true
		}
	}
	return false
}

func TestPartialPruningCopiesOrReleasesTheAttachmentsOfItsInputs(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		old := c.PushAttachments(project, "old")
		for index := 1; index < len(old); index++ {
			c.Push(project, fmt.Sprint("old-", index), old[index], noCommit)
		}
		oldKeys := c.ListAttachmentKeys(project)
		time.Sleep(pruningDelay + maintenance.DefaultRetention)
		pushRecentBranches(c, project, "recent")

		c.prunePartially(project)
		require.Positive(t, c.Sync(project).Spared.PlannedSlot)
		c.RequireCollect(project, maintenance.Policy{Retention: 100 * maintenance.DefaultRetention, Grace: time.Nanosecond})

		assert.NotContains(t, c.listKeys(keys.UploadsRoot), oldKeys[0])
		assert.True(t, c.HasObject(project, old[0].BlobID))
		assert.False(t, c.HasObject(project, old[1].BlobID))
		c.requireIntact(project)
	})
}

func TestRegroupingWaitsForTheClaimOfAnotherPruning(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushVersions(c, []maintenancetest.Commit{baseCommit}, 5)
		time.Sleep(2 * maintenance.DefaultGrace)
		for index := range 3 {
			period := time.Now().Add(time.Duration(index) * compaction.TakeoverPeriod).Truncate(compaction.TakeoverPeriod)
			require.NoError(t, c.store.Create(t.Context(), keys.GetDerivedKey(project, keys.RepackClaim, fmt.Sprintf("%x-pruning", period.Unix())), nil))
		}
		for _, isClaimed := range []bool{true, false} {
			_, err := newSmallMaintainer(t, c.Instance).Collect(t.Context(), project, defaultPolicy, maintenance.Observer{})

			require.NoError(t, err)
			assert.Equal(t, !isClaimed, slices.ContainsFunc(c.Sync(project).Packs, odb.IsBlobSegment))
			time.Sleep(2 * maintenance.DefaultGrace)
		}
	})
}
