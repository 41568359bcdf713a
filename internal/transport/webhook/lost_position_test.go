package webhook_test

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logevent"
)

// The log has no gap, so nothing asks for a repair. See journal/bugs/feed-consumer-misses-reset.md.
func TestConsumerOfTheFeedGetsThePushThatReplacesALostNewestSlot(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, store: objstore.NewMemory()}
		crashed := f.startCommand()
		f.pushBranches(crashed, 3)
		crashed.Stop()
		require.NoError(t, f.store.Delete(t.Context(), append(maintenancetest.ListKeys(t, f.store, keys.DerivedRoot), keys.GetSlotKey(project, 3))...))
		server := f.startCommand()
		f.pushBranches(server, 1)
		page, err := logevent.ReadPage(t.Context(), server.Open(project).Log, logevent.GetEndOfSlot(3), server.Sync(project), 10)
		require.NoError(t, err)
		if !slices.ContainsFunc(page.Events, func(event logevent.FeedEvent) bool {
			return event.Kind == "reset" || event.Updates[0].Ref == "refs/heads/branch4"
		}) {
			violation = errors.New("the consumer got neither the push nor a reset")
		}
	})
	knownbug.ExpectFailure(t, violation, "neither the push nor a reset")
}
