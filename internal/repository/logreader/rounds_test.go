package logreader

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/repository/logruntime"
)

func TestReadersOfAThrottledLogShareRoundsAndAPushDoesNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var startTimes []time.Duration
		startedAt := time.Now()
		runtime := logruntime.New(slog.Default(), time.Now, [32]byte{})
		defer runtime.Close()
		rounds := &roundScheduler{runtime: runtime, permits: make(chan struct{}, 1), findHead: func(context.Context) error {
			startTimes = append(startTimes, time.Since(startedAt))
			return nil
		}}
		interval := runtime.ToDuration(deferredRoundInterval)
		<-rounds.joinRoundAfter(0, true).done
		<-rounds.joinRoundAfter(1, true).done
		deferred := rounds.joinRoundAfter(2, true)
		time.Sleep(interval / 2)
		assert.Same(t, deferred, rounds.joinRoundAfter(2, false))
		<-deferred.done
		assert.Equal(t, []time.Duration{0, interval, interval * 3 / 2}, startTimes)
	})
}
