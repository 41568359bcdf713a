package maintenance_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// truncateLogs leaves the bucket of a backup that copied each of the logs when it ended with the given slot.
func (c *cluster) truncateLogs(lastSlots map[reponame.Name]uint64) {
	time.Sleep(10 * time.Minute) // No instance decides the remaining uploads any more.
	omittedKeys := append(c.listKeys(keys.HintsRoot), c.listKeys(keys.DerivedRoot)...)
	for name, lastSlot := range lastSlots {
		for slot := c.Sync(name).Slot; slot > lastSlot; slot-- {
			omittedKeys = append(omittedKeys, keys.GetSlotKey(name, slot))
		}
	}
	c.Stop()
	for _, key := range c.listKeys(keys.LogRoot) {
		if !strings.Contains(key, "/slots/") {
			omittedKeys = append(omittedKeys, key)
		}
	}
	require.NoError(c.t, c.store.Delete(c.t.Context(), omittedKeys...))
	c.Instance = c.startInstance()
}

// restoreCopy is truncateLogs, followed by `packlog recover`. A `packlog gc` between them may fail, but must lose nothing.
func (c *cluster) restoreCopy(lastSlots map[reponame.Name]uint64) {
	c.truncateLogs(lastSlots)
	c.collectActive()
	c.recoverBucket()
}

// recoverBucket runs `packlog recover`, requires that a second run finds nothing, and restarts the instance.
func (c *cluster) recoverBucket() []recovery.Report {
	c.Stop()
	return c.recoverWithOptions(recovery.Options{DiscardsMissingLogs: maintenancetest.LacksSlots(c.t, c.store, recovery.Options{})})
}

func (c *cluster) recoverWithOptions(options recovery.Options) []recovery.Report {
	c.Stop()
	reports := maintenancetest.RequireRecover(c.t, c.store, options)
	require.Empty(c.t, maintenancetest.RequireRecover(c.t, c.store, recovery.Options{DryRun: true}))
	c.Instance = c.startInstance()
	return reports
}

// deleteLostKeys deletes what recover has saved, as the operator does at the end.
func (c *cluster) deleteLostKeys() {
	lostKeys := c.listKeys(keys.LostRoot)
	require.NotEmpty(c.t, lostKeys)
	require.NoError(c.t, c.store.Delete(c.t.Context(), lostKeys...))
}

// collectActive runs `packlog gc`, and returns the errors of the repositories.
func (c *cluster) collectActive() (messages []string) {
	failures := make(chan error, 100)
	_, err := c.CollectActive(c.t.Context(), defaultPolicy, maintenance.Observer{OnReport: func(_ maintenance.Report, err error) { failures <- err }})
	require.NoError(c.t, err)
	for len(failures) > 0 {
		if err := <-failures; err != nil {
			messages = append(messages, err.Error())
		}
	}
	return messages
}

func TestBackupThatOverlapsARenameKeepsTheRepository(t *testing.T) {
	t.Parallel()
	// The source's slots are a push, a Git LFS upload, the freeze, the pin, the redirect, and the creation of another repository.
	for sourceSlot := uint64(2); sourceSlot <= 6; sourceSlot++ {
		for targetSlot := range uint64(2) {
			t.Run(fmt.Sprintf("source slot %d, target slot %d", sourceSlot, targetSlot), func(t *testing.T) {
				runOnCluster(t, func(t *testing.T, c *cluster) {
					addLFSObject(c, project)
					renameRepository(c, project, renamed)
					_, err := c.Node.Admin.Create(t.Context(), "tester", project, repoadmin.CreateOptions{})
					require.NoError(t, err)
					c.restoreCopy(map[reponame.Name]uint64{project: sourceSlot, renamed: targetSlot})

					require.Empty(t, c.collectActive())

					expectedName := renamed
					if sourceSlot == 2 && targetSlot == 0 {
						expectedName = project
					} else if c.Sync(project).Exists() {
						deleteRepository(c, project)
					}
					c.RequireCollect(project, purgePolicy)
					report := maintenancetest.RequireIntact(t, c.store, expectedName)
					assert.Equal(t, []int{1, 3, 1}, []int{report.RefCount, report.ObjectCount, report.LFSObjectCount})
				})
			})
		}
	}
}

func TestLostRenameTargetIsListedReportedAndRecovered(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		renameRepository(c, project, renamed)
		c.truncateLogs(map[reponame.Name]uint64{renamed: 0})

		page, err := c.Node.Admin.List(t.Context(), repoadmin.ListQuery{Prefixes: []string{""}, Limit: 10})
		require.NoError(t, err)
		require.Len(t, page.Repositories, 1)
		assert.Equal(t, "frozen", page.Repositories[0].Status)
		report, err := c.Verify(project)
		require.NoError(t, err)
		require.Len(t, report.Problems, 1)
		assert.Equal(t, "pin", report.Problems[0].Kind)
		_, err = c.Open(project).SyncExisting(t.Context())
		require.ErrorContains(t, err, "packlog recover")

		c.recoverBucket()
		_, err = c.Open(project).SyncExisting(t.Context())
		target, _ := repository.GetRenameTarget(err)
		assert.Equal(t, renamed, target)
		assert.True(t, c.HasObject(renamed, baseCommit.ID))
		c.requireIntact(project)
	})
}

func TestLostRenameTargetIsKeptWhileItsNameIsTaken(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		renameRepository(c, project, renamed)
		c.truncateLogs(map[reponame.Name]uint64{renamed: 0})
		c.Push(renamed, "main", noCommit, maintenancetest.NewCommit("unrelated"))
		for range 3 {
			assert.Contains(t, strings.Join(c.collectActive(), "\n"), "packlog recover")
			time.Sleep(maintenance.DefaultRetention)
		}
		renameRepository(c, renamed, fork)
		c.recoverBucket()
		require.Empty(t, c.collectActive())
		assert.True(t, c.HasObject(renamed, baseCommit.ID))
		c.requireIntact(renamed)
	})
}

func TestForkWithoutAPinDoesNotReleaseAnotherPinWithItsID(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.forkRepository(project, fork)
		c.truncateLogs(map[reponame.Name]uint64{project: 1})
		deleteRepository(c, project)
		c.recoverBucket()
		require.Equal(t, c.Sync(fork).Sources[0].PinID, c.Sync(project).Pins[0].ID)
		deleteRepository(c, fork)
		c.RequireCollect(fork, purgePolicy)
		assert.Len(t, c.Sync(project).Pins, 1)
	})
}

func TestRepeatedForkKeepsAPinWithTheIDOfALostOne(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		addLFSObject(c, project)
		c.forkRepository(project, fork)
		c.truncateLogs(map[reponame.Name]uint64{project: 2})
		deleteRepository(c, fork)
		c.forkRepository(project, fork)
		c.recoverBucket()
		require.Equal(t, c.Sync(fork).Sources[0].PinID, c.Sync(fork).Sources[1].PinID)
		deleteRepository(c, project)
		c.runSweeps(maintenance.DefaultRetention + 24*time.Hour)
		assert.Equal(t, 1, maintenancetest.RequireIntact(t, c.store, fork).LFSObjectCount)
	})
}

func TestPurgeFindsAForkWhosePinWasLost(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		c.forkRepository(project, fork)
		c.restoreCopy(map[reponame.Name]uint64{project: 2})
		require.Empty(t, c.collectActive())
		c.runSweeps(6 * time.Hour)
		c.Push(project, "topic", topicCommit, noCommit)
		assert.Equal(t, []string{"team/fork"}, c.purge(project))

		deleteRepository(c, fork)
		c.runSweeps(maintenance.DefaultRetention + 24*time.Hour)
		assert.Empty(t, c.Sync(project).Pins)
	})
}

func TestDeletedForkWhosePinWasLostStaysRestorable(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		addLFSObject(c, project)
		c.forkRepository(project, fork)
		deleteRepository(c, fork)
		c.restoreCopy(map[reponame.Name]uint64{project: 2})
		require.Empty(t, c.collectActive())
		c.runSweeps(8 * time.Hour)
		c.requireIntact(fork)
		restoreRepository(c, fork)
		assert.Equal(t, 3, maintenancetest.RequireIntact(t, c.store, fork).ReachableObjectCount)
	})
}

func TestRecreatedTargetIsRecognizedIfItsLogLostEarlierSlotsToo(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(renamed, "main", noCommit, leakCommit)
		deleteRepository(c, renamed)
		renameRepository(c, project, renamed)
		c.truncateLogs(map[reponame.Name]uint64{renamed: 0})
		description, err := maintenancetest.StartInstance(t, objstore.WithoutWrites(c.store)).Node.Admin.Describe(t.Context(), project)
		require.NoError(t, err)
		assert.Equal(t, "frozen", description.Status)

		c.recoverBucket()
		_, err = c.Open(project).SyncExisting(t.Context())
		target, _ := repository.GetRenameTarget(err)
		require.Equal(t, renamed, target)
		deleteRepository(c, renamed)
		c.RequireCollect(project, zeroGrace)
		assert.False(t, c.Sync(renamed).Exists())
	})
}

func TestDamagedLogOfAFormerNameDoesNotPreventADeletion(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		renameRepository(c, project, renamed)
		c.restoreCopy(nil)
		c.putEmptyObject(keys.GetSlotKey(project, 1))
		_, err := c.Node.Admin.Delete(t.Context(), "tester", renamed)
		assert.NoError(t, err)
	})
}

func TestRecreatedTargetHoldsAPinThatObservedLaterSlotsThanItsFreeze(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Submit(project, repostate.Operation{Freeze: &repostate.Freeze{Target: renamed}})
		c.Submit(renamed, repostate.Operation{Fence: &repostate.Fence{}})
		renameRepository(c, project, renamed)
		c.restoreCopy(map[reponame.Name]uint64{renamed: 0})
		c.RequireCollect(project, zeroGrace)
		assert.Equal(t, 3, maintenancetest.RequireIntact(t, c.store, renamed).ReachableObjectCount)
	})
}

func TestReplacementPinIsNotThePinOfARename(t *testing.T) {
	t.Parallel()
	replacement := newReplacementPin(renamed, repostate.Source{AddedAt: 1})
	state := &repostate.State{Metadata: repostate.Metadata{Pins: []repostate.Pin{
		{ID: 3, Slot: 3, Holder: renamed, Kind: replacement.Kind, SourceAddedAt: replacement.SourceAddedAt}, {ID: 4, Slot: 4, Holder: renamed},
	}}}
	pin, _ := repository.Rename{Source: project, Target: renamed, FrozenSlot: 2}.FindPin(state)
	assert.EqualValues(t, 4, pin.ID)
}
