package maintenance_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
)

// listingSegmentLimit makes the merge of one group of pushes final, and five of those a backlog.
const listingSegmentLimit = 4 * repository.MergeFanIn * objectsPerCommit

// pushMergedGroups pushes and merges groupCount groups of branches on baseCommit.
func pushMergedGroups(c *cluster, groupCount int) {
	merger := maintenance.New(maintenance.Options{Store: c.Recorder, OpenRepository: c.Open, ThreadCount: 1, MemoryLimit: buildqueue.GetMemoryLimit(listingSegmentLimit)})
	defer merger.Close()
	for index := range groupCount * repository.MergeFanIn {
		branch := fmt.Sprint("merged-", time.Now().Unix(), "-", index)
		c.Push(project, branch, noCommit, maintenancetest.NewCommit(branch, baseCommit))
		require.NoError(c.t, merger.Compact(c.t.Context(), project))
	}
}

func (c *cluster) readReferenceLists() map[string]string {
	lists := map[string]string{}
	for _, key := range c.listReferenceLists() {
		data, err := c.store.Get(c.t.Context(), key, objstore.Range{})
		require.NoError(c.t, err)
		lists[key] = string(data)
	}
	return lists
}

func TestPackMergesOfABacklogStoreTheReferenceListsThatAPruningWouldParse(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushAndDeleteBranch(c, topicCommit)
		time.Sleep(pruningDelay + maintenance.DefaultRetention)
		pushMergedGroups(c, 8)
		stored := c.readReferenceLists()
		require.Len(t, stored, 3, "the first five merges precede the backlog")
		require.NoError(t, c.store.Delete(t.Context(), c.listReferenceLists()...))

		require.NoError(t, pruneLikeSweep(t.Context(), c.startInstance(), project, listingSegmentLimit))

		assert.Subset(t, c.readReferenceLists(), stored)
	})
}

func TestPackMergesStoreNoReferenceListUnlessARefHasLostAValue(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pushMergedGroups(c, 8)

		assert.Empty(t, c.listReferenceLists())
	})
}
