package repair_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func TestRepairKeepsEachUpdateInItsAcknowledgedSlot(t *testing.T) {
	runOnFixture(t, "adjacent slots", func(t *testing.T, f *fixture) {
		commit, absent := maintenancetest.NewCommit("topic"), maintenancetest.Commit{}
		f.Push(project, "topic", absent, commit)
		other := maintenancetest.StartInstance(t, f.store)
		other.Sync(project)
		pause := other.PauseBefore(func(request objstore.Request) bool { return strings.HasPrefix(request.Key, keys.UploadsRoot) })
		deletionSlots := make(chan uint64)
		go func() { deletionSlots <- other.Push(project, "topic", commit, absent).Slot }()
		<-pause.Reached
		f.Push(project, "earlier", absent, commit)
		pause.Resume()
		deletionSlot := <-deletionSlots
		f.Push(project, "later", absent, commit)
		f.Stop()
		other.Stop()
		lostKeys := append(maintenancetest.ListKeys(t, f.store, keys.DerivedRoot), keys.GetSlotKey(project, deletionSlot-1), keys.GetSlotKey(project, deletionSlot))
		require.NoError(t, f.store.Delete(t.Context(), lostKeys...))
		require.NoError(t, f.executeRepair(f.store, project))

		admin := maintenancetest.StartInstance(t, f.store).Node.Admin
		restoration, err := admin.RestoreRef(t.Context(), "admin", project, repoadmin.RestoreRefOptions{Ref: "topic", Slot: deletionSlot - 1})
		require.NoError(t, err)
		require.Equal(t, commit.ID.String(), restoration.New)
	})
}

func TestRestorationDoesNotGuessTheSlotOfARebuiltUpdate(t *testing.T) {
	runOnGeneratedLog(t, func(t *testing.T, g *generatedLog) {
		g.hasDigests = true
		g.commitToBranches("main")
		update := g.uploadCommit("main")
		g.commitToBranches("other")
		g.writeSlot(update)
		g.commitToBranches("other")
		g.loseSlotRange(2, 3)
		require.NoError(t, g.requireOriginalContent().Execute(t.Context()))

		admin := maintenancetest.StartInstance(t, g.store).Node.Admin
		_, err := admin.RestoreRef(t.Context(), "admin", project, repoadmin.RestoreRefOptions{Ref: "main", Slot: 2})
		require.ErrorContains(t, err, "restore it to slot 1 or 3")
	})
}

func TestRefIsRestoredToEachRebuiltSlotOfSuccessivePushes(t *testing.T) {
	runOnFixture(t, "one branch", func(t *testing.T, f *fixture) {
		f.pushCommits(6)
		f.Stop()
		f.loseSlots(2, 3, 4, 5)
		f.requireRepaired(4)
		admin := maintenancetest.StartInstance(t, f.store).Node.Admin
		for slot := range uint64(5) {
			restoration, err := admin.RestoreRef(t.Context(), "admin", project, repoadmin.RestoreRefOptions{Ref: "main", Slot: slot + 1})
			require.NoError(t, err)
			require.Equal(t, f.commits[slot+1].ID.String(), restoration.New)
		}
	})
}
