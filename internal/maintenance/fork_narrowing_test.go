package maintenance_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// shortRetention prunes what is older than a minute, without a grace period. It is no purge.
var shortRetention = maintenance.Policy{Exhaustive: true, Retention: time.Minute}

// runOnForkingCluster is runOnCluster with the instance of maintenancetest.StartForkingInstance.
func runOnForkingCluster(t *testing.T, test func(*testing.T, *cluster)) {
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Instance = maintenancetest.StartForkingInstance(t, c.store)
		test(t, c)
	})
}

// pushAgentBranches pushes branchCount branches on baseCommit, and returns their commits.
func pushAgentBranches(c *cluster, branchCount int) (commits []maintenancetest.Commit) {
	for index := range branchCount {
		commits = append(commits, maintenancetest.NewCommit(newRandomContent(index, 16<<10), baseCommit))
		c.Push(project, fmt.Sprint("agent-", index), noCommit, commits[index])
	}
	return commits
}

func deleteAgentBranches(c *cluster, commits []maintenancetest.Commit) {
	for index, commit := range commits {
		c.Push(project, fmt.Sprint("agent-", index), commit, noCommit)
	}
}

func forkRefs(c *cluster, source, target reponame.Name, patterns ...string) {
	_, err := c.Node.Admin.ForkWithOptions(c.t.Context(), "tester", source, target, repoadmin.ForkOptions{RefPatterns: patterns})
	require.NoError(c.t, err)
}

func TestSweepsReleaseTheAgentsPacksOfAForkOfTheDefaultBranch(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.RequireCollect(project, zeroGrace)
		segmentKey, commits := c.Sync(project).Packs[0].Key, pushAgentBranches(c, 70)
		forkRefs(c, project, fork, "main")
		deleteAgentBranches(c, commits)
		c.runSweeps(maintenance.DefaultRetention*5/4 + 24*time.Hour)

		assert.Empty(t, c.listKeys(keys.UploadsRoot))
		assert.Empty(t, c.listKeys(keys.DueRoot))
		assert.Equal(t, map[string]bool{segmentKey: true}, repostate.NewKeySet(c.Sync(fork).Packs), "the fork copies nothing")
		assert.False(t, c.HasObject(fork, commits[0].ID))
		deleteRepository(c, project)
		c.RequireCollect(project, purgePolicy)
		assert.Equal(t, []string{segmentKey}, c.listKeys(keys.PacksRoot))
		c.requireIntact(fork)
	})
}

func TestForkKeepsWhatItsRemainingInheritedPacksReferTo(t *testing.T) {
	t.Parallel()
	runOnForkingCluster(t, func(t *testing.T, c *cluster) {
		commits := pushAgentBranches(c, 20)
		// One pack has the default branch, and an unreachable commit whose parent is in an agent's pack.
		landed, followUp := maintenancetest.NewCommit("landed", baseCommit), maintenancetest.NewCommit("follow-up", commits[0])
		c.Push(project, "main", baseCommit, landed)
		c.Push(project, "agent-0", commits[0], followUp)
		c.mergeLivePacks(c.Instance, 2, repack.Detachment{})
		forkRefs(c, project, fork, "main")
		time.Sleep(time.Hour)
		c.RequireCollect(fork, shortRetention)

		assert.False(t, c.HasObject(fork, commits[1].ID))
		c.Push(fork, "revived", noCommit, maintenancetest.Commit{ID: followUp.ID})
		deleteRepository(c, project)
		c.RequireCollect(project, purgePolicy)
		c.requireIntact(fork)
	})
}

func TestForkDoesNotCopyMuchToDropInheritedPacks(t *testing.T) {
	t.Parallel()
	runOnForkingCluster(t, func(t *testing.T, c *cluster) {
		commits := pushAgentBranches(c, 8)
		c.mergeLivePacks(c.Instance, len(commits), repack.Detachment{})
		forkRefs(c, project, fork, "main", "agent-0")
		time.Sleep(time.Hour)
		c.RequireCollect(fork, shortRetention)
		assert.True(t, c.HasObject(fork, commits[1].ID))
		assert.Len(t, c.Sync(fork).Packs, 2)
		assert.Empty(t, c.Sync(project).Pins[0].KeptPacks)
	})
}

func TestNarrowedPinKeepsThePacksOfAForkOfItsHolder(t *testing.T) {
	t.Parallel()
	const secondFork reponame.Name = "third/fork"
	runOnForkingCluster(t, func(t *testing.T, c *cluster) {
		commits := pushAgentBranches(c, 4)
		forkRefs(c, project, fork, "main", "agent-0")
		time.Sleep(time.Hour)
		c.RequireCollect(fork, shortRetention)
		forkRefs(c, fork, secondFork, "*")
		c.Push(fork, "agent-0", commits[0], noCommit)
		time.Sleep(time.Hour)
		c.RequireCollect(fork, shortRetention)
		deleteRepository(c, project)
		assert.Equal(t, 2, c.RequireCollect(project, purgePolicy).Pinned.KeyCount)
		c.requireIntact(secondFork)

		deleteRepository(c, secondFork)
		c.RequireCollect(secondFork, purgePolicy)
		assert.Equal(t, 1, c.RequireCollect(project, purgePolicy).Pinned.KeyCount)
		c.requireIntact(fork)
	})
}

// The fork revives an agent's commit, and everything is collected, at each request of the collection that drops that commit.
func TestPausedNarrowingLosesNoPack(t *testing.T) {
	t.Parallel()
	for requestCount, wasPaused := 0, true; wasPaused && !t.Failed(); requestCount++ {
		runOnForkingCluster(t, func(t *testing.T, c *cluster) {
			commits := pushAgentBranches(c, 3)
			forkRefs(c, project, fork, "main")
			deleteRepository(c, project)
			time.Sleep(time.Hour)
			paused := maintenancetest.StartForkingInstance(t, c.store)
			pause := paused.PauseAfterRequests(requestCount)
			collection := startTask(t, func(ctx context.Context) {
				_, err := paused.TryCollect(ctx, fork, shortRetention)
				assert.NoError(t, err)
			})
			select {
			case <-pause.Reached:
				_, err := c.TryPush(t.Context(), fork, "revived", noCommit, maintenancetest.Commit{ID: commits[0].ID})
				require.NoError(t, err)
				c.RequireCollect(fork, shortRetention)
				c.RequireCollect(project, purgePolicy)
			case <-collection.done:
				wasPaused = false
			}
			pause.Resume()
			<-collection.done
			c.RequireCollect(project, purgePolicy)
			c.requireIntact(fork)
			assert.NotEmpty(t, c.Sync(project).Pins[0].KeptPacks)
		})
	}
}

// copyParentOfInheritedCommit makes a pruning copy the parent of followUp into a pack of the fork.
// followUp is unreachable, and stays in an inherited pack with landed, the tip of the default branch.
func copyParentOfInheritedCommit(c *cluster) (landed, followUp maintenancetest.Commit) {
	commits := pushAgentBranches(c, 20)
	c.mergeLivePacks(c.Instance, len(commits), repack.Detachment{})
	landed, followUp = maintenancetest.NewCommit("landed", baseCommit), maintenancetest.NewCommit("follow-up", commits[0])
	c.Push(project, "main", baseCommit, landed)
	c.Push(project, "agent-0", commits[0], followUp)
	c.mergeLivePacks(c.Instance, 2, repack.Detachment{})
	forkRefs(c, project, fork, "main")
	time.Sleep(time.Hour)
	c.RequireCollect(fork, shortRetention)
	require.False(c.t, c.HasObject(fork, commits[1].ID))
	return landed, followUp
}

func TestLaterPruningsKeepWhatRemainingInheritedPacksReferTo(t *testing.T) {
	t.Parallel()
	for name, prune := range map[string]func(*cluster){
		"whole": func(c *cluster) { c.RequireCollect(fork, shortRetention) },
		"partial": func(c *cluster) {
			pushRecentBranches(c, fork, "recent")
			c.prunePartially(fork)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnForkingCluster(t, func(t *testing.T, c *cluster) {
				landed, followUp := copyParentOfInheritedCommit(c)
				discarded := maintenancetest.NewCommit("discarded", landed)
				c.Push(fork, "work", noCommit, discarded)
				c.Push(fork, "work", discarded, noCommit)
				time.Sleep(pruningDelay + maintenance.DefaultRetention)
				prune(c)
				require.False(t, c.HasObject(fork, discarded.ID))
				c.Push(fork, "revived", noCommit, maintenancetest.Commit{ID: followUp.ID})
				c.requireIntact(fork)
			})
		})
	}
}

// No ref needs the lost pack, so a pruning drops it, and must drop the inherited objects that refer to it too.
func TestPruningOfALostPackOfCopiesLeavesNoInheritedCommitWithoutItsParent(t *testing.T) {
	t.Parallel()
	for _, hasOwnGarbage := range []bool{false, true} {
		t.Run(fmt.Sprint("own garbage ", hasOwnGarbage), func(t *testing.T) {
			runOnForkingCluster(t, func(t *testing.T, c *cluster) {
				landed, followUp := copyParentOfInheritedCommit(c)
				copies := job.ListMergeablePacks(c.Sync(fork))
				require.Len(t, copies, 1)
				if discarded := maintenancetest.NewCommit("discarded", landed); hasOwnGarbage {
					c.Push(fork, "work", noCommit, discarded)
					c.Push(fork, "work", discarded, noCommit)
				}
				c.Stop()
				require.NoError(t, c.store.Delete(t.Context(), copies[0].Key))
				c.Instance = maintenancetest.StartForkingInstance(t, c.store)
				time.Sleep(time.Hour)

				c.RequireCollect(fork, shortRetention)

				c.requireIntact(fork)
				assert.False(t, c.HasObject(fork, followUp.ID))
			})
		})
	}
}

// The members of a cohort lose their pins together, so the source must dissolve it.
func TestNarrowedPinKeepsNoOtherMemberOfACohortOfADeletedSource(t *testing.T) {
	t.Parallel()
	runOnForkingCluster(t, func(t *testing.T, c *cluster) {
		pushSealedBranches(c)
		forkRefs(c, project, fork, "main")
		time.Sleep(time.Hour)
		c.RequireCollect(fork, shortRetention)
		require.Len(t, c.Sync(fork).Packs, 1)
		deleteRepository(c, project)
		request := purge.Request{ObjectIDs: []object.ID{newCoveredCommit(1).BlobID}, KeepsOtherObjects: true, DeletionSlots: []uint64{c.Sync(project).DeletedSlot}}

		result := c.requirePurge(project, request)

		assert.Empty(t, result.Holders)
		assert.Equal(t, 1, c.RequireCollect(project, purgePolicy).Pinned.KeyCount)
		c.requireIntact(project)
		c.requireIntact(fork)
	})
}
