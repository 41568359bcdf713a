package webhook_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/transport/auth/revocation"
)

func TestErasedSlotsHaveOneMessageForATenant(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		receivers := newTenantReceivers(f)
		server := receivers.startTenantServer(nil)
		receivers.subscribe(server, "acme", "/acme", http.StatusNoContent)
		command := f.startCommand()
		f.pushBranches(command, 3)
		command.Submit(project, repostate.Operation{Delete: &repostate.Delete{}})
		command.RequireCollect(project, maintenance.Policy{Exhaustive: true})
		time.Sleep(2 * time.Second)
		require.NoError(t, command.EraseLog(t.Context(), project))
		f.runSweeps(server, 2)
		assert.Equal(t, []uint64{server.Sync(project).Slot}, receivers.listSlots("/acme", project))
	})
}

func TestTenantGetsOnlyNewEventsAfterARestore(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		receivers, ctx := newTenantReceivers(f), t.Context()
		original := receivers.startTenantServer(nil)
		var exports [2][]byte
		for index, path := range []string{"/snapshot", "/latest"} {
			receivers.subscribe(original, "acme", path, http.StatusNoContent)
			f.pushBranches(original, 2)
			time.Sleep(time.Minute)
			var err error
			exports[index], err = revocation.ExportList(ctx, f.store)
			require.NoError(t, err)
		}
		original.Stop()
		clear(receivers.slots)
		for _, root := range []string{keys.RevocationsRoot, keys.SettingsRoot, keys.WebhooksRoot} { // A restore writes none of these keys itself.
			require.NoError(t, f.store.Delete(ctx, maintenancetest.ListKeys(t, f.store, root)...))
		}
		importList := revocation.NewListImporter(new(objstore.Clock))
		require.NoError(t, importList(ctx, f.store, exports[0]))
		expectedSlots := f.pushBranches(f.startCommand(), 1)
		time.Sleep(time.Minute)
		require.NoError(t, importList(ctx, f.store, exports[1]), "a repeated restore")
		f.runSweeps(receivers.startTenantServer(nil), 2)
		assert.Equal(t, expectedSlots, receivers.listSlots("/latest", project))
	})
}
