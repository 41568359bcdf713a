package merge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestScheduleBacksOffForEachPrecedingLease(t *testing.T) {
	startedAt := time.Now()
	for _, test := range []struct {
		rank, leaseCount int
		expectedDelay    time.Duration
	}{
		{0, 0, 0},
		{0, 1, 6 * time.Second},
		{1, 0, 2400 * time.Millisecond},
		{1, 2, 15 * time.Second},
		{4, 0, 4400 * time.Millisecond},
		{maxRank, 0, 8400 * time.Millisecond},
		{maxRank, 64, 8400 * time.Millisecond * 390625 / 256},
	} {
		schedule := newBuildSchedule(startedAt, repostate.MergeRequestID{7: 255}, test.rank, 0)
		assert.False(t, schedule.isDue(startedAt.Add(test.expectedDelay-1), test.leaseCount), test)
		assert.True(t, schedule.isDue(startedAt.Add(test.expectedDelay), test.leaseCount), test)
	}
}

func TestEndOfALeaseDoesNotPostponeTheHolderOfAnother(t *testing.T) {
	startedAt := time.Now()
	schedule := newBuildSchedule(startedAt, repostate.MergeRequestID{}, 1, 0)
	schedule.setLeases(startedAt, 3, true, time.Minute)
	schedule.setLeases(startedAt.Add(5*time.Second), 1, true, time.Minute)
	assert.True(t, schedule.isDue(startedAt.Add(6*time.Second), 1))
	schedule.setLeases(startedAt.Add(5*time.Second), 0, true, time.Minute)
	assert.True(t, schedule.isDue(startedAt.Add(5*time.Second), 0), "the holder of the first lease")
}
