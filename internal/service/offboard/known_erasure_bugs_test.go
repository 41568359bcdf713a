package offboard_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func checkNoKeyHasPersonalText(t *testing.T, store objstore.Store) error {
	if storeKeys := listKeysWithText(t, store, personalText); len(storeKeys) > 0 {
		return fmt.Errorf("personal text remains in %v", storeKeys)
	}
	return nil
}

// eraseBeforeDelayedCheckpoint erases the namespace, and then stores the latest checkpoint from before that.
func eraseBeforeDelayedCheckpoint(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
	require.NoError(t, server.Open(erasedName).Log.Settle(t.Context()))
	content, err := store.Get(t.Context(), keys.GetLatestKey(erasedName), objstore.Range{})
	require.NoError(t, err)
	require.Empty(t, purgeNamespace(t, server, true))
	require.NoError(t, store.Put(t.Context(), keys.GetLatestKey(erasedName), objstore.NewBody(content)))
}

func TestDelayedCheckpointDoesNotOutliveTheErasure(t *testing.T) {
	var violation error
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		eraseBeforeDelayedCheckpoint(t, store, server)
		violation = checkNoKeyHasPersonalText(t, store)
	})
	knownbug.ExpectFailure(t, violation, "remains in .*latest")
}

func TestRepeatedErasureRemovesWhatAnEarlierReleaseLeft(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		eraseBeforeDelayedCheckpoint(t, store, server)
		record := (&repostate.ObjectList{ObjectIDs: []object.ID{maintenancetest.NewCommit("leak").ID}, Slot: 2}).Encode()
		require.NoError(t, store.Put(t.Context(), keys.GetPurgeKey(erasedName, record), objstore.NewBody(record)))

		require.Empty(t, purgeNamespace(t, maintenancetest.StartInstance(t, store), true))

		require.NoError(t, checkNoKeyHasPersonalText(t, store))
		require.Empty(t, maintenancetest.ListKeys(t, store, keys.PurgesRoot))
	})
}
