package maintenance_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/purge"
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
