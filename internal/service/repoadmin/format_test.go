package repoadmin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// createWithUndecidedFormat creates targetName as a first Git LFS upload does.
func createWithUndecidedFormat(other instance) {
	other.Submit(targetName, repostate.Operation{Create: &repostate.Create{Settings: repostate.Settings{FormatIsUndecided: true}}})
}

func TestRestoreToASlotBeforeTheFirstPushKeepsTheFormatOfThePacks(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		createWithUndecidedFormat(other)
		other.Push(targetName, "main", noCommit, firstCommit)
		_, err := other.admin.Delete(t.Context(), actor, targetName)
		require.NoError(t, err)

		_, err = other.admin.Restore(t.Context(), actor, targetName, repoadmin.RestoreOptions{Slot: 1})
		require.NoError(t, err)
		require.False(t, other.Sync(targetName).AcceptsAnyFormat(), "the live packs have a format")
		maintenancetest.RequireIntact(t, store, targetName)
	})
}

func TestForkKeepsAnUndecidedFormat(t *testing.T) {
	runWithSource(t, func(t *testing.T, _ objstore.Store, other instance) {
		createWithUndecidedFormat(other)
		_, err := other.admin.Fork(t.Context(), actor, targetName, "team/fork")
		require.NoError(t, err)
		require.True(t, other.Sync("team/fork").AcceptsAnyFormat())
	})
}
