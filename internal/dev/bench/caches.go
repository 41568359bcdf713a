package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/bench/target"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const (
	cacheSampleInterval = 100 * time.Millisecond
	stateEvictionDelay  = 3 * time.Second
	bytesPerMiB         = 1 << 20
	// cacheFilesKey is the key of the cache directory's size among the metrics.
	cacheFilesKey = "cache files"
)

// Caches measures one instance whose working set is several times the limit of each cache.
type Caches struct {
	Repositories int           `help:"Copies of the repository in the working set." default:"32" positive:""`
	MemoryMiB    int64         `name:"memory-mib" help:"Size of the memory cache, in MiB. The other caches are sized in proportion." default:"128" positive:""`
	Concurrency  int           `help:"Clients that push and clone back to back." default:"32" positive:""`
	Duration     time.Duration `help:"Length of the run." default:"20s" positive:""`
}

// cacheLimit is the setting of one cache, and the metric that has its size.
type cacheLimit struct {
	name, variable, metric string
	byteCount              int64
}

func (w *Caches) listLimits() []cacheLimit {
	memory := w.MemoryMiB * bytesPerMiB
	return []cacheLimit{
		{"memory cache", "PACKLOG_MEMORY_CACHE_SIZE", `packlog_cache_bytes{tier="memory"}`, memory},
		{"disk cache", "PACKLOG_DISK_CACHE_SIZE", `packlog_cache_bytes{tier="disk"}`, 2 * memory},
		{"result cache", "PACKLOG_RESULT_CACHE_SIZE", `packlog_metadata_cache_bytes{cache="fetch_result"}`, memory / 32},
		{"state cache", "PACKLOG_STATE_CACHE_SIZE", `packlog_metadata_cache_bytes{cache="state"}`, memory / 64},
		{"advertisement cache", "PACKLOG_ADVERTISEMENT_CACHE_SIZE", `packlog_metadata_cache_bytes{cache="advertisement"}`, memory / 256},
	}
}

// Run runs the workload.
func (w *Caches) Run(ctx context.Context, h *Harness) error {
	h.options.Peer = false
	repository, err := h.setUp(ctx, 1, "default")
	if err != nil {
		return err
	}
	if h.cluster.Processes == nil {
		return target.ErrNotOwned
	}
	fixtures := make([]*fixture, w.Repositories)
	for index := range fixtures {
		fixtures[index] = h.newFixture(h.cluster, repository)
	}
	if err := h.importFixtures(ctx, fixtures...); err != nil {
		return err
	}
	var environment []string
	for _, limit := range w.listLimits() {
		environment = append(environment, fmt.Sprint(limit.variable, "=", limit.byteCount))
	}
	if err := h.cluster.Processes.RestartInstances(ctx, environment...); err != nil {
		return err
	}
	h.cluster.GetEndpoints().Client.Close()
	run, err := w.measureTraffic(ctx, h, fixtures)
	if err != nil {
		return err
	}
	return h.finishRun(ctx, fixtures[0], run)
}

func (w *Caches) measureTraffic(ctx context.Context, h *Harness, fixtures []*fixture) (*report.Run, error) {
	agents := make([][]*agent, len(fixtures)) // Indexed by repository and client.
	for index, f := range fixtures {
		agents[index] = f.addUnpreparedAgents(w.Concurrency)
	}
	peaks := map[string]float64{}
	label := fmt.Sprintf("%d repositories of %d MiB", len(fixtures), len(fixtures[0].repository.Pack)/bytesPerMiB)
	run, err := h.measureRun(ctx, h.cluster, label, func(results *recorder) {
		stopAt := results.startedAt.Add(w.Duration)
		runConcurrently(w.Concurrency+1, func(worker int) {
			if worker == w.Concurrency {
				results.recordFailure(samplePeaks(ctx, h.cluster, stopAt, peaks))
				return
			}
			random := h.newRandom(uint64(worker))
			for isFirst := true; ctx.Err() == nil && (isFirst || time.Now().Before(stopAt)); isFirst = false {
				index := random.IntN(len(fixtures))
				pushAndClone(ctx, fixtures[index], agents[index][worker], results)
			}
		})
	})
	if err != nil {
		return nil, err
	}
	return run, w.addSizes(ctx, h.cluster, run, peaks)
}

// addSizes also reports each size after the traffic, because the state cache keeps what requests are using.
func (w *Caches) addSizes(ctx context.Context, cluster *target.Cluster, run *report.Run, peaks map[string]float64) error {
	ctxtime.Sleep(ctx, min(w.Duration, stateEvictionDelay))
	final, err := target.ScrapeMetrics(ctx, cluster.GetEndpoints().InstanceURLs[0])
	for _, limit := range w.listLimits() {
		name := fmt.Sprintf("%s of %g MiB", limit.name, float64(limit.byteCount)/bytesPerMiB)
		run.AddMetric(name+", peak", peaks[limit.metric]/bytesPerMiB, "MiB")
		run.AddMetric(name+", after the traffic", final[limit.metric]/bytesPerMiB, "MiB")
	}
	run.AddMetric("files in the cache directory, peak", peaks[cacheFilesKey]/bytesPerMiB, "MiB")
	return err
}

func pushAndClone(ctx context.Context, f *fixture, pusher *agent, results *recorder) {
	if err := pusher.preparePush(); err != nil {
		results.recordFailure(err)
		return
	}
	startedAt := time.Now()
	results.recordOperation(pushOperation, startedAt, pusher.push(ctx, f.client))
	for _, kind := range []cloneKind{shallowClone, bloblessClone, fullClone} {
		startedAt = time.Now()
		results.recordOperation(kind.operation, startedAt, f.clone(ctx, f.client, kind))
	}
}

// samplePeaks records the maximum of each metric of the first instance until stopAt.
func samplePeaks(ctx context.Context, cluster *target.Cluster, stopAt time.Time, peaks map[string]float64) error {
	for time.Now().Before(stopAt) && ctxtime.Sleep(ctx, cacheSampleInterval) {
		samples, err := target.ScrapeMetrics(ctx, cluster.GetEndpoints().InstanceURLs[0])
		if err != nil {
			return err
		}
		samples[cacheFilesKey] = float64(cluster.GetCacheFileBytes(0))
		for name, value := range samples {
			peaks[name] = max(peaks[name], value)
		}
	}
	return nil
}
