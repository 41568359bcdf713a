package maintenance_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// pushMixedOwners adds ownerCount packs, each with a kept attachment and unreachable commits, of which no two fit one output.
func pushMixedOwners(c *cluster, ownerCount int) (kept []maintenancetest.Commit, attachmentKeys []string) {
	for index := range ownerCount {
		kept = append(kept, maintenancetest.NewCommit(newRandomContent(10+index, attachedBlobSize), baseCommit))
		first, second := maintenancetest.NewCommit(fmt.Sprint("first ", index)), maintenancetest.NewCommit(fmt.Sprint("second ", index))
		attachmentKeys = append(attachmentKeys, pushOwner(c, kept[index], first, second)[0])
		c.Push(project, fmt.Sprint("kept-", index), noCommit, maintenancetest.Commit{ID: kept[index].ID})
	}
	return kept, attachmentKeys
}

func TestRepairRebuildsTheSlotsOfAPruningWithSources(t *testing.T) {
	t.Parallel()
	// The outputs take one or two slots. Those of the Condemn and the Retire follow.
	for _, lostOffsets := range [][]uint64{{0}, {1}, {0, 2}, {0, 1, 2, 3}} {
		t.Run(fmt.Sprint(lostOffsets), func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				kept, attachmentKeys := pushMixedOwners(c, 3)
				expirePacks(c)
				firstSlot := c.Sync(project).Slot + 1
				c.pruneOwners().Stop()
				pushRecentBranches(c, project, "later")
				expected := c.Sync(project)
				require.Len(t, kept, int(expected.StagedSegmentCount), "each owner has an output")
				c.Stop()
				lostKeys := append(c.listKeys(keys.GetCheckpointsPrefix(project)), keys.GetTailKey(project), keys.GetLatestKey(project))
				for _, offset := range lostOffsets {
					lostKeys = append(lostKeys, keys.GetSlotKey(project, firstSlot+offset))
				}
				require.NoError(t, c.store.Delete(t.Context(), lostKeys...))

				require.NoError(t, c.repairLog())

				c.Instance = c.startInstance()
				assert.ElementsMatch(t, job.ListKeys(expected.Packs), job.ListKeys(c.Sync(project).Packs))
				assert.Equal(t, expected.StagedSegmentCount, c.Sync(project).StagedSegmentCount)
				assert.ElementsMatch(t, attachmentKeys, c.ListAttachmentKeys(project))
				c.collectWhileBusy(project)
				requireServed(t, c.startInstance(), project, kept...)
				c.requireIntact(project)
			})
		})
	}
}

func TestPartialPruningKeepsTheAttachmentsOfSealedSources(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		kept, attachmentKeys := pushMixedOwners(c, 6)
		expirePacks(c)
		c.SealPacks(project)
		require.False(t, slices.ContainsFunc(c.Sync(project).Packs, func(live *repostate.Pack) bool { return !live.IsCohort() && attachment.IsOwner(live) }), "every source is sealed")

		stats := c.pruneOwners().Recorder.GetStats()

		assert.Less(t, stats.BytesWritten, int64(attachedBlobSize))
		assert.ElementsMatch(t, attachmentKeys, c.ListAttachmentKeys(project))
		c.RequireCollect(project, maintenance.Policy{Retention: maintenance.DefaultRetention})
		requireServed(t, c.startInstance(), project, kept...)
		c.assertNoDuplicates(project)
	})
}

// The key of an upload omits a long manifest.
func TestPartialPruningKeepsAnAttachmentWithALongManifest(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		uploadKey := c.Push(project, strings.Repeat("long/", 180)+"name", noCommit, keptCommit).Pack.Key
		require.True(t, strings.HasSuffix(uploadKey, ".pack"))
		pushAndDeleteBranch(c, droppedCommit)
		c.mergeLivePacks(c.Instance, 2, largeBlobs)
		expirePacks(c)

		c.pruneOwners()

		assert.Equal(t, []string{uploadKey}, c.ListAttachmentKeys(project))
		c.assertNoDuplicates(project)
	})
}

// A user replaces a damaged object by pushing it again.
func TestPartialPruningTakesTheObjectsOfADamagedInputFromARecentPack(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(c *cluster, owner *repostate.Pack, attachmentKey string){
		"lost attachment": func(c *cluster, _ *repostate.Pack, attachmentKey string) {
			require.NoError(c.t, c.store.Delete(c.t.Context(), attachmentKey))
		},
		"corrupt pointer": func(c *cluster, owner *repostate.Pack, _ string) {
			entries, err := c.Open(project).OpenObjects(c.Sync(project)).ReadEntries(c.t.Context(), owner)
			require.NoError(c.t, err)
			c.corruptPack(owner.Key, int(entries[slices.IndexFunc(entries, func(entry pack.Entry) bool { return entry.IsPointer })].Offset))
		},
		"corrupt tree": func(c *cluster, owner *repostate.Pack, _ string) { c.corruptPack(owner.Key, 20) },
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				var commits []maintenancetest.Commit
				for index := range 4 { // Their blobs stay in the owner, and separate the pointer from its trees and its index.
					commits = append(commits, maintenancetest.NewCommit(newRandomContent(10+index, 60<<10)))
				}
				attachmentKey := pushOwner(c, slices.Insert(commits, 2, keptCommit)...)[2]
				c.Push(project, "kept", noCommit, maintenancetest.Commit{ID: keptCommit.ID})
				owner := c.Sync(project).Packs[1]
				expirePacks(c)
				c.Push(project, "copy", noCommit, keptCommit)
				damage(c, owner, attachmentKey)

				c.pruneOwners()

				assert.NotContains(t, job.ListKeys(c.Sync(project).Packs), owner.Key)
				requireServed(t, c.startInstance(), project, keptCommit)
				c.requireIntact(project)
			})
		})
	}
}
