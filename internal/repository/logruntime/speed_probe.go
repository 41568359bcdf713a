package logruntime

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// minSpeedProbeInterval separates the starts of two probes, each of which has minSpeedSampleCount reads.
	minSpeedProbeInterval = 1500 * time.Millisecond
	// speedProbeTimeout is also the duration that counts for a failed read.
	speedProbeTimeout = 5 * time.Second
)

// SlowInstanceMessage is logged when the process becomes slow.
const SlowInstanceMessage = "this instance is slow, and leaves merges to others: check its CPU time and its path to the store"

// CheckSlowness is Speed.IsSlow for a health check. A balancer sends a slow process no traffic, so this starts the probe that shows its recovery.
func (r *Runtime) CheckSlowness() (isSlow bool) {
	if isSlow = r.Speed.IsSlow(); isSlow {
		r.startSpeedProbe(r.Speed.observeRecoveryProbe)
	}
	return isSlow
}

// confirmSlowness makes the process slow if a probe is much slower than writerLatency too. Otherwise only the prefixes of some
// repositories are slow, and their traffic would remove one instance after another from the balancer.
func (r *Runtime) confirmSlowness(writerLatency time.Duration) {
	r.startSpeedProbe(func(latency time.Duration) {
		if r.Speed.observeConfirmationProbe(latency, writerLatency) {
			r.Logger.Warn(SlowInstanceMessage, "read_latency_ms", latency.Milliseconds(), "writer_read_latency_ms", writerLatency.Milliseconds())
		}
	})
}

// startSpeedProbe passes the latency of ReadProbeKey to observe, unless a probe has started within minSpeedProbeInterval.
func (r *Runtime) startSpeedProbe(observe func(latency time.Duration)) {
	probedAt := r.speedProbedAt.Load()
	if probedAt != nil && time.Since(*probedAt) < minSpeedProbeInterval || !r.speedProbedAt.CompareAndSwap(probedAt, new(time.Now())) {
		return
	}
	r.StartTask(func(ctx context.Context) {
		if latency := r.measureProbeLatency(ctx); ctx.Err() == nil {
			observe(latency)
		}
	})
}

func (r *Runtime) measureProbeLatency(ctx context.Context) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, speedProbeTimeout)
	defer cancel()
	r.Speed.timerLag.startMeasurement()
	durations, startedAt := make([]time.Duration, minSpeedSampleCount), time.Now()
	var reads sync.WaitGroup
	for index := range durations {
		reads.Go(func() {
			if durations[index] = speedProbeTimeout; r.ReadProbeKey(ctx) {
				durations[index] = time.Since(startedAt)
			}
		})
	}
	reads.Wait()
	slices.Sort(durations)
	return durations[len(durations)/2] + r.Speed.timerLag.getPenalty()
}
