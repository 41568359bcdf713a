// Package node connects the layers of one packlog process to a store. The server,
// the commands, the simulation and the tests all use it, so they run the same wiring.
package node

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/advertise"
	"github.com/veltrane/packlog/internal/service/clonepack"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/merge"
	"github.com/veltrane/packlog/internal/service/mergequeue"
	"github.com/veltrane/packlog/internal/service/receivepack"
	"github.com/veltrane/packlog/internal/service/repoadmin"
	"github.com/veltrane/packlog/internal/service/tenant"
	"github.com/veltrane/packlog/internal/service/uploadpack"
	"github.com/veltrane/packlog/internal/service/writelimit"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/webhook"
)

const defaultAdvertisementCacheSize = 1 << 20

// Options configures each layer of a Node. The zero value is valid. New sets
// the fields by which one layer refers to another, and keeps Logs.OnSlotWon and Logs.OnRaceLost.
type Options struct {
	// DrawQueueJitter is mergequeue.Options.DrawJitter.
	DrawQueueJitter func(limit time.Duration) time.Duration
	// Clock follows the store's clock. Nil selects the system clock.
	Clock *objstore.Clock
	// Logger receives the errors of background work. Nil discards them.
	Logger *slog.Logger
	// Compaction is the initial value of Node.CompactsInBackground.
	Compaction             bool
	AdvertisementCacheSize int64
	// AllowsShortExpiry is that of repoadmin.Service.
	AllowsShortExpiry bool
	// EnforcesSettings applies the settings of namespaces to writes. A command, whose user has access to the bucket, is exempt.
	EnforcesSettings bool

	Objects      odb.CacheOptions
	Logs         repolog.Options
	Repositories repository.Options
	Maintenance  maintenance.Options
	Ingest       ingest.Options
	UploadPack   uploadpack.Options
	// ClonePacks enables packfile URIs if it has a Signer.
	ClonePacks clonepack.Options
	// Webhooks is nil only for a bucket that cannot have a subscription.
	Webhooks *webhook.Options
}

// Node holds the caches and services that the transports of one process share.
type Node struct {
	Store          objstore.Store
	Clock          *objstore.Clock
	Objects        *odb.Cache
	Logs           *repolog.Client
	Repositories   *repository.Manager
	Maintainer     *maintenance.Maintainer
	Advertisements *advertise.Cache
	Ingester       *ingest.Service
	ReceivePack    *receivepack.Service
	UploadPack     *uploadpack.Service
	Admin          *repoadmin.Service
	Merger         *merge.Service
	Queues         *mergequeue.Service
	Revocations    *auth.Revocations
	Namespaces     *tenant.Directory
	Meter          tenant.Meter
	// gate is nil without Options.EnforcesSettings.
	gate *tenant.Gate
	// Webhooks is nil without Options.Webhooks.
	Webhooks *webhook.Service
	// clonePacks is nil without packfile URIs.
	clonePacks *clonepack.Service
	// CompactsInBackground makes the node run the merges that it owns.
	CompactsInBackground atomic.Bool
}

// New returns a Node with empty caches. It sends no request. The caller closes the result.
func New(store objstore.Store, options Options) (*Node, error) {
	n := &Node{Store: store, Clock: cmp.Or(options.Clock, new(objstore.Clock))}
	options.Objects.OnUnreadableLayer = func(packKey string) {
		if n.CompactsInBackground.Load() {
			n.Maintainer.ReplaceLayer(packKey)
		}
	}
	objects, err := odb.NewCache(store, options.Objects)
	if err != nil {
		return nil, err
	}
	logger := cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	n.Objects = objects
	n.CompactsInBackground.Store(options.Compaction)
	n.connectNamespaces(&options, logger)
	n.Logs = n.newLogClient(options.Logs, logger)
	objects.GetLink().GetRoundTrip = func() time.Duration { return n.Logs.GetLatency().Read }
	options.Repositories.ExpectsMerges = n.CompactsInBackground.Load
	options.Repositories.FinishRename = func(ctx context.Context, rename repository.Rename) error { return n.Admin.FinishRename(ctx, rename) }
	options.Repositories.OnUnreadableInheritedPack = func(fork reponame.Name, packKey string) {
		if n.CompactsInBackground.Load() {
			n.Maintainer.DropInheritedPack(fork, packKey)
		}
	}
	n.Repositories = repository.NewManager(n.Logs, objects, options.Repositories)
	n.Maintainer = n.newMaintainer(options.Maintenance, logger)
	n.Advertisements = advertise.NewCache(cmp.Or(options.AdvertisementCacheSize, defaultAdvertisementCacheSize))
	options.Ingest.Clock, options.Ingest.WriteRates = n.Clock, writelimit.NewRateLimiter(store, n.Clock, logger)
	if !options.Logs.IsShortLived { // A command has no admission hook, so it must not build a client's merge.
		options.Ingest.MergeForHolder = func(ctx context.Context, repo *repository.Repository, reservation repostate.RefLease) (bool, error) {
			return n.Merger.MergeForHolder(ctx, repo, reservation, n.Revocations.CheckMergeCredential)
		}
	}
	options.Ingest.FenceWithdrawnSources = func(ctx context.Context, repo *repository.Repository, state *repostate.State, updates []repostate.RefUpdate) error {
		return n.Merger.FenceWithdrawnSources(ctx, repo, state, updates)
	}
	n.Ingester = ingest.NewService(options.Ingest)
	n.ReceivePack = receivepack.NewService(n.Ingester, n.Advertisements)
	if packs := options.ClonePacks; packs.Signer != nil {
		packs.Store, packs.Clock, packs.Logger = store, n.Clock, logger
		n.clonePacks = clonepack.NewService(packs)
	}
	options.UploadPack.Refs, options.UploadPack.ClonePacks = n.Advertisements, n.clonePacks
	n.UploadPack = uploadpack.NewService(options.UploadPack)
	n.Admin = repoadmin.NewService(objstore.ConfirmListings(store), n.Clock, n.Repositories.Open, n.Ingester)
	n.Admin.AllowsShortExpiry = options.AllowsShortExpiry
	n.Merger = merge.NewService(store, n.Clock, n.Repositories.Open, n.Ingester)
	n.Queues = mergequeue.NewService(mergequeue.Options{
		Store: store, Clock: n.Clock, Logger: logger, Budget: options.Maintenance.Budget, OpenRepository: n.Repositories.Open,
		Ingester: n.Ingester, Merger: n.Merger, CheckCredential: n.Revocations.CheckMergeCredential, ErrRevoked: auth.ErrUnauthenticated,
		IsShortLived: options.Logs.IsShortLived, DrawJitter: options.DrawQueueJitter,
	})
	return n, nil
}

// connectNamespaces creates the services that read the settings of namespaces, and adds them to the options of the lower layers.
func (n *Node) connectNamespaces(options *Options, logger *slog.Logger) {
	openRepository := func(name reponame.Name) *repository.Repository { return n.Repositories.Open(name) }
	n.Revocations = auth.NewRevocations(n.Store, n.Clock)
	n.Namespaces = tenant.NewDirectory(n.Store, n.Revocations.GetCache(), n.Clock, logger)
	n.Meter = tenant.Meter{Store: n.Store, OpenRepository: openRepository}
	if options.EnforcesSettings {
		n.gate = tenant.NewGate(n.Namespaces, n.Meter, options.Maintenance.Budget, logger)
		options.Repositories.Gate = n.gate
	}
	if webhooks := options.Webhooks; webhooks != nil {
		webhooks.Clock, webhooks.Logger, webhooks.Settings, webhooks.OpenRepository = n.Clock, logger, n.Namespaces, openRepository
		n.Webhooks = webhook.NewService(n.Store, *webhooks)
		options.Maintenance.Deliverer = n.Webhooks
	}
}

func (n *Node) newLogClient(options repolog.Options, logger *slog.Logger) *repolog.Client {
	options.Logger, options.StoreClock = logger, cmp.Or(options.StoreClock, n.Clock)
	if options.ReadWallClock == nil {
		options.ReadWallClock = n.Clock.ReadTime
	}
	onSlotWon := options.OnSlotWon
	options.OnSlotWon = func(name reponame.Name, record *repostate.SlotRecord, state *repostate.State) {
		if n.CompactsInBackground.Load() {
			n.Maintainer.ObserveWonSlot(name, state)
			n.Maintainer.AdoptDeclinedMerges(name, record, state)
		}
		n.Queues.ObserveWonSlot(name, record, state)
		if n.Webhooks != nil {
			n.Webhooks.ObserveWonSlot(name, record)
		}
		if onSlotWon != nil {
			onSlotWon(name, record, state)
		}
	}
	options.OnResult = func(name reponame.Name, result repolog.Result) {
		if n.CompactsInBackground.Load() {
			n.Maintainer.ObserveResult(name, result)
		}
		n.Queues.ObserveResult(name, result)
	}
	return repolog.NewClient(n.Store, options)
}

func (n *Node) newMaintainer(options maintenance.Options, logger *slog.Logger) *maintenance.Maintainer {
	options.Store, options.Clock, options.OpenRepository, options.Logger = objstore.ConfirmListings(n.Store), n.Clock, n.Repositories.Open, cmp.Or(options.Logger, logger)
	options.FenceWithdrawnSources = func(ctx context.Context, repo *repository.Repository, state *repostate.State, updates []repostate.RefUpdate) {
		_ = n.Ingester.FenceWithdrawnSources(ctx, repo, state, updates) // No client awaits an expiry.
	}
	options.AdvanceQueues = func(ctx context.Context, repo *repository.Repository) error { return n.Queues.AdvanceQueues(ctx, repo) }
	options.IsSlow = n.Logs.IsSlow
	return maintenance.New(options)
}

// GetCachedBytes returns the memory that the caches hold.
func (n *Node) GetCachedBytes() int64 {
	return n.Objects.GetStats().MemoryBytes + n.Repositories.GetByteCount() + n.Advertisements.GetSize() + n.UploadPack.GetResultCacheSize()
}

// Close ends the background work and frees the caches.
func (n *Node) Close() {
	if n.clonePacks != nil {
		n.clonePacks.Close()
	}
	n.Queues.Close()
	if n.gate != nil {
		n.gate.Close()
	}
	n.Maintainer.Close()
	n.Logs.Close()
	if n.Webhooks != nil {
		n.Webhooks.Close()
	}
	n.Objects.Close()
	n.Repositories.Close()
}
