package repoadmin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func TestRestoreToAnEarlierSlotRetainsTheLaterRefValues(t *testing.T) {
	runWithSource(t, func(t *testing.T, _ objstore.Store, other instance) {
		policy := maintenance.Policy{Retention: maintenance.DefaultRetention, Exhaustive: true}
		second := maintenancetest.NewCommit("second", firstCommit)
		other.Push(sourceName, "topic", noCommit, second)
		time.Sleep(2 * policy.Retention)
		_, err := other.admin.Delete(t.Context(), actor, sourceName)
		require.NoError(t, err)
		_, err = other.admin.Restore(t.Context(), actor, sourceName, repoadmin.RestoreOptions{Slot: 1})
		require.NoError(t, err)

		time.Sleep(policy.Retention - time.Hour)
		other.RequireCollect(sourceName, policy)
		require.True(t, other.HasObject(sourceName, second.ID), "a ref pointed to it within the retention period")

		time.Sleep(time.Hour)
		other.RequireCollect(sourceName, policy)
		require.False(t, other.HasObject(sourceName, second.ID))
	})
}
