package repoadmin_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func TestRestorationOfTheCurrentValueObeysTheObservedSlot(t *testing.T) {
	runWithSource(t, func(t *testing.T, _ objstore.Store, other instance) {
		firstSlot, second := other.Sync(sourceName).Slot, maintenancetest.NewCommit("second", firstCommit)
		other.Push(sourceName, "main", firstCommit, second)
		other.Push(sourceName, "main", second, firstCommit)
		lastSlot := other.Sync(sourceName).Slot
		restoreRef := func(observedSlot uint64) error {
			admin := other.admin.WithRequest(commit.Request{Precondition: commit.AtSlot(observedSlot)})
			_, err := admin.RestoreRef(t.Context(), actor, sourceName, repoadmin.RestoreRefOptions{Ref: "main", Slot: firstSlot})
			return err
		}
		require.NoError(t, restoreRef(lastSlot))
		assert.Equal(t, lastSlot, other.Sync(sourceName).Slot)
		requireCode(t, repostate.Stale, restoreRef(firstSlot))
		err := restoreRef(lastSlot + 100)
		requireCode(t, repostate.Invalid, err)
		assert.ErrorContains(t, err, "does not exist")
	})
}
