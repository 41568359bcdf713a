package repair_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestRepairFillsAListedSlotThatTheStoreThenLoses(t *testing.T) {
	runOnFixture(t, "slot 3", func(t *testing.T, f *fixture) {
		f.pushCommits(4)
		f.Stop()
		key := keys.GetSlotKey(project, 3)
		require.NoError(t, f.store.Put(t.Context(), key, objstore.NewBody(nil)))
		plan, err := f.planRepair()
		require.NoError(t, err)
		f.loseSlots(3)
		require.NoError(t, plan.Execute(t.Context()))

		assert.ErrorIs(t, f.store.Create(t.Context(), key, nil), objstore.ErrExists, "a writer at slot 2 can commit into the gap")
		maintenancetest.RequireIntact(t, f.store, project)
	})
}
