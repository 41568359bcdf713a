package merge_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/merge"
)

func TestSharedPushIsAttributedToTheActorsOfItsMerges(t *testing.T) {
	t.Parallel()
	newStore, sharedCount := exportBranches(t, newAgentHistory(2).createRepository(t)), 0
	buildRequest := func(instance *maintenancetest.Instance) merge.Request {
		return newRequest(instance, repostate.BySquash, "0")
	}
	for _, otherSource := range []string{"main", "1"} { // The first changes nothing.
		runPausedCalls(t, newStore, buildRequest, func(t *testing.T, call pausedCall) {
			_, err := squashBranchWith(t.Context(), (*merge.Service).QueueSources, call.other, otherSource)
			require.NoError(t, err)
			_, err = call.resume()
			require.NoError(t, err)
			var page logevent.Page
			for _, event := range listUserEvents(t, call.other, 1) {
				page.Events = append(page.Events, logevent.FeedEvent{Event: event})
				if len(event.Merges) > 0 {
					assert.Equal(t, event.Merges[len(event.Merges)-1].Actor, event.Actor)
					sharedCount += len(event.Merges) - 1
				}
			}
			assert.Len(t, logevent.Filter{Actor: "agent"}.SelectEvents(page).Events, 1)
		})
	}
	assert.Positive(t, sharedCount)
}
