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

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	objectsPerCommit = 3
	// With backlogSegmentLimit objects per segment, no pack merge takes a push, and five pushes form a backlog.
	backlogSegmentLimit = 4 * objectsPerCommit
	// idlePeriod ends the time in which a repository counts as busy.
	idlePeriod = 3 * time.Minute
)

func newBacklogMaintainer(t *testing.T, instance *maintenancetest.Instance) *maintenance.Maintainer {
	maintainer := maintenance.New(maintenance.Options{
		Store: instance.Recorder, OpenRepository: instance.Open, ThreadCount: 1,
		MemoryLimit: buildqueue.GetMemoryLimit(backlogSegmentLimit),
	})
	t.Cleanup(maintainer.Close)
	return maintainer
}

// compactBacklog promotes the default branch of name, and also repacks its backlog unless it is busy.
func (c *cluster) compactBacklog(name reponame.Name) {
	require.NoError(c.t, newBacklogMaintainer(c.t, c.Instance).Compact(c.t.Context(), name))
}

func runPausedCompaction(ctx context.Context, c *cluster, paused *maintenancetest.Instance) {
	if err := newBacklogMaintainer(c.t, paused).Compact(ctx, project); ctx.Err() == nil {
		assert.NoError(c.t, err)
	}
}

// pushBacklog leaves topicCommit, which the default branch has adopted from a branch, and three other branches.
func pushBacklog(c *cluster) {
	c.Push(project, "topic", noCommit, topicCommit)
	pushBranches(c, 3)
	c.Push(project, "main", baseCommit, maintenancetest.Commit{ID: topicCommit.ID})
	c.Push(project, "topic", topicCommit, noCommit)
}

// pushPromotedBacklog leaves a backlog whose first group has only promoted objects and one branch.
func pushPromotedBacklog(c *cluster) {
	pushBacklog(c)
	c.compactBacklog(project)
	time.Sleep(idlePeriod)
}

// pushLinearHistory leaves commitCount commits on the default branch, one in each pack, and returns the last.
func pushLinearHistory(c *cluster, commitCount int) maintenancetest.Commit {
	head := baseCommit
	for index := 1; index < commitCount; index++ {
		commit := maintenancetest.NewCommit(fmt.Sprint("version ", index), head)
		c.Push(project, "main", head, commit)
		head = commit
	}
	return head
}

func rewindDefaultBranch(c *cluster) {
	c.Push(project, "main", topicCommit, maintenancetest.Commit{ID: baseCommit.ID})
}

func listPromotedSegments(state *repostate.State) []*repostate.Pack {
	segments, _ := job.SplitPacks(state.Packs, func(pack *repostate.Pack) bool { return pack.IsPromoted })
	return segments
}

// requireHistoryInSegments walks the promoted commit of name without its unoptimized packs, and returns the number of objects.
func (c *cluster) requireHistoryInSegments(name reponame.Name) int {
	c.t.Helper()
	view := *c.Sync(name)
	if view.GetPromotedCommit().IsZero() {
		return 0
	}
	view.Packs, _ = job.SplitPacks(view.Packs, func(pack *repostate.Pack) bool { return odb.IsOptimized(pack) || view.IsInherited(pack) })
	history := reach.NewSet(c.Open(name).OpenObjects(&view))
	require.NoError(c.t, history.AddHistory(c.t.Context(), []object.ID{view.GetPromotedCommit()}))
	return history.Len()
}

// assertNoDuplicates requires that every live object is reachable.
func (c *cluster) assertNoDuplicates(name reponame.Name) {
	c.t.Helper()
	assert.Equal(c.t, maintenancetest.RequireIntact(c.t, c.store, name).ReachableObjectCount, job.SumObjectCounts(c.Sync(name).Packs))
}

func TestPromotionCopiesOnlyWhatTheDefaultBranchHasGained(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushBacklog(c)
		c.compactBacklog(project)
		assert.Equal(t, 2*objectsPerCommit, c.requireHistoryInSegments(project))

		c.Push(project, "main", topicCommit, secondCommit)
		c.compactBacklog(project)
		slot := c.Sync(project).Slot
		c.compactBacklog(project)

		state := c.Sync(project)
		assert.Equal(t, 3*objectsPerCommit, c.requireHistoryInSegments(project))
		assert.Equal(t, 3*objectsPerCommit, job.SumObjectCounts(listPromotedSegments(state)))
		assert.Equal(t, slot+1, state.Slot, "only the merge of the two segments follows")
		assert.Len(t, listPromotedSegments(state), 1)
		c.requireIntact(project)
	})
}

func TestPromotionAboveOneSegmentResumesAfterEveryStep(t *testing.T) {
	const commitCount = 10
	interleaving{
		prepare:      func(c *cluster) { pushLinearHistory(c, commitCount) },
		runPaused:    runPausedCompaction,
		crashes:      true,
		runMeanwhile: func(c *cluster) { time.Sleep(time.Second); c.compactBacklog(project); c.compactBacklog(project) },
		check: func(t *testing.T, c *cluster) {
			assert.Equal(t, commitCount*objectsPerCommit, c.requireHistoryInSegments(project))
			assert.Equal(t, commitCount*objectsPerCommit, job.SumObjectCounts(listPromotedSegments(c.Sync(project))))
		},
	}.runAtEveryPause(t)
}

func TestPromotionInAForkCopiesNothingFromItsSource(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushBacklog(c)
		c.forkRepository(project, fork)
		c.Push(fork, "main", topicCommit, secondCommit)
		for index := range 4 {
			c.Push(fork, fmt.Sprint("own-", index), noCommit, maintenancetest.NewCommit(fmt.Sprint("own-", index), baseCommit))
		}
		c.compactBacklog(fork)
		assert.Equal(t, objectsPerCommit, job.SumObjectCounts(listPromotedSegments(c.Sync(fork))))
		assert.Equal(t, 3*objectsPerCommit, c.requireHistoryInSegments(fork))
	})
}

// concurrentChange is what happens to a repository with a backlog while one of its jobs is paused.
type concurrentChange struct {
	run func(c *cluster)
	// remainingNames must have topicCommit afterwards. Without one, no pack may hold it.
	remainingNames []reponame.Name
}

var concurrentChanges = map[string]concurrentChange{
	"the same job": {func(c *cluster) { c.compactBacklog(project) }, []reponame.Name{project}},
	"settling":     {func(c *cluster) { c.RequireCollect(project, zeroGrace) }, []reponame.Name{project}},
	"pruning": {func(c *cluster) {
		c.Push(project, "branch-0", maintenancetest.NewCommit("branch-0", baseCommit), noCommit)
		purgeProject(c)
	}, []reponame.Name{project}},
	"purge": {run: func(c *cluster) { rewindDefaultBranch(c); assert.Empty(c.t, c.purge(project)) }},
	"another default branch and purge": {run: func(c *cluster) {
		c.Submit(project, repostate.Operation{Configure: &repostate.Configure{Head: "refs/heads/branch-0"}})
		c.Push(project, "main", topicCommit, noCommit)
		assert.Empty(c.t, c.purge(project))
	}},
	"deletion and purge": {run: func(c *cluster) {
		deleteRepository(c, project)
		assert.Empty(c.t, c.purge(project))
		c.Push(project, "main", noCommit, baseCommit)
	}},
	"deletion and restore": {func(c *cluster) { deleteRepository(c, project); restoreRepository(c, project) }, []reponame.Name{project}},
	"fork":                 {func(c *cluster) { c.forkRepository(project, fork) }, []reponame.Name{project, fork}},
	"rename":               {func(c *cluster) { renameRepository(c, project, renamed) }, []reponame.Name{renamed}},
	"rename and back": {func(c *cluster) {
		renameRepository(c, project, renamed)
		renameRepository(c, renamed, project)
	}, []reponame.Name{project}},
}

func (change concurrentChange) checkOutcome(t *testing.T, c *cluster) {
	if len(change.remainingNames) == 0 {
		assert.False(t, c.HasObject(project, topicCommit.BlobID))
		assert.Empty(t, c.listPacksWithSecret())
	}
	c.requireHistoryInSegments(project)
	c.RequireCollect(project, maintenance.Policy{Retention: maintenance.DefaultRetention})
	for _, name := range change.remainingNames {
		assert.True(t, c.HasObject(name, topicCommit.BlobID))
		c.requireIntact(name)
	}
}

func TestPromotionPausedAtEveryStep(t *testing.T) {
	t.Parallel()
	for name, change := range concurrentChanges {
		t.Run(name, interleaving{prepare: pushBacklog, runPaused: runPausedCompaction, runMeanwhile: change.run, check: change.checkOutcome}.runAtEveryPause)
	}
}

func TestRepackOfPromotedObjectsPausedAtEveryStep(t *testing.T) {
	t.Parallel()
	for name, change := range concurrentChanges {
		t.Run(name, interleaving{prepare: pushPromotedBacklog, runPaused: runPausedCompaction, runMeanwhile: change.run, check: change.checkOutcome}.runAtEveryPause)
	}
}

// The promotion starts before the rewind, and may end between any two steps of the purge.
func TestPurgePausedAcrossAnEarlierPromotion(t *testing.T) {
	type promoter struct {
		pause   *maintenancetest.Pause
		running task
	}
	var current promoter
	interleaving{
		prepare: func(c *cluster) {
			pushBacklog(c)
			instance := c.startInstance()
			current.pause = instance.PauseBefore(isUpload)
			current.running = startTask(c.t, func(ctx context.Context) { runPausedCompaction(ctx, c, instance) })
			<-current.pause.Reached
			rewindDefaultBranch(c)
		},
		runPaused:    newCollector(purgePolicy),
		runMeanwhile: func(*cluster) { current.pause.Resume(); <-current.running.done },
		check: func(t *testing.T, c *cluster) {
			assert.False(t, c.HasObject(project, topicCommit.BlobID))
			checkPurgeSettles(t, c)
		},
	}.runAtEveryPause(t)
}

// The promoted segment has baseCommit and the unreachable topicCommit. The plan of the pruning relies on a later copy
// of baseCommit, which the repack of the backlog omits in favor of that segment.
func TestPruningPausedAcrossARepackThatOmitsPromotedObjects(t *testing.T) {
	interleaving{
		prepare: func(c *cluster) {
			pushBacklog(c)
			c.compactBacklog(project)
			rewindDefaultBranch(c)
			c.Push(project, "copy", noCommit, maintenancetest.Commit{ID: baseCommit.ID, Pack: concatenatePacks(baseCommit.Pack, maintenancetest.NewCommit("branch-0", baseCommit).Pack)})
			time.Sleep(idlePeriod)
		},
		runPaused: func(ctx context.Context, c *cluster, paused *maintenancetest.Instance) {
			_, err := newBacklogMaintainer(c.t, paused).Collect(ctx, project, purgePolicy, maintenance.Observer{})
			assert.NoError(c.t, err)
		},
		runMeanwhile: func(c *cluster) { c.compactBacklog(project) },
		check: func(t *testing.T, c *cluster) {
			assert.False(t, c.HasObject(project, topicCommit.BlobID))
			checkPurgeSettles(t, c)
		},
	}.runAtEveryPause(t)
}

func TestSettlingStoresEachPromotedObjectOnce(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushPromotedBacklog(c)
		_, err := newBacklogMaintainer(t, c.Instance).Collect(t.Context(), project, zeroGrace, maintenance.Observer{})
		require.NoError(t, err)
		c.assertNoDuplicates(project)
		assert.Zero(t, odb.SumUnoptimizedSizes(c.Sync(project)))
	})
}

func TestRepackOfOnlyPromotedObjectsStoresNoPack(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "main", baseCommit, topicCommit)
		c.Push(project, "main", topicCommit, secondCommit)
		pushBranches(c, 2)
		c.compactBacklog(project)
		time.Sleep(idlePeriod)
		packKeys := c.listKeys(keys.PacksRoot)

		c.compactBacklog(project)

		assert.Equal(t, packKeys, c.listKeys(keys.PacksRoot))
		c.assertNoDuplicates(project)
	})
}

func TestRepackKeepsTheObjectsOfAnUnreadablePromotedSegment(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(c *cluster, key string){
		"lost":    func(c *cluster, key string) { require.NoError(c.t, c.store.Delete(c.t.Context(), key)) },
		"damaged": func(c *cluster, key string) { c.corruptPack(key, 20) },
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				pushPromotedBacklog(c)
				damage(c, listPromotedSegments(c.Sync(project))[0].Key) // The instance still has it in its cache.

				c.compactBacklog(project)

				assert.True(t, slices.ContainsFunc(c.Sync(project).Packs, func(pack *repostate.Pack) bool { return odb.IsOptimized(pack) && !pack.IsPromoted }))
				c.startInstance().RequireCollect(project, purgePolicy)
				c.requireIntact(project)
			})
		})
	}
}

// The first group needs only the segment's copy of first, and the damage is in that of second, which a later pack also has.
func TestRepackKeepsTheObjectsOfAPromotedSegmentThatIsDamagedElsewhere(t *testing.T) {
	t.Parallel()
	first := newLargeCommit(200<<10, baseCommit)
	second := newLargeCommit(201<<10, first)
	for _, quarter := range []int{1, 3} {
		runOnCluster(t, func(_ *testing.T, c *cluster) {
			c.Push(project, "main", baseCommit, first)
			pushBranches(c, 4)
			c.Push(project, "main", first, second)
			c.compactBacklog(project)
			time.Sleep(idlePeriod)
			segment := listPromotedSegments(c.Sync(project))[0]
			c.corruptPack(segment.Key, int(segment.Size)*quarter/4)

			c.compactBacklog(project)

			c.startInstance().RequireCollect(project, purgePolicy)
			c.requireIntact(project)
		})
	}
}

// delaySegmentWrites stands for the computation of a repack, which virtual time omits.
func delaySegmentWrites(store objstore.Store, getDelay func(size int64) time.Duration) objstore.Store {
	return objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.PacksRoot) && !ctxtime.Sleep(ctx, getDelay(request.Size)) {
			return objstore.Response{}, ctx.Err()
		}
		return send(ctx)
	})
}

func observeLastSlot(c *cluster, maintainer *maintenance.Maintainer) {
	maintainer.ObserveWonSlot(project, c.Sync(project))
}

func startSweep(_ *cluster, maintainer *maintenance.Maintainer) {
	maintainer.StartGoroutine(func(ctx context.Context) { _ = maintainer.Sweep(ctx, defaultPolicy, 24*time.Hour) }) // The test ends first.
}

// The whole backlog is on the default branch, so a promotion beside a repack would store the same objects.
func TestPromotionsAndRepacksOfABacklogStoreNoObjectTwice(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		idleTime  time.Duration
		startWork func(*cluster, *maintenance.Maintainer)
	}{
		"the load ends during a promotion": {0, observeLastSlot},
		"sweeps after a restart":           {2 * maintenance.DefaultGrace, startSweep},
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				pushLinearHistory(c, 40)
				store := delaySegmentWrites(c.store, func(int64) time.Duration { return 30 * time.Second })
				time.Sleep(test.idleTime)
				for range 4 {
					test.startWork(c, newBacklogMaintainer(t, maintenancetest.StartInstance(t, store)))
					time.Sleep(2 * time.Second)
				}
				time.Sleep(time.Hour)

				_, err := newBacklogMaintainer(t, c.Instance).Collect(t.Context(), project, zeroGrace, maintenance.Observer{})

				require.NoError(t, err)
				c.assertNoDuplicates(project)
			})
		})
	}
}

func TestInstancesShareABacklogAndTakeOverAfterACrash(t *testing.T) {
	t.Parallel()
	const groupCount, instanceCount, repackDuration = 24, 8, 2 * time.Minute
	for name, startWork := range map[string]func(*cluster, *maintenance.Maintainer){
		"instances that wrote slots": observeLastSlot,
		"sweeps after a restart":     startSweep,
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				pushBranches(c, 3*groupCount-1)
				var maintainers []*maintenance.Maintainer
				store := delaySegmentWrites(c.store, func(int64) time.Duration { return repackDuration })
				time.Sleep(2 * maintenance.DefaultGrace)
				for index := range instanceCount {
					maintainers = append(maintainers, newBacklogMaintainer(t, maintenancetest.StartInstance(t, store)))
					startWork(c, maintainers[index])
					time.Sleep(2 * time.Second)
				}
				time.Sleep(repackDuration / 2)
				assert.Positive(t, maintainers[1].GetStats().UnoptimizedBytes)
				maintainers[1].Close()

				time.Sleep(4 * repackDuration) // One instance would need 24 of those.

				_, remaining := job.SplitPacks(c.Sync(project).Packs, odb.IsOptimized)
				assert.LessOrEqual(t, len(remaining), 3, "more than one group remains")
				for _, maintainer := range maintainers {
					assert.Zero(t, maintainer.GetStats().SupersededMergeCount+maintainer.GetStats().FailureCount)
				}
				c.assertNoDuplicates(project)
			})
		})
	}
}

// pushLargeCommit pushes a branch whose pack has too many objects for a filter in the log, like a merged pack.
func pushLargeCommit(c *cluster, branch string, parent maintenancetest.Commit) maintenancetest.Commit {
	files := map[string]string{}
	for index := range 300 {
		files[fmt.Sprint("file-", index)] = fmt.Sprint(branch, " ", index)
	}
	commit := maintenancetest.NewCommitWithFiles(files, parent)
	c.Push(project, branch, noCommit, commit)
	return commit
}

func TestReadsOfAPromotionDoNotGrowWithTheBacklog(t *testing.T) {
	t.Parallel()
	countPackReads := func(backlogPackCount int) (readCount int) {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			compact := func(instance *maintenancetest.Instance) {
				maintainer := maintenance.New(maintenance.Options{Store: instance.Recorder, OpenRepository: instance.Open, MemoryLimit: buildqueue.GetMemoryLimit(1000)})
				defer maintainer.Close()
				require.NoError(t, maintainer.Compact(t.Context(), project))
			}
			for index := range backlogPackCount {
				pushLargeCommit(c, fmt.Sprint("old-", index), baseCommit)
			}
			compact(c.Instance)
			compact(c.Instance)
			merged := pushLargeCommit(c, "merged", baseCommit)
			c.Push(project, "main", baseCommit, maintenancetest.Commit{ID: merged.ID})
			cold := c.startInstance()
			compact(cold)
			require.Equal(t, merged.ID, c.Sync(project).GetPromotedCommit())
			readCount = countRequestsWithPrefix(cold, objstore.KindGet, keys.UploadsRoot) + countRequestsWithPrefix(cold, objstore.KindGet, keys.PacksRoot)
		})
		return readCount
	}
	assert.Equal(t, countPackReads(20), countPackReads(200))
}

func TestPromotionFindsABranchBeforeTheNewestPacks(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		pushBranches(c, 40)
		c.compactBacklog(project)
		c.Push(project, "main", baseCommit, secondCommit)
		c.compactBacklog(project)
		assert.Equal(t, 3*objectsPerCommit, c.requireHistoryInSegments(project))
	})
}
