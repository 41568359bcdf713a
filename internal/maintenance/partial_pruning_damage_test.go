package maintenance_test

import (
	"context"
	"encoding/hex"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// prepareDuplicateBlob lets a commit expire, and returns it with an unpushed commit that has the same blob at another path.
func prepareDuplicateBlob(c *cluster, compressedSize int) (expired, duplicating maintenancetest.Commit) {
	content := make([]byte, compressedSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	text := hex.EncodeToString(content)
	expired, duplicating = maintenancetest.NewCommit(text, baseCommit), maintenancetest.NewCommitWithFiles(map[string]string{"moved": text}, baseCommit)
	pushAndDeleteBranch(c, expired)
	c.RequireCollect(project, zeroGrace) // No pack merge takes the resulting segment.
	time.Sleep(pruningDelay + maintenance.DefaultRetention)
	pushRecentBranches(c, project, "recent")
	return expired, duplicating
}

func TestPartialPruningKeepsAnOldDuplicateOfAnUnreadableRecentCopy(t *testing.T) {
	t.Parallel()
	for damageName, damage := range map[string]struct {
		blobSize           int
		pushUnreadableCopy func(*cluster, maintenancetest.Commit)
	}{
		"corrupt entry": {200 << 10, func(c *cluster, commit maintenancetest.Commit) {
			c.corruptPack(c.Push(project, "copy", noCommit, commit).Pack.Key, 40<<10)
		}},
		"lost attachment": {1 << 10, func(c *cluster, commit maintenancetest.Commit) {
			uploadKey := c.Push(project, "copy", noCommit, commit).Pack.Key
			c.PushAttachments(project, "attached")
			require.Contains(c.t, c.ListAttachmentKeys(project), uploadKey)
			require.NoError(c.t, c.store.Delete(c.t.Context(), uploadKey))
		}},
	} {
		for timeName, prune := range map[string]func(c *cluster, pushCopy func()){
			"before the plan": func(c *cluster, pushCopy func()) { pushCopy(); c.prunePartially(project) },
			"before the condemn": func(c *cluster, pushCopy func()) {
				pruner := c.startInstance()
				pause := pruner.PauseBefore(func(request objstore.Request) bool { return strings.HasPrefix(request.Key, keys.PurgesRoot) })
				running := startTask(c.t, func(ctx context.Context) {
					assert.NoError(c.t, pruneLikeSweep(ctx, pruner, project, backlogSegmentLimit))
				})
				<-pause.Reached
				pushCopy()
				pause.Resume()
				<-running.done
			},
			"before a resumed retire": func(c *cluster, pushCopy func()) {
				pushCopy()
				c.Submit(project, repostate.Operation{Condemn: &repostate.Condemn{Inputs: []string{c.Sync(project).Packs[0].Key}}})
				c.prunePartially(project)
			},
		} {
			t.Run(damageName+" "+timeName, func(t *testing.T) {
				runOnCluster(t, func(t *testing.T, c *cluster) {
					expired, duplicating := prepareDuplicateBlob(c, damage.blobSize)

					prune(c, func() { damage.pushUnreadableCopy(c, duplicating) })

					assert.False(t, c.HasObject(project, expired.ID))
					_, _, err := c.startInstance().Open(project).OpenObjects(c.Sync(project)).ReadObject(t.Context(), expired.BlobID)
					assert.NoError(t, err)
				})
			})
		}
	}
}

func TestOldDuplicateOfAnIntactRecentCopyIsNeitherCopiedNorReportedByAPurge(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		_, duplicating := prepareDuplicateBlob(c, 200<<10)
		copySize := c.Push(project, "copy", noCommit, duplicating).Pack.Size

		c.prunePartially(project)

		assert.Positive(t, c.Sync(project).Spared.PlannedSlot, "the pruning is partial")
		assert.Less(t, job.SumSizes(c.Sync(project).Packs), copySize*3/2)
		c.forkRepository(project, fork)
		assert.Empty(t, c.purge(project))
		c.requireIntact(project)
	})
}
