package simulation

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/advertise"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/repoadmin"
	"github.com/veltrane/packlog/internal/service/uploadpack"
	"github.com/veltrane/packlog/internal/transport/lfs"
)

// instance is one server process from its start to its crash, wired as "packlog serve" wires it.
type instance struct {
	simulation *simulation
	name       string
	index      int
	// ctx is canceled when the instance crashes.
	ctx    context.Context //nolint:containedctx // It is the lifetime of the process.
	cancel context.CancelFunc
	// newSuccessor starts the process that replaces this one, with empty caches.
	newSuccessor func() *instance
	// clockOffset is the time.Duration by which the wall clock is ahead.
	clockOffset atomic.Int64
	pausedUntil time.Time
	// generatorCounts counts the calls of newRandom by purpose.
	generatorCounts map[string]int

	store        objstore.Store
	objects      *odb.Cache
	logs         *repolog.Client
	repositories *repository.Manager
	maintainer   *maintenance.Maintainer
	ingester     *ingest.Service
	uploadPack   *uploadpack.Service
	admin        *repoadmin.Service
	largeFiles   *lfs.Handler
}

func (s *simulation) newInstance(ctx context.Context, index, generation int) *instance {
	i := &instance{simulation: s, name: fmt.Sprintf("i%d.%d", index, generation), index: index, generatorCounts: map[string]int{}}
	i.ctx, i.cancel = context.WithCancel(ctx)
	i.newSuccessor = func() *instance { return s.newInstance(ctx, index, generation+1) }
	random := s.newRandom(i.name)
	i.clockOffset.Store(int64(s.scenario.drawClockOffset(random)))
	i.store = i.newStore(random)
	// A long timeout leaves old caches, and a short one empty ones. No cache fills
	// up, because eviction by size depends on random hash seeds and would not replay.
	idleTimeout := drawLogUniform(random, time.Second, 400*day)
	i.objects, _ = odb.NewCache(i.store, odb.CacheOptions{IdleTimeout: idleTimeout}) // The options are valid.
	logger := slog.New(&errorHandler{instance: i})
	i.logs = repolog.NewClient(i.store, i.getLogOptions(random, logger))
	i.repositories = repository.NewManager(i.logs, i.objects, repository.Options{IdleTimeout: idleTimeout + 1})
	i.maintainer = maintenance.New(maintenance.Options{Store: i.store, OpenRepository: i.repositories.Open, ThreadCount: 1, Logger: logger})
	i.ingester = ingest.NewService(ingest.Options{})
	i.uploadPack = uploadpack.NewService(uploadpack.Options{Refs: advertise.NewCache(1 << 20), KeepaliveInterval: 400 * day})
	i.admin = repoadmin.NewService(i.store, i.repositories.Open, i.ingester)
	i.largeFiles = lfs.NewHandler(lfs.Options{
		Store: i.store, MaxObjectSize: 1 << 20, Admit: func(context.Context, string) (func(), error) { return func() {}, nil },
	})
	return i
}

// newStore omits the retries of some instances, so that each injected error reaches the caller.
func (i *instance) newStore(random *rand.Rand) objstore.Store {
	var store objstore.Store = connection{i}
	if random.IntN(2) == 0 {
		store = objstore.WithHedging(store)
	}
	if random.IntN(3) != 0 {
		retrier := &objstore.Retrier{DrawJitter: func(limit time.Duration) time.Duration {
			return time.Duration(i.newRandom("backoff").Int64N(int64(limit)))
		}}
		store = retrier.Wrap(store)
	}
	// The runtime orders timers of the same instant at random, so concurrent calls get different instants.
	return objstore.Intercept(store, func(ctx context.Context, call objstore.Request, send objstore.Sender) (objstore.Response, error) {
		ctxtime.Sleep(i.ctx, time.Duration(i.newRandom(call.Key).IntN(100_000))) // After a crash, send fails.
		return send(ctx)
	})
}

func (i *instance) getLogOptions(random *rand.Rand, logger *slog.Logger) repolog.Options {
	options := repolog.Options{
		Strategy: i.simulation.scenario.strategy, ManifestInKey: i.simulation.scenario.manifestInKey,
		Logger: logger, RandomSeed: new([32]byte), OnPackRead: i.objects.Seed,
		ReadWallClock: func() time.Time { return time.Now().Add(time.Duration(i.clockOffset.Load())) },
		OnResult:      func(name reponame.Name, result repolog.Result) { i.maintainer.ObserveResult(name, result) },
		OnSlotWon: func(name reponame.Name, _ *repostate.Record, state *repostate.State) {
			i.maintainer.ObserveWonSlot(name, state)
		},
	}
	binary.BigEndian.PutUint64(options.RandomSeed[:], random.Uint64())
	if options.Strategy == "" {
		options.Strategy = drawElement(random, strategies...)
	}
	return options
}

// newRandom returns the instance's next generator for purpose.
func (i *instance) newRandom(purpose string) *rand.Rand {
	i.simulation.mutex.Lock()
	defer i.simulation.mutex.Unlock()
	i.generatorCounts[purpose]++
	return i.simulation.newRandom(i.name, purpose, i.generatorCounts[purpose])
}

// waitWhilePaused returns an error if the instance has crashed. The callers
// that wait for one pause resume in an order that random selects.
func (i *instance) waitWhilePaused(random *rand.Rand) error {
	for i.ctx.Err() == nil {
		var remaining time.Duration
		if i.simulation.runLocked(func() { remaining = time.Until(i.pausedUntil) }); remaining <= 0 {
			break
		}
		ctxtime.Sleep(i.ctx, remaining+drawLogUniform(random, 100*time.Microsecond, time.Millisecond))
	}
	return i.ctx.Err()
}

// crashLocked replaces the instance. Its requests in flight still reach the store.
func (i *instance) crashLocked() {
	if i.ctx.Err() == nil {
		i.cancel()
		i.simulation.instances[i.index] = i.newSuccessor()
		i.simulation.tasks.Go(i.stop)
	}
}

func (i *instance) stop() {
	i.cancel()
	i.maintainer.Close()
	i.logs.Close()
	i.objects.Close()
	i.repositories.Close()
}

// errorHandler is the log of an instance. It requires each logged error to have an injected cause.
type errorHandler struct {
	instance *instance
}

func (*errorHandler) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelWarn
}
func (h *errorHandler) WithAttrs([]slog.Attr) slog.Handler { return h }
func (h *errorHandler) WithGroup(string) slog.Handler      { return h }

func (h *errorHandler) Handle(ctx context.Context, record slog.Record) error {
	text := fmt.Sprint(record.Message, slices.Collect(record.Attrs))
	if h.instance.ctx.Err() == nil && ctx.Err() == nil && !hasInjectedCause(text) {
		h.instance.simulation.recorder.reportViolation(checkErrorHasCause, "%s logged: %s", h.instance.name, text)
	}
	return nil
}
