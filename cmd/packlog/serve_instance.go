package main

import (
	"context"
	"log/slog"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/s3store"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/uploadpack"
	"github.com/veltrane/packlog/internal/transport/admissionhook"
	"github.com/veltrane/packlog/internal/transport/metrics"
	"github.com/veltrane/packlog/internal/transport/tracing"
	"github.com/veltrane/packlog/internal/transport/webhook"
)

// instance is the node of a server, with its log and metrics.
type instance struct {
	*node.Node
	logger       *slog.Logger
	metrics      *metrics.Metrics
	budget       *admission.Budget
	storeMonitor objstore.Monitor
	// traces is nil without a collector.
	traces *tracing.Exporter
	// admissionHook is nil without --admission-url.
	admissionHook *admissionhook.Hook
}

// Close ends the background work.
func (i *instance) Close() {
	if i.Node.Close(); i.admissionHook != nil {
		i.admissionHook.Close()
	}
	i.traces.Close()
}

func (i *instance) observeStoreRequest(observation objstore.Observation) {
	i.metrics.ObserveStoreRequest(observation)
	i.logger.LogAttrs(context.Background(), slog.LevelDebug, "store request",
		slog.String("request_id", observation.RequestID), slog.String("kind", string(observation.Kind)), slog.String("key", observation.Key),
		slog.Int64("bytes", observation.Bytes), trace.FormatMilliseconds("duration_ms", observation.Duration), slog.Any("error", observation.Err))
}

// newInstance sends no request. The caller closes the result.
func (c *serveCommand) newInstance(ctx context.Context, logger *slog.Logger, endpoint *webhook.Endpoint) (*instance, error) {
	admissionConfig, err := c.loadAdmissionConfig()
	if err != nil {
		return nil, withExitCode(exitcode.Usage, err)
	}
	if err := c.createSpoolDirectory(); err != nil {
		return nil, err
	}
	memory, storeLimiter := c.applyMemoryLimit(), objstore.NewLimiter()
	running := &instance{logger: logger, budget: c.newBudget(memory, storeLimiter), metrics: metrics.New(getVersion())}
	options := c.buildNodeOptions(running, memory)
	options.Webhooks = &webhook.Options{Endpoint: endpoint, TenantClient: webhook.NewTenantClient(c.AllowedRemoteHost), OnAttempt: running.metrics.AddWebhooks()}
	storeOptions := s3store.Options{Observe: running.observeStoreRequest, Monitor: &running.storeMonitor, Limiter: storeLimiter}
	if admissionConfig != nil {
		options.Repositories.AdmissionHook = func(ctx context.Context, name reponame.Name, write *repository.ProposedWrite) error {
			return running.admissionHook.AdmitWrite(ctx, name, write)
		}
	}
	if err := c.addClonePackOptions(ctx, &options, &storeOptions); err != nil {
		return nil, err
	}
	if running.Node, err = c.openNode(ctx, options, &storeOptions); err != nil {
		return nil, err
	}
	if admissionConfig != nil {
		running.admissionHook = admissionhook.New(*admissionConfig, running.Store, running.Clock, logger)
	}
	running.metrics.AddBudget(running.budget)
	running.metrics.AddSlowness(running.Logs.IsSlow)
	running.metrics.AddClock(running.Clock)
	running.metrics.AddCaches(running.Objects, running.Repositories)
	running.metrics.AddMaintenance(running.Maintainer.GetStats)
	running.metrics.AddMetadataCache("state", running.Repositories.GetByteCount)
	running.metrics.AddMetadataCache("advertisement", running.Advertisements.GetSize)
	running.metrics.AddMetadataCache("fetch_result", running.UploadPack.GetResultCacheSize)
	return running, nil
}

func (c *serveCommand) buildNodeOptions(running *instance, memory memoryPlan) node.Options {
	return node.Options{
		Logger:                 running.logger,
		Compaction:             c.Compaction,
		AllowsShortExpiry:      c.AllowShortPeriods,
		EnforcesSettings:       true,
		AdvertisementCacheSize: int64(c.AdvertisementCacheSize),
		Objects:                odb.CacheOptions{MemoryBytes: int64(c.MemoryCacheSize), DiskBytes: int64(c.DiskCacheSize), Directory: c.CacheDirectory, SpoolDirectory: c.SpoolDirectory},
		Logs: repolog.Options{
			Strategy: c.CommitStrategy, OnRaceLost: running.metrics.ObserveRaceLost,
			OnSlotWon: func(_ reponame.Name, record *repostate.SlotRecord, _ *repostate.State) {
				running.metrics.ObserveSlotWon(record)
			},
		},
		Repositories: repository.Options{MemoryLimit: int64(c.StateCacheSize)},
		Maintenance:  maintenance.Options{MemoryLimit: int64(c.MaintenanceMemory), Budget: running.budget, SpoolDirectory: c.SpoolDirectory},
		Ingest: ingest.Options{
			Limits:         c.getPushLimits(),
			SpoolDirectory: c.SpoolDirectory,
			MaxIndexMemory: min(memory.working/8, pack.DefaultMemoryLimit),
			OnPhase:        running.metrics.ObservePushPhase,
		},
		UploadPack: uploadpack.Options{
			ResultCacheBytes:    int64(c.ResultCacheSize),
			MaxNegotiationBytes: int64(c.MaxNegotiationSize),
			SpoolDirectory:      c.SpoolDirectory,
			OnResultCacheLookup: running.metrics.ObserveResultCacheLookup,
		},
	}
}
