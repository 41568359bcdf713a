package maintenance_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestPurgeOfOneDeletionIgnoresUnrelatedRepositories(t *testing.T) {
	t.Parallel()
	for _, reusedName := range []reponame.Name{project, fork} {
		for _, isDeleted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s deleted=%t", reusedName, isDeleted), func(t *testing.T) {
				runOnCluster(t, func(t *testing.T, c *cluster) {
					c.Push(project, "topic", noCommit, topicCommit)
					c.forkRepository(project, fork)
					deleteRepository(c, project)
					deleteRepository(c, fork)
					request := purge.Request{KeepsOtherObjects: true, DeletionSlots: []uint64{c.Sync(project).DeletedSlot}}
					remedy := purge.Request{ObjectsOf: project, KeepsOtherObjects: true, DeletionSlots: []uint64{c.Sync(fork).DeletedSlot}}
					work := maintenancetest.NewCommit("topic") // It shares only the file with topicCommit.
					c.Push(reusedName, "main", noCommit, maintenancetest.NewCommit("later"))
					c.Push(reusedName, "work", noCommit, work)
					c.Push(reusedName, "work", work, noCommit)
					if isDeleted {
						deleteRepository(c, reusedName)
					}
					listHolders := func(name reponame.Name, request purge.Request) []purge.Holder {
						result, err := c.RunPurge(t.Context(), name, request, maintenance.Observer{})
						require.NoError(t, err)
						return result.Holders
					}

					holders := listHolders(project, request)

					require.Len(t, holders, 1)
					assert.Equal(t, []any{fork, remedy.DeletionSlots}, []any{holders[0].Repository, holders[0].DeletionSlots})
					assert.Empty(t, listHolders(fork, remedy))
					assert.Empty(t, listHolders(project, request))
					assert.NotEmpty(t, c.listPacksWithSecret())
				})
			})
		}
	}
}

func TestPurgeOfAnotherDeletionKeepsTheRecordOfAnUnfinishedPurge(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.forkRepository(project, fork)
		deleteRepository(c, project)
		firstSlot := c.Sync(project).DeletedSlot
		c.Push(project, "main", noCommit, maintenancetest.NewCommit("later"))
		deleteRepository(c, project)
		countHolders := func(slot uint64) int {
			result, err := c.RunPurge(t.Context(), project, purge.Request{KeepsOtherObjects: true, DeletionSlots: []uint64{slot}}, maintenance.Observer{})
			require.NoError(t, err)
			return len(result.Holders)
		}
		require.Equal(t, 1, countHolders(firstSlot))

		assert.Zero(t, countHolders(c.Sync(project).DeletedSlot))

		record, err := c.LoadUnfinishedPurge(t.Context(), project)
		require.NoError(t, err)
		assert.Contains(t, record.ObjectIDs, baseCommit.ID)
		assert.Equal(t, 1, countHolders(firstSlot))
	})
}

// recoverWithoutLaterSlots gives project 10 more slots, calls addHolder, and recovers a copy that lacks all those slots of project.
func recoverWithoutLaterSlots(c *cluster, addHolder func()) {
	loseLaterSlots(c, addHolder)
	c.collectActive()
	c.recoverBucket()
}

func loseLaterSlots(c *cluster, addHolder func()) {
	lastSlot := c.Sync(project).Slot
	for index := range 10 {
		c.Push(project, fmt.Sprint("task-", index), noCommit, maintenancetest.Commit{ID: baseCommit.ID})
	}
	addHolder()
	c.truncateLogs(map[reponame.Name]uint64{project: lastSlot})
}

func TestPurgeFindsALinkedForkAfterTheNameOfItsSourceIsReused(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		recoverWithoutLaterSlots(c, func() { c.forkRepository(project, fork) })
		renameRepository(c, project, renamed)
		c.Submit(project, repostate.Operation{Create: &repostate.Create{}})
		c.Push(renamed, "topic", topicCommit, noCommit)

		assert.Contains(t, c.purge(renamed), string(fork))
	})
}

func TestPurgeOfALinkedRenameIgnoresALaterRepositoryOfItsFormerName(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		recoverWithoutLaterSlots(c, func() { renameRepository(c, project, renamed) })
		deleteRepository(c, project)
		c.Push(project, "main", noCommit, maintenancetest.NewCommit("later"))

		assert.Empty(t, c.purge(renamed))
	})
}

func TestPurgeFindsTheLinkedForkOfARenameThatRecoverHasRepeated(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(renamed, "main", noCommit, maintenancetest.NewCommit("earlier"))
		renameRepository(c, renamed, "team/legacy")
		lastSlot := c.Sync(renamed).Slot
		c.Push(project, "topic", noCommit, topicCommit)
		renameRepository(c, project, renamed)
		c.forkRepository(renamed, fork)
		c.restoreCopy(map[reponame.Name]uint64{renamed: lastSlot})
		incarnations, err := c.Open(renamed).NameHistory.LoadIncarnations(t.Context(), c.Sync(renamed))
		require.NoError(t, err)
		require.True(t, incarnations[1].IsRecreated)
		c.Push(renamed, "topic", topicCommit, noCommit)

		assert.Contains(t, c.purge(renamed), string(fork))
	})
}

func TestPurgeFindsTheForkOfARepositoryWhoseCreationACopyLacks(t *testing.T) {
	t.Parallel()
	for _, isDeletionCopied := range []bool{false, true} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			c.Push(renamed, "main", noCommit, maintenancetest.NewCommit("earlier"))
			lastSlot := c.Sync(renamed).Slot
			if c.Submit(renamed, repostate.Operation{Delete: &repostate.Delete{}}); isDeletionCopied {
				lastSlot = c.Sync(renamed).Slot
			}
			c.Push(project, "topic", noCommit, topicCommit)
			c.forkRepository(project, renamed)
			c.forkRepository(renamed, fork)
			c.restoreCopy(map[reponame.Name]uint64{renamed: lastSlot})
			c.Push(project, "topic", topicCommit, noCommit)

			assert.Contains(t, c.purge(project), string(fork))
		})
	}
}
