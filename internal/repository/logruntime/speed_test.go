package logruntime

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const usualLatency = 50 * time.Millisecond

// readAndCompare has three reads take latency, and then reads a slot of slotAge, until period has passed.
func readAndCompare(r *Runtime, period, latency, writerLatency, slotAge time.Duration) {
	r.ReadProbeKey = func(ctx context.Context) bool { return ctxtime.Sleep(ctx, latency) }
	for end := time.Now().Add(period); time.Now().Before(end); {
		time.Sleep(latency + time.Millisecond)
		for range minSpeedSampleCount {
			r.Speed.addSample(latency)
		}
		r.ObserveWriter(writerLatency, time.Now().Add(-slotAge))
	}
	r.tasks.Wait()
}

func TestProcessIsSlowOnlyIfItStaysMuchSlowerThanCurrentWriters(t *testing.T) {
	for name, test := range map[string]struct {
		period, latency, writerLatency, slotAge time.Duration
		isSlow                                  bool
	}{
		"ten times":         {3 * time.Second, 10 * usualLatency, usualLatency, 0, true},
		"twice":             {time.Minute, 2 * time.Second, time.Second, 0, false},
		"small difference":  {time.Minute, 50 * time.Millisecond, time.Millisecond, 0, false},
		"briefly":           {time.Second, 10 * usualLatency, usualLatency, 0, false},
		"old slots":         {time.Minute, 10 * usualLatency, usualLatency, time.Hour, false},
		"unstated latency":  {time.Minute, 10 * usualLatency, 0, 0, false},
		"whole store's too": {time.Minute, 10 * usualLatency, 10 * usualLatency, 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := New(slog.New(slog.DiscardHandler), time.Now, [32]byte{})
			readAndCompare(r, test.period, test.latency, test.writerLatency, test.slotAge)
			assert.Equal(t, test.isSlow, r.Speed.IsSlow(), name)
		})
	}
}

func TestOnePauseDoesNotMakeAProcessSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := New(slog.New(slog.DiscardHandler), time.Now, [32]byte{})
		readAndCompare(r, time.Second, time.Minute, usualLatency, 0)
		time.Sleep(confirmationPeriod + time.Millisecond)
		r.ObserveWriter(usualLatency, time.Now())
		r.tasks.Wait()
		assert.False(t, r.Speed.IsSlow())
	})
}

func TestSlowStatusEnds(t *testing.T) {
	for name, endStatus := range map[string]func(*Runtime){
		"after a recovery":               func(r *Runtime) { readAndCompare(r, time.Second, usualLatency, 0, 0) },
		"when the writers are slow too":  func(r *Runtime) { readAndCompare(r, 3*time.Second, 10*usualLatency, 10*usualLatency, 0) },
		"without any further comparison": func(*Runtime) { time.Sleep(maxSlowPeriod) },
	} {
		synctest.Test(t, func(t *testing.T) {
			r := New(slog.New(slog.DiscardHandler), time.Now, [32]byte{})
			readAndCompare(r, 2*maxSlowPeriod, 10*usualLatency, usualLatency, 0)
			assert.True(t, r.Speed.IsSlow(), name)
			endStatus(r)
			assert.False(t, r.Speed.IsSlow(), name)
		})
	}
}

func TestOnlyRepeatedLongTimerLagsRaiseTheReadLatency(t *testing.T) {
	const longLag = 80 * time.Millisecond
	for name, test := range map[string]struct {
		lags            []time.Duration
		expectedPenalty time.Duration
	}{
		"starved":   {[]time.Duration{0, longLag, longLag, 2 * longLag}, lagsPerRead * longLag},
		"one pause": {[]time.Duration{0, 0, time.Minute}, 0},
		"busy":      {[]time.Duration{longLag / 2, longLag / 2, longLag / 2}, 0},
		"recovered": {[]time.Duration{longLag, longLag, longLag, 0}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var monitor SpeedMonitor
			for _, lag := range test.lags {
				monitor.timerLag.addSample(lag)
			}
			for range minSpeedSampleCount {
				monitor.addSample(usualLatency)
			}
			assert.Equal(t, usualLatency+test.expectedPenalty, monitor.GetLatency(), name)
		})
	}
}
