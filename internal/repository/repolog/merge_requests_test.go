package repolog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestPushesYieldOnlyToARequestThatIsStillLosing(t *testing.T) {
	newOutcomes := func(ids ...byte) (outcomes []repostate.MergeOutcome) {
		for _, id := range ids {
			outcomes = append(outcomes, repostate.MergeOutcome{RequestID: repostate.MergeRequestID{id}})
		}
		return outcomes
	}
	// The last loss has the given age.
	addLosses := func(requests racingRequests, interval, age time.Duration, ids ...byte) racingRequests {
		for index, id := range ids {
			requests = requests.addLoss(newOutcomes(id), time.Now().Add(-age-interval*time.Duration(len(ids)-1-index)))
		}
		return requests
	}
	synctest.Test(t, func(t *testing.T) {
		const interval = 10 * time.Second
		assert.Equal(t, maxRequestYieldTime, addLosses(nil, time.Hour, 0, 1, 1, 1).computeYieldTime())
		assert.Zero(t, addLosses(nil, interval, 0, 1, 2, 3, 1).computeYieldTime(), "different requests")
		assert.Zero(t, addLosses(nil, interval, time.Minute, 1, 1, 1).computeYieldTime(), "old slots on a cold instance")
		assert.Zero(t, addLosses(nil, interval, 0, 1, 1, 1).addWin(newOutcomes(2, 1)).computeYieldTime(), "decided after its losses")
		assert.Zero(t, addLosses(racingRequests{}.addWin(newOutcomes(1)), interval, 0, 1, 1, 1).computeYieldTime(), "decided before its losses")

		abandoned := addLosses(nil, interval, 0, 1, 1, 1).addWin(newOutcomes(2))
		assert.Equal(t, 2*interval, abandoned.computeYieldTime())
		time.Sleep(2 * interval)
		assert.Zero(t, abandoned.computeYieldTime())
	})
}
