package maintenance_test

import (
	"bytes"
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
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestPartialPruningFindsItsRootsInCoveredPacks(t *testing.T) {
	t.Parallel()
	for _, isRunLost := range []bool{false, true} {
		t.Run(fmt.Sprint("isRunLost=", isRunLost), func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				pushCoverableBranches(c)
				preparePartialPruning(c)
				c.updateRoutingIndex(project)
				state := c.Sync(project)
				require.GreaterOrEqual(t, countCoveredPacks(state), len(state.Packs)-1)
				if isRunLost {
					require.NoError(t, c.store.Delete(t.Context(), job.ListKeys(state.RoutingRuns.ListParts())...))
				}

				c.prunePartially(project)

				c.Instance = c.startInstance()
				assert.Greater(t, countCoveredPacks(c.Sync(project)), coveredBranchCount)
				assert.False(t, c.HasObject(project, topicCommit.BlobID))
				assert.False(t, c.HasObject(project, referencedCommit.ID))
				assert.True(t, c.HasObject(project, referencedCommit.BlobID))
				c.requireIntact(project)

				c.Push(project, "again", noCommit, topicCommit)
				c.requireIntact(project)
			})
		})
	}
}

func TestCoveredPacksServeTheirAttachments(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		var commits []maintenancetest.Commit
		for index := range coveredBranchCount {
			for part := range 2 {
				commits = append(commits, maintenancetest.NewCommit(newRandomContent(len(commits), 256)))
				c.Push(project, fmt.Sprint("attached-", index, "-", part), noCommit, commits[len(commits)-1])
			}
			c.mergeLivePacks(c.Instance, 2, maintenancetest.AttachEveryBlob.Detachment)
		}
		c.updateRoutingIndex(project)
		require.Equal(t, coveredBranchCount+1, countCoveredPacks(c.Sync(project)))
		require.Len(t, c.ListAttachmentKeys(project), len(commits))

		c.collectWhileBusy(project)

		require.Equal(t, coveredBranchCount+1, countCoveredPacks(c.Sync(project)))
		requireServed(t, c.startInstance(), project, commits...)
		c.requireStoredRuns(project)
	})
}

func TestPurgeLeavesNoRunWithThePrefixOfItsObject(t *testing.T) {
	t.Parallel()
	purged := newCoveredCommit(3)
	for name, request := range map[string]purge.Request{
		"one object":      {ObjectIDs: []object.ID{purged.BlobID}, KeepsOtherObjects: true},
		"all unreachable": {},
	} {
		for _, wasPruned := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", wasPruned=", wasPruned), func(t *testing.T) {
				runOnCluster(t, func(t *testing.T, c *cluster) {
					pushCoveredBranches(c)
					c.Push(project, "covered-3", purged, noCommit)
					if wasPruned {
						time.Sleep(pruningDelay)
						pushRecentBranches(c, project, "recent")
						c.prunePartially(project)
						require.NotEmpty(t, c.Sync(project).RoutingRuns)
					}

					_, err := c.startBacklogInstance().RunPurge(t.Context(), project, request, maintenance.Observer{})

					require.NoError(t, err)
					for _, key := range c.listKeys(keys.PacksRoot) {
						data, err := c.store.Get(t.Context(), key, objstore.Range{})
						require.NoError(t, err)
						assert.False(t, bytes.Contains(data, purged.BlobID.Bytes()[:6]), key)
					}
					c.requireStoredRuns(project)
				})
			})
		}
	}
}
