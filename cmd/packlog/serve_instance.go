package main

import (
	"context"
	"log/slog"
	"runtime"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/admission"
	"github.com/veltrane/packlog/internal/service/advertise"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/receivepack"
	"github.com/veltrane/packlog/internal/service/uploadpack"
	"github.com/veltrane/packlog/internal/transport/metrics"
)

// instance is the services that the transports of one server share.
type instance struct {
	*bucket
	logger     *slog.Logger
	metrics    *metrics.Metrics
	maintainer *maintenance.Maintainer
	// isCompacting makes the instance run the merges that it owns.
	isCompacting   bool
	ingester       *ingest.Service
	receivePack    *receivepack.Service
	uploadPack     *uploadpack.Service
	advertisements *advertise.Cache
}

// newInstance sends no request. The caller closes the result.
func (c *serveCommand) newInstance(ctx context.Context, logger *slog.Logger) (*instance, error) {
	if err := c.createSpoolDirectory(); err != nil {
		return nil, err
	}
	running := &instance{logger: logger, metrics: metrics.New(getVersion()), isCompacting: c.Compaction}
	var err error
	running.bucket, err = c.openBucketWithOptions(ctx, bucketOptions{
		observeStore: running.metrics.ObserveStoreRequest,
		objects:      odb.CacheOptions{MemoryBytes: int64(c.MemoryCacheSize), DiskBytes: int64(c.DiskCacheSize), Directory: c.CacheDirectory},
		logs: repolog.Options{
			Strategy: c.CommitStrategy, ManifestInKey: c.ManifestInKey, Logger: logger,
			OnSlotWon: running.observeWonSlot, OnResult: running.observeResult, OnRaceLost: running.metrics.ObserveRaceLost,
		},
		repositories: repository.Options{MemoryLimit: int64(c.StateCacheSize)},
	})
	if err != nil {
		return nil, err
	}
	running.metrics.AddClock(running.clock)
	running.metrics.AddCaches(running.objects, running.repositories)
	running.maintainer = maintenance.New(maintenance.Options{
		Store: running.store, Clock: running.clock, OpenRepository: running.repositories.Open, Logger: logger,
		MemoryLimit: int64(c.MaintenanceMemory), SpoolDirectory: c.SpoolDirectory,
	})
	running.metrics.AddMaintenance(running.maintainer.GetStats)
	running.advertisements = advertise.NewCache(int64(c.AdvertisementCacheSize))
	running.ingester = ingest.NewService(ingest.Options{
		Limits:         c.getPushLimits(),
		SpoolDirectory: c.SpoolDirectory,
		Admit:          c.newQueue(running, "push", c.MaxConcurrentPushes).Acquire,
		OnPhase:        running.metrics.ObservePushPhase,
	})
	running.receivePack = receivepack.NewService(running.ingester, running.advertisements)
	running.uploadPack = uploadpack.NewService(uploadpack.Options{
		Refs:                running.advertisements,
		ResultCacheBytes:    int64(c.ResultCacheSize),
		MaxNegotiationBytes: int64(c.MaxNegotiationSize),
		Admit:               c.newQueue(running, "fetch", c.MaxFetchesPerCore*runtime.GOMAXPROCS(0)).Acquire,
		OnResultCacheLookup: running.metrics.ObserveResultCacheLookup,
	})
	running.metrics.AddMetadataCache("state", running.repositories.GetByteCount)
	running.metrics.AddMetadataCache("advertisement", running.advertisements.GetSize)
	running.metrics.AddMetadataCache("fetch_result", running.uploadPack.GetResultCacheSize)
	return running, nil
}

func (c *serveCommand) newQueue(running *instance, name string, maxRunning int) *admission.Queue {
	queue := admission.NewQueue(admission.Limits{MaxRunning: maxRunning, MaxWaiting: c.MaxQueuedRequests})
	running.metrics.AddQueue(name, queue)
	return queue
}

func (i *instance) observeWonSlot(name reponame.Name, record *repostate.Record, state *repostate.State) {
	i.metrics.ObserveSlotWon(record)
	if i.isCompacting {
		i.maintainer.ObserveWonSlot(name, state)
	}
}

func (i *instance) observeResult(name reponame.Name, result repolog.Result) {
	if i.isCompacting {
		i.maintainer.ObserveResult(name, result)
	}
}

func (i *instance) getCachedBytes() int64 {
	return i.objects.GetStats().MemoryBytes + i.repositories.GetByteCount() + i.advertisements.GetSize() + i.uploadPack.GetResultCacheSize()
}

func (i *instance) close() {
	i.maintainer.Close()
	i.bucket.close()
}
