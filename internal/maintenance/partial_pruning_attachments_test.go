package maintenance_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/replay"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

const (
	// ownerSegmentLimit exceeds the objects of the owner of pushOwner.
	ownerSegmentLimit = 5 * objectsPerCommit
	attachedBlobSize  = 256 << 10
)

// keptCommit has a ref and droppedCommit has none. Each has one large blob.
var (
	keptCommit    = maintenancetest.NewCommit(newRandomContent(1, attachedBlobSize), baseCommit)
	droppedCommit = maintenancetest.NewCommit(newRandomContent(2, attachedBlobSize), baseCommit)
)

// pushOwner pushes each of commits to a branch that it deletes, and merges the uploads. It returns their keys.
func pushOwner(c *cluster, commits ...maintenancetest.Commit) (uploadKeys []string) {
	for _, commit := range commits {
		uploadKeys = append(uploadKeys, c.Push(project, "deleted", noCommit, commit).Pack.Key)
		c.Push(project, "deleted", commit, noCommit)
	}
	c.mergeLivePacks(c.Instance, len(commits), largeBlobs)
	return uploadKeys
}

// expirePacks makes every live pack an input of the next partial pruning, if it has an unreachable object.
func expirePacks(c *cluster) {
	time.Sleep(pruningDelay + maintenance.DefaultRetention)
	for index := range ownerSegmentLimit/objectsPerCommit + 1 {
		branch := fmt.Sprint("recent-", time.Now().Unix(), "-", index)
		c.Push(project, branch, noCommit, maintenancetest.NewCommit(branch, baseCommit))
	}
}

// prepareOwnerPruning returns the keys of the attachments of keptCommit and droppedCommit.
func prepareOwnerPruning(c *cluster) (keptKey, droppedKey string) {
	uploadKeys := pushOwner(c, keptCommit, droppedCommit)
	c.Push(project, "kept", noCommit, maintenancetest.Commit{ID: keptCommit.ID})
	expirePacks(c)
	return uploadKeys[0], uploadKeys[1]
}

// pruneOwners returns the instance that has pruned.
func (c *cluster) pruneOwners() *maintenancetest.Instance {
	instance := c.startInstance()
	require.NoError(c.t, pruneLikeSweep(c.t.Context(), instance, project, ownerSegmentLimit))
	return instance
}

func TestPartialPruningNeitherReadsNorWritesTheBlobOfAKeptAttachment(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		keptKey, droppedKey := prepareOwnerPruning(c)
		owner := c.Sync(project).Packs[1]

		stats := c.pruneOwners().Recorder.GetStats()

		assert.Less(t, stats.BytesRead+stats.BytesWritten, int64(attachedBlobSize/2))
		assert.Equal(t, []string{keptKey}, c.ListAttachmentKeys(project))
		output := c.Sync(project).Packs[len(c.Sync(project).Packs)-1]
		assert.Equal(t, owner.GetFirstSlot(), output.GetFirstSlot(), "the next pruning must survey the output")
		c.collectWhileBusy(project)
		c.collectWhileBusy(project)
		assert.NotContains(t, c.listKeys(keys.UploadsRoot), droppedKey)
		requireServed(t, c.startInstance(), project, keptCommit)
		c.assertNoDuplicates(project)
	})
}

func TestPartialPruningCopiesTheBlobOfAnAttachmentWithADroppedObject(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		leak := maintenancetest.NewCommitWithFiles(map[string]string{"a": "secret", "b": newRandomContent(1, attachedBlobSize)}, baseCommit)
		uploadKeys := pushOwner(c, leak, droppedCommit)
		expirePacks(c)
		pushUnreachableTree(c, "tree", keptCommit.BlobID)

		c.pruneOwners()

		assert.False(t, c.HasObject(project, leak.BlobID))
		assert.True(t, c.HasObject(project, keptCommit.BlobID))
		c.requireIntact(project)
		assert.Empty(t, c.ListAttachmentKeys(project))
		_, err := c.PurgeStore(t.Context(), project, purge.Request{ObjectIDs: []object.ID{leak.BlobID}, KeepsOtherObjects: true}, maintenance.Observer{})
		require.NoError(t, err)
		assert.NotContains(t, c.listKeys(keys.UploadsRoot), uploadKeys[0])
	})
}

func TestOutputOfAPartialPruningHasEveryObjectOfItsAttachments(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		shared := maintenancetest.NewCommit("shared", baseCommit)
		c.Push(project, "main", baseCommit, shared)
		c.RequireCollect(project, zeroGrace)
		resending := maintenancetest.NewCommitWithFiles(map[string]string{"a": newRandomContent(1, attachedBlobSize), "b": "shared"}, shared)
		uploadKeys := pushOwner(c, resending, droppedCommit)
		c.Push(project, "kept", noCommit, maintenancetest.Commit{ID: resending.ID})
		expirePacks(c)

		c.pruneOwners()

		require.Equal(t, uploadKeys[:1], c.ListAttachmentKeys(project))
		packs := c.Sync(project).Packs
		assert.EqualValues(t, objectsPerCommit+1, packs[len(packs)-1].ObjectCount, "the segment has one of them too")
		c.requireIntact(project)
	})
}

func TestPartialPruningKeepsTheIntactCopyOfAnAttachedBlob(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		damagedIndex int
		isLost       bool
	}{{0, false}, {1, false}, {0, true}, {1, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				var uploadKeys []string
				for index := range 2 { // The inputs exceed one output.
					first, second := maintenancetest.NewCommit(fmt.Sprint("first ", index)), maintenancetest.NewCommit(fmt.Sprint("second ", index))
					uploadKeys = append(uploadKeys, pushOwner(c, keptCommit, first, second)[0])
				}
				c.Push(project, "kept", noCommit, maintenancetest.Commit{ID: keptCommit.ID})
				expirePacks(c)
				require.Equal(t, uploadKeys, c.ListAttachmentKeys(project))
				data, err := c.store.Get(t.Context(), uploadKeys[test.damagedIndex], objstore.Range{})
				require.NoError(t, err)
				require.NoError(t, c.store.Delete(t.Context(), uploadKeys[test.damagedIndex]))
				if data = slices.Clone(data); !test.isLost {
					data[attachedBlobSize/2] ^= 1
					require.NoError(t, c.store.Put(t.Context(), uploadKeys[test.damagedIndex], objstore.NewBody(data)))
				}

				c.pruneOwners()

				assert.Empty(t, c.ListAttachmentKeys(project))
				requireServed(t, c.startInstance(), project, keptCommit)
				c.assertNoDuplicates(project)
			})
		})
	}
}

func TestPartialPruningOfAnOwnerIsSafeAtEveryPause(t *testing.T) {
	t.Parallel()
	deleteKeptBranch := func(c *cluster) { c.Push(project, "kept", keptCommit, noCommit) }
	for name, change := range map[string]struct {
		run     func(c *cluster)
		crashes bool
		// isPurged means that keptCommit must be gone.
		isPurged bool
	}{
		"crash":           {run: func(c *cluster) { c.pruneOwners() }, crashes: true},
		"another pruning": {run: func(c *cluster) { c.pruneOwners() }},
		"repack and collection": {run: func(c *cluster) {
			c.RequireCollect(project, maintenance.Policy{Retention: 100 * maintenance.DefaultRetention, Exhaustive: true})
		}},
		"repack without pruning": {run: func(c *cluster) {
			require.NoError(c.t, c.Optimize(c.t.Context(), project, maintenance.Observer{}))
			c.RequireCollect(project, maintenance.Policy{Retention: 100 * maintenance.DefaultRetention})
		}},
		"purge":                {run: func(c *cluster) { deleteKeptBranch(c); assert.Empty(c.t, c.purge(project)) }, isPurged: true},
		"fork":                 {run: func(c *cluster) { c.forkRepository(project, fork) }},
		"deletion and restore": {run: func(c *cluster) { deleteRepository(c, project); restoreRepository(c, project) }},
	} {
		steps := interleaving{
			prepare: func(c *cluster) { prepareOwnerPruning(c) },
			runPaused: func(ctx context.Context, c *cluster, paused *maintenancetest.Instance) {
				if err := pruneLikeSweep(ctx, paused, project, ownerSegmentLimit); ctx.Err() == nil {
					assert.NoError(c.t, err)
				}
			},
			runMeanwhile: change.run,
			crashes:      change.crashes,
			check: func(t *testing.T, c *cluster) {
				c.requireIntact(project)
				assert.Equal(t, !change.isPurged, c.HasObject(project, keptCommit.BlobID))
				if c.Sync(fork).Exists() {
					c.RequireCollect(project, zeroGrace)
					c.requireIntact(fork)
				}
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
