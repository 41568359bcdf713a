package repair_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func TestRepairKeepsEachUpdateInItsAcknowledgedSlot(t *testing.T) {
	var violation error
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
		_, violation = admin.RestoreRef(t.Context(), "admin", project, repoadmin.RestoreRefOptions{Ref: "topic", Slot: deletionSlot - 1})
	})
	knownbug.ExpectFailure(t, violation, "did not exist after slot")
}
