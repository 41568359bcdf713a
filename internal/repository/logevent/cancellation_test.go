package logevent_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestFeedShowsEveryAcceptedCancellation(t *testing.T) {
	var slots []uint64
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, objstore.NewMemory())
		log := instance.Open("acme/app").Log
		after := logevent.GetEndOfSlot(instance.Submit("acme/app", repostate.Operation{Create: &repostate.Create{}}).Slot)
		for range 2 {
			frozenSlot := instance.Submit("acme/app", repostate.Operation{Freeze: &repostate.Freeze{Target: "acme/new"}}).Slot
			for range 3 {
				_, err := log.Submit(t.Context(), repostate.Operation{ValidatedAt: frozenSlot, Freeze: &repostate.Freeze{}}, nil)
				require.NoError(t, err)
			}
		}
		for hasMore := true; hasMore; {
			page, err := logevent.ReadPage(t.Context(), log, after, instance.Sync("acme/app"), 1)
			require.NoError(t, err)
			for _, event := range page.Events {
				slots = append(slots, event.Slot)
			}
			after, hasMore = page.Next, page.HasMore
		}
	})
	require.Equal(t, []uint64{2, 3, 4, 5, 6, 7, 8, 9}, slots)
}
