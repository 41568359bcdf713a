package maintenance_test

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestPruningDropsALostAttachmentOfADeletedBranch(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		commits := c.pushLargeBlobs(3, 200<<10)
		lostKey := c.Sync(project).Packs[1].Key
		c.mergeLivePacks(c.Instance, 3, largeBlobs)
		require.NoError(t, c.store.Delete(t.Context(), lostKey))
		c.Push(project, "large-0", commits[0], noCommit)
		c.startInstance().RequireCollect(project, purgePolicy)
		requireServed(t, c.startInstance(), project, commits[1:]...)
		c.assertSettled(project)
	})
}

// addPinnedOwner merges the pushes of a secret and of other branches. Afterwards only a deleted fork protects the resulting owner.
func (c *cluster) addPinnedOwner() (owner *repostate.Pack, secretKey string) {
	secretKey = c.Push(project, "leak", noCommit, parentlessSecret).Pack.Key
	c.PushAttachments(project, "topic")
	require.Contains(c.t, c.ListAttachmentKeys(project), secretKey)
	c.Push(project, "leak", parentlessSecret, noCommit)
	packs := c.Sync(project).Packs
	c.forkRepository(project, fork)
	_, err := c.Node.Admin.Delete(c.t.Context(), "tester", fork)
	require.NoError(c.t, err)
	c.RequireCollect(project, zeroGrace)
	return packs[slices.IndexFunc(packs, attachment.IsOwner)], secretKey
}

func TestPurgeReportsThePinOfALostOwnerWhoseAttachmentHasTheObject(t *testing.T) {
	t.Parallel()
	statedIDs := []object.ID{parentlessSecret.BlobID}
	for _, request := range []purge.Request{{}, {ObjectIDs: statedIDs}, {ObjectIDs: statedIDs, KeepsOtherObjects: true}} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			owner, secretKey := c.addPinnedOwner()
			require.NoError(t, c.store.Delete(t.Context(), owner.Key))
			c.requireForkKeepsSecret(secretKey, request)
		})
	}
}

// The attachment list of a small owner shares a checksummed block with its index, so the owner cannot be searched.
func TestPurgeFailsUntilThePinOfAnOwnerWithADamagedAttachmentListIsReleased(t *testing.T) {
	t.Parallel()
	statedIDs := []object.ID{parentlessSecret.BlobID}
	for _, request := range []purge.Request{{}, {ObjectIDs: statedIDs}, {ObjectIDs: statedIDs, KeepsOtherObjects: true}} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			owner, secretKey := c.addPinnedOwner()
			summary, err := storedpack.ParseSummary(owner.Summary)
			require.NoError(t, err)
			c.corruptPack(owner.Key, int(summary.PackSize+summary.Attachments.ListBytes/2))
			_, err = attachment.ReadList(t.Context(), c.store, owner)
			require.True(t, attachment.IsListLost(err), "error: %v", err)

			_, err = c.startInstance().RunPurge(t.Context(), project, request, maintenance.Observer{})

			require.ErrorContains(t, err, owner.Key)
			require.Contains(t, c.listKeys(keys.UploadsRoot), secretKey)
			c.requirePurge(fork, purge.Request{})
			assert.Empty(t, c.requirePurge(project, request).Holders)
			assert.NotContains(t, c.listKeys(keys.UploadsRoot), secretKey)
			c.requireIntact(project)
		})
	}
}

// The index of the owner is intact and lacks the secret, but collection keeps the upload because it is in the owner's range.
func TestPurgeReportsThePinOfADamagedAttachmentListWhoseRangeHasAnAbandonedUpload(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.pushLargeBlobs(2, 200<<10)
		otherStore := objstore.NewMemory()
		copyKeys(t, c.store, otherStore, c.listKeys("")...)
		secretKey := maintenancetest.StartInstance(t, otherStore).Push(project, "later", noCommit, parentlessSecret).UploadKey
		c.Push(project, "later", noCommit, maintenancetest.NewCommit(newRandomContent(2, 200<<10)))
		c.Push(project, "last", noCommit, maintenancetest.NewCommit(newRandomContent(3, 200<<10)))
		owner := c.mergeLivePacks(c.Instance, 4, largeBlobs)
		summary, err := storedpack.ParseSummary(owner.Summary)
		require.NoError(t, err)
		copyKeys(t, otherStore, c.store, secretKey)
		c.forkRepository(project, fork)
		damaged := objstore.Intercept(c.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Key == owner.Key && request.Kind == objstore.KindGet && request.Size == summary.Attachments.ListBytes {
				return objstore.Response{}, objstore.ErrCorrupt
			}
			return send(ctx)
		})
		request := purge.Request{ObjectIDs: []object.ID{parentlessSecret.BlobID}}

		result, err := maintenancetest.StartInstance(t, damaged).RunPurge(t.Context(), project, request, maintenance.Observer{})

		require.NoError(t, err)
		require.Contains(t, c.listKeys(keys.UploadsRoot), secretKey)
		require.Len(t, result.Holders, 1)
		assert.Equal(t, fork, result.Holders[0].Repository)
	})
}

// requireForkKeepsSecret requires that a purge of parentlessSecret reports fork, and deletes secretKey after a purge of fork.
func (c *cluster) requireForkKeepsSecret(secretKey string, request purge.Request) {
	holders := c.requirePurge(project, request).Holders
	require.Contains(c.t, c.listKeys(keys.UploadsRoot), secretKey)
	require.Len(c.t, holders, 1)
	assert.Equal(c.t, fork, holders[0].Repository)
	assert.True(c.t, holders[0].IsDeleted)

	c.requirePurge(fork, purge.Request{})
	assert.Empty(c.t, c.requirePurge(project, request).Holders)
	assert.NotContains(c.t, c.listKeys(keys.UploadsRoot), secretKey)
	c.requireIntact(project)
}
