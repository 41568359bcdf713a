package repair_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestCopiedPackHasCopiesOfItsAttachments(t *testing.T) {
	runOnFixture(t, "merge before the gap", func(t *testing.T, f *fixture) {
		f.pushCommits(1)
		f.PushAttachments(project, "topic")
		originalKeys := f.ListAttachmentKeys(project)
		require.NoError(t, f.planBranchLoss().Execute(t.Context()))
		require.NoError(t, f.store.Delete(t.Context(), originalKeys...)) // The lost slot may have repacked their owner.
		f.Instance = maintenancetest.StartInstance(t, f.store)
		copiedKeys := f.ListAttachmentKeys(project)
		require.Len(t, copiedKeys, len(originalKeys))
		assert.Subset(t, maintenancetest.ListKeys(t, f.store, keys.PacksRoot), copiedKeys)
		maintenancetest.RequireIntact(t, f.store, project)

		f.PushAttachments(project, "later") // The merge passes the copies to an owner under uploads/.
		assert.Subset(t, f.ListAttachmentKeys(project), copiedKeys)
		f.Fork(project, "team/fork")
		f.RequireCollect(project, maintenance.Policy{Exhaustive: true, Retention: maintenance.DefaultRetention})
		maintenancetest.RequireIntact(t, f.store, "team/fork")
	})
}

func TestPackWithALostAttachmentKeepsItsKeys(t *testing.T) {
	runOnFixture(t, "merge before the gap", func(t *testing.T, f *fixture) {
		f.pushCommits(1)
		f.PushAttachments(project, "topic")
		originalKeys := f.ListAttachmentKeys(project)
		plan := f.planBranchLoss()
		require.NoError(t, f.store.Delete(t.Context(), originalKeys[0]))
		require.NoError(t, plan.Execute(t.Context()))
		assert.Equal(t, originalKeys, maintenancetest.StartInstance(t, f.store).ListAttachmentKeys(project))
	})
}

func TestRepairRebuildsTheSlotsOfAMergeAndOfItsAttachments(t *testing.T) {
	runOnFixture(t, "push and merge", func(t *testing.T, f *fixture) {
		f.pushCommits(1)
		f.PushAttachments(project, "topic")
		attachmentKeys, mergeSlot := f.ListAttachmentKeys(project), f.Sync(project).Slot
		f.pushCommits(2)
		f.loseSlots(3, mergeSlot)
		f.requireRepaired(2)
		assert.Len(t, maintenancetest.StartInstance(t, f.store).ListAttachmentKeys(project), len(attachmentKeys))
	})
}

// A collection may delete the inputs of an abandoned merge before its output. Without a digest, that merge can explain a lost slot.
func TestRepairRefusesAnAbandonedMergeWhoseAttachmentWasCollected(t *testing.T) {
	runOnFixture(t, "two merges of one group", func(t *testing.T, f *fixture) {
		f.pushCommits(1)
		f.PushMergeGroup(project, "topic")
		inputs, earlierKeys := f.Sync(project).Packs, maintenancetest.ListKeys(t, f.store, keys.UploadsRoot)
		f.abandonMerge()
		abandonedKeys := slices.DeleteFunc(maintenancetest.ListKeys(t, f.store, keys.UploadsRoot), func(key string) bool { return slices.Contains(earlierKeys, key) })
		require.Len(t, abandonedKeys, 1)

		require.NoError(t, f.Compact(t.Context(), project))
		merged := f.Sync(project)
		require.Empty(t, f.ListAttachmentKeys(project))
		f.pushCommits(1)
		outputKey := merged.Packs[slices.IndexFunc(merged.Packs, func(pack *repostate.Pack) bool { return pack.Slot == merged.Slot })].Key
		output, err := f.store.Get(t.Context(), outputKey, objstore.Range{})
		require.NoError(t, err)
		time.Sleep(time.Minute) // The time of the abandoned upload is then closer to that of the lost slot.
		require.NoError(t, f.store.Put(t.Context(), outputKey, objstore.NewBody(output)))
		f.removeDigest(merged.Slot + 1)
		f.loseSlots(merged.Slot)
		f.deleteCheckpoints()
		require.NoError(t, f.store.Delete(t.Context(), inputs[1].Key, keys.GetTailKey(project), keys.GetLatestKey(project)))

		err = f.checkPlanClosure()
		require.ErrorIs(t, err, repair.ErrUnrepairable)
		require.ErrorContains(t, err, abandonedKeys[0])
		require.NoError(t, f.store.Delete(t.Context(), abandonedKeys...)) // The error recommends that.
		f.requireRepaired(1)
	})
}

// abandonMerge leaves the upload of a merge with attachments whose instance crashed before it wrote a slot.
func (f *fixture) abandonMerge() {
	crashing := maintenancetest.StartInstance(f.t, f.store)
	crashing.PauseBefore(func(request objstore.Request) bool { return request.Kind == objstore.KindCreate })
	ctx, cancel := context.WithCancel(f.t.Context())
	go crashing.TryMergeWithAttachments(ctx, project) //nolint:errcheck // It never commits.
	time.Sleep(5 * time.Second)
	cancel()
	crashing.Stop()
	f.Stop()
	f.Instance = maintenancetest.StartInstance(f.t, f.store) // It decides no upload that is older than its process.
}
