package repolog

import (
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// maxRequestYieldTime bounds the delay of a push for a slow merge request, whose call may have ended.
	maxRequestYieldTime = time.Minute
	// maxSlowRequestYieldTime replaces that bound while the call is known to run. It exceeds any attempt, and only
	// distinguishes the expiry of a notice from other request IDs, and ends the retention of an abandoned request.
	maxSlowRequestYieldTime = 30 * 24 * time.Hour
	// maxRacingRequestCount is the number of requests that a mergeRace holds.
	maxRacingRequestCount = 32
)

// racingRequest is what the recent slots say about a merge request that was the first of a batch.
type racingRequest struct {
	id        repostate.MergeRequestID
	isDecided bool
	lossCount int
	// firstLostAt and lastLostAt are the times of slots, and seenAt is when this process applied the second.
	firstLostAt, lastLostAt, seenAt time.Time
}

// racingRequests is ordered by the last attempt, oldest first.
type racingRequests []racingRequest

// moveToEnd makes the request id the last element.
func (requests racingRequests) moveToEnd(id repostate.MergeRequestID) racingRequests {
	request := racingRequest{id: id}
	if index := slices.IndexFunc(requests, func(other racingRequest) bool { return other.id == id }); index >= 0 {
		request = requests[index]
		requests = slices.Delete(requests, index, index+1)
	}
	return append(requests[max(len(requests)+1-maxRacingRequestCount, 0):], request)
}

// addWin keeps the decided requests, because other calls' attempts for them may still lose.
func (requests racingRequests) addWin(outcomes []repostate.MergeOutcome) racingRequests {
	if len(outcomes) > 0 {
		requests = requests.moveToEnd(outcomes[0].RequestID)
	}
	for index, request := range requests {
		requests[index].isDecided = request.isDecided ||
			slices.ContainsFunc(outcomes, func(outcome repostate.MergeOutcome) bool { return outcome.RequestID == request.id })
	}
	return requests
}

func (requests racingRequests) addLoss(outcomes []repostate.MergeOutcome, lostAt time.Time) racingRequests {
	if len(outcomes) == 0 {
		return requests
	}
	requests = requests.moveToEnd(outcomes[0].RequestID)
	request := &requests[len(requests)-1]
	if request.lossCount == 0 {
		request.firstLostAt = lostAt
	}
	request.lossCount, request.lastLostAt, request.seenAt = request.lossCount+1, lostAt, time.Now()
	return requests
}

// computeYieldTime gives a request that keeps losing as much time after its last loss as it has been losing, which covers an attempt.
func (requests racingRequests) computeYieldTime() (delay time.Duration) {
	for _, request := range requests {
		delay = max(delay, request.computeYieldTime(maxRequestYieldTime))
	}
	return delay
}

func (request racingRequest) computeYieldTime(limit time.Duration) time.Duration {
	if request.isDecided || request.lossCount < minLostRaceCount {
		return 0
	}
	// This process may have applied the slot long after it was written. maxMergeRaceAge allows for clock skew.
	age := max(time.Since(request.seenAt), time.Since(request.lastLostAt)-maxMergeRaceAge)
	return min(request.lastLostAt.Sub(request.firstLostAt), limit) - age
}

func (request racingRequest) isSlow() bool {
	return request.lastLostAt.Sub(request.firstLostAt) > maxRequestYieldTime
}

// getRetentionTime returns how long after its last attempt a race with these requests is remembered.
func (requests racingRequests) getRetentionTime() time.Duration {
	if slices.ContainsFunc(requests, func(request racingRequest) bool { return !request.isDecided }) {
		return maxSlowRequestYieldTime
	}
	return maxRequestYieldTime
}
