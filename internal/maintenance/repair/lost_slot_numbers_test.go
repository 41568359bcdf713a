package repair_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commitpolicy"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestResetFollowsTheEmptySlotsThatAnOverwritingStoreMayHaveLost(t *testing.T) {
	requireResetAfterLostSlots(t, "with the last push", 0)
	requireResetAfterLostSlots(t, "after the last push", 1)
}

// requireResetAfterLostSlots loses an early slot, and all slots from firstLostOffset after the last push.
func requireResetAfterLostSlots(t *testing.T, name string, firstLostOffset uint64) {
	runOnFixture(t, name, func(t *testing.T, f *fixture) {
		f.pushCommits(4)
		state := f.Sync(project)
		lastPushSlot := state.Slot
		f.Stop()
		for range commitpolicy.MaxEmptySlotCount {
			record := state.Decide(nil, repostate.Stamp{Time: state.Time, WriterID: 1})
			require.NoError(t, f.store.Create(t.Context(), keys.GetSlotKey(project, record.Slot), record.Seal()))
			state = state.Apply(record)
		}
		f.loseSlots(2)
		for slot := lastPushSlot + firstLostOffset; slot <= state.Slot; slot++ {
			f.loseSlots(slot)
		}

		store := objstore.WithProfile(f.store, objstore.CephProfile)
		logs := repolog.NewClient(store, repolog.Options{})
		defer logs.Close()
		plan, err := repair.NewPlan(t.Context(), store, logs, project, nil)
		require.NoError(t, err)
		require.NoError(t, plan.Execute(t.Context()))
		assert.Greater(t, plan.ResetSlot, state.Slot)
	})
}
