package maintenance_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// newReplacementPin returns the pin that release 0.3.0 added in place of a lost one.
func newReplacementPin(holder reponame.Name, source repostate.Source) *repostate.AddPin {
	return &repostate.AddPin{Holder: holder, Kind: repostate.ReplacementPin, SourceAddedAt: source.AddedAt}
}

func TestForkWithAReplacementPinReleasesOnlyThatPin(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		for index := range 4 {
			c.Push(project, fmt.Sprint("topic-", index), noCommit, topicCommit)
		}
		c.forkRepository(project, fork)
		lostPinID := c.Sync(fork).Sources[0].PinID
		c.truncateLogs(map[reponame.Name]uint64{project: 1})
		c.Submit(project, repostate.Operation{AddPin: newReplacementPin(fork, c.Sync(fork).Sources[0])})

		var laterFork reponame.Name
		for index := 0; c.Sync(project).Sequence < lostPinID; index++ {
			laterFork = reponame.Name(fmt.Sprint("team/later-", index))
			c.forkRepository(project, laterFork)
		}
		require.Equal(t, lostPinID, c.Sync(laterFork).Sources[0].PinID)
		expectedPin, _ := c.Sync(project).GetPin(lostPinID)
		c.recoverBucket()
		require.Empty(t, c.collectActive())
		deleteRepository(c, fork)
		c.runSweeps(maintenance.DefaultRetention + 24*time.Hour)

		expectedPin.IsLFSOnly = c.Sync(laterFork).Sources[0].IsLFSOnly // Only its holder may have narrowed it.
		assert.Contains(t, c.Sync(project).Pins, expectedPin)
		for _, pin := range c.Sync(project).Pins {
			assert.NotEqual(t, fork, pin.Holder)
		}
		c.requireIntact(laterFork)
	})
}

func TestForkOfARecoveredForkCopiesNothing(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		const earlierFork, laterFork = "team/earlier", "team/later"
		addLFSObject(c, project)
		c.forkRepository(project, fork)
		c.forkRepository(fork, earlierFork)
		c.restoreCopy(map[reponame.Name]uint64{project: 2})
		require.Empty(t, c.collectActive())
		c.runSweeps(8 * time.Hour)
		c.requireIntact(earlierFork)

		c.forkRepository(fork, laterFork)
		expectedKeys := repostate.NewKeySet(c.Sync(laterFork).ListLiveAndPinnedPacks())
		c.runSweeps(8 * time.Hour)
		assert.Equal(t, expectedKeys, repostate.NewKeySet(c.Sync(laterFork).ListLiveAndPinnedPacks()))
		c.requireIntact(laterFork)
	})
}

func TestBackupThatOverlapsTheExpiryOfAForkLeadsASweepToIt(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.forkRepository(project, fork)
		c.Push(fork, "topic", noCommit, topicCommit)
		deleteRepository(c, fork)
		c.runSweeps(maintenance.DefaultRetention - time.Hour)
		time.Sleep(2 * time.Hour)
		copiedSlots := map[reponame.Name]uint64{project: c.Sync(project).Slot, fork: c.Sync(fork).Slot}
		for range 4 {
			require.Empty(t, c.collectActive())
			time.Sleep(10 * time.Minute)
		}
		require.Empty(t, c.Sync(fork).Pins)
		c.restoreCopy(copiedSlots)

		require.Empty(t, c.collectActive())
		assert.Empty(t, c.Sync(fork).Pins)
		c.runSweeps(8 * time.Hour)
		assert.Empty(t, c.Sync(project).Pins)
	})
}

// The source's log lacks the push whose pack its descendants use, and every restored key is past its grace period.
func TestSourceThatIsCollectedFirstKeepsThePacksOfUnpinnedDescendants(t *testing.T) {
	t.Parallel()
	const grandchild = "team/grandchild"
	for name, derive := range map[string]func(*cluster){
		"fork":   func(c *cluster) { c.forkRepository(fork, grandchild) },
		"rename": func(c *cluster) { renameRepository(c, fork, grandchild) },
	} {
		for _, lostLog := range []reponame.Name{project, fork, grandchild} {
			t.Run(fmt.Sprint(name, " without the slots of ", lostLog), func(t *testing.T) {
				runOnCluster(t, func(t *testing.T, c *cluster) {
					c.Push(project, "topic", noCommit, topicCommit)
					c.forkRepository(project, fork)
					derive(c)
					lastSlots := map[reponame.Name]uint64{lostLog: 0}
					lastSlots[project] = 1
					c.restoreCopy(lastSlots)
					time.Sleep(2 * maintenance.DefaultGrace)
					c.RequireCollect(project, defaultPolicy)
					c.Stop()
					c.Instance = c.startInstance()
					require.Empty(t, c.collectActive())
					c.runSweeps(8 * time.Hour)

					descendant := reponame.Name(grandchild)
					if !c.Sync(grandchild).Exists() {
						descendant = fork
					}
					require.True(t, c.Sync(descendant).Exists())
					c.requireIntact(descendant)
				})
			})
		}
	}
}

func TestPinThatIsPlacedAgainWithAnotherIDKeepsThePacksOfItsHolder(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(_ *testing.T, c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		c.forkRepository(project, fork)
		c.truncateLogs(map[reponame.Name]uint64{project: 1})
		c.Submit(project, repostate.Operation{AddPin: &repostate.AddPin{Holder: fork}})
		c.recoverBucket()
		time.Sleep(2 * maintenance.DefaultGrace)
		c.RequireCollect(project, defaultPolicy)
		c.requireIntact(fork)
	})
}

func TestPurgeFindsAForkOfANameThatTheBackupLacks(t *testing.T) {
	t.Parallel()
	for isNameReused, expectedHolders := range map[bool][]string{false: {"team/fork"}, true: nil} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			const lostName = "team/lost"
			c.Push(project, "topic", noCommit, topicCommit)
			renameRepository(c, project, lostName)
			c.forkRepository(lostName, fork)
			c.restoreCopy(map[reponame.Name]uint64{project: 2, lostName: 0})
			require.Empty(t, c.collectActive())
			c.runSweeps(6 * time.Hour)
			if isNameReused {
				deleteRepository(c, fork)
				c.runSweeps(maintenance.DefaultRetention + 24*time.Hour)
				c.Push(fork, "main", noCommit, baseCommit)
				c.Push(fork, "topic", noCommit, topicCommit)
			}
			c.Push(project, "topic", topicCommit, noCommit)
			assert.ElementsMatch(t, expectedHolders, c.purge(project))
		})
	}
}

func TestDeletedForkKeepsAPackThatTheLogOfItsSourceLacks(t *testing.T) {
	t.Parallel()
	for _, isRestored := range []bool{true, false} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			packKey := c.Push(project, "topic", noCommit, topicCommit).Pack.Key
			c.forkRepository(project, fork)
			c.Push(fork, "topic", topicCommit, secondCommit)
			deleteRepository(c, fork)
			c.restoreCopy(map[reponame.Name]uint64{project: 1})
			require.Empty(t, c.collectActive())
			c.runSweeps(8 * time.Hour)
			c.requireIntact(fork)
			if isRestored {
				restoreRepository(c, fork)
				c.runSweeps(3 * maintenance.DefaultRetention)
				c.requireIntact(fork)
				deleteRepository(c, fork)
			}
			c.runSweeps(3 * maintenance.DefaultRetention)
			c.requireIntact(fork)
			assert.NotContains(t, c.listKeys(""), packKey)
		})
	}
}

func TestPinOfARenameOutlivesItsUseByTheGracePeriod(t *testing.T) {
	t.Parallel()
	for _, hasPacks := range []bool{true, false} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			name := project
			if pushBranches(c, 3); !hasPacks {
				name = "team/empty"
				c.Submit(name, repostate.Operation{Create: &repostate.Create{Settings: c.Sync(project).Settings}})
			}
			renameRepository(c, name, fork)
			copiedSlot := c.Sync(name).Slot
			renameRepository(c, fork, name)
			policy := defaultPolicy
			policy.Exhaustive = true
			c.RequireCollect(name, policy)
			c.restoreCopy(map[reponame.Name]uint64{name: copiedSlot})

			require.Empty(t, c.collectActive())
			c.runSweeps(8 * time.Hour)
			assert.True(t, c.Sync(name).Exists(), name)
			c.requireIntact(name)
		})
	}
}

func TestConcurrentRecoveriesOfAForkSucceedAndLeaveNoPin(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		const grandchild = "team/grandchild"
		c.Push(project, "topic", noCommit, topicCommit)
		c.forkRepository(project, fork)
		c.forkRepository(fork, grandchild)
		c.restoreCopy(map[reponame.Name]uint64{project: 1})
		time.Sleep(2 * maintenance.DefaultGrace)
		var collections sync.WaitGroup
		for _, name := range []reponame.Name{project, fork, fork, fork} {
			instance := c.startInstance()
			collections.Go(func() {
				_, err := instance.Collect(t.Context(), name, defaultPolicy, maintenance.Observer{})
				assert.NoError(t, err)
			})
		}
		collections.Wait()
		c.requireIntact(fork)

		c.Submit(project, repostate.Operation{AddPin: newReplacementPin(fork, c.Sync(fork).Sources[0])})
		deleteRepository(c, fork)
		deleteRepository(c, grandchild)
		c.runSweeps(maintenance.DefaultRetention + 24*time.Hour)
		assert.Empty(t, c.Sync(project).Pins)
	})
}
