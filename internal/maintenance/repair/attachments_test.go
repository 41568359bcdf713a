package repair_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/keys"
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
