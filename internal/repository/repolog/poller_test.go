package repolog

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/logreader"
)

// These equal the constants of logreader.
const (
	activePollInterval = 500 * time.Millisecond
	idlePollInterval   = time.Second
	minIdleTime        = time.Minute
	maxPollSyncAge     = 10 * time.Second
)

// watchUntil runs watcherCount watchers, each of which joins polls until isDone accepts one.
func watchUntil(t *testing.T, log *Log, watcherCount int, isDone func(*logreader.Poll) bool) {
	var watchers sync.WaitGroup
	for index := range watcherCount {
		watchers.Go(func() {
			time.Sleep(time.Duration(index) * time.Millisecond)
			for {
				poll := log.Poller.JoinPoll()
				if <-poll.Done; !assert.NoError(t, poll.Err) || isDone(poll) {
					return
				}
			}
		})
	}
	watchers.Wait()
}

func TestWatchersOfAQuietLogShareOneProbePerInterval(t *testing.T) {
	const duration = 40 * time.Second
	for quietTime, interval := range map[time.Duration]time.Duration{0: activePollInterval, minIdleTime: idlePollInterval} {
		synctest.Test(t, func(t *testing.T) {
			memory, _ := newHistory(t, 3)
			time.Sleep(quietTime)
			log, recorder := openRecordedLog(t, memory)
			syncLog(t, log)
			recorder.Reset()
			startedAt := time.Now()
			watchUntil(t, log, 100, func(*logreader.Poll) bool { return time.Since(startedAt) >= duration })
			assert.InDelta(t, int(duration/interval), len(recorder.GetStats().Requests), 2)
			assert.LessOrEqual(t, recorder.GetStats().Counts[objstore.KindList], int(duration/maxPollSyncAge))
		})
	}
}

func TestWatchersGetNewRecordsWithinAnIntervalAndFromMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 3)
		log, recorder := openRecordedLog(t, memory)
		syncLog(t, log)
		writtenAt := time.Now().Add(2 * time.Second)
		time.AfterFunc(time.Until(writtenAt), func() { createBranches(t, openLog(t, memory, Options{}), 4, 5) })
		watchUntil(t, log, 10, func(poll *logreader.Poll) bool { return poll.State.Slot == 5 })
		assert.Less(t, time.Since(writtenAt), activePollInterval+4*testLatency)

		time.Sleep(time.Second)
		recorder.Reset()
		var slots []uint64
		for record, err := range log.History.ReadCachedRecords(t.Context(), 4, 5) {
			assert.NoError(t, err)
			slots = append(slots, record.Slot)
		}
		assert.Equal(t, []uint64{4, 5}, slots)
		assert.Empty(t, recorder.GetStats().Requests)
	})
}
