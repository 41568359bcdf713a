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
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commitpolicy"
	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/service/uploadpack"
	"github.com/veltrane/packlog/internal/transport/lfs"
)

// instance is one server process from its start to its crash.
type instance struct {
	*node.Node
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
	// storeClock orders late writes. It is not Node.Clock, whose samples would correct the skew that maintenance must tolerate.
	storeClock objstore.Clock
	// minClockSampleDelay is the duration of the fastest request that storeClock was given, or 0 before the first.
	minClockSampleDelay time.Duration
	// initialClockOffset applies to storeClock and the times of slots, which are compared on the monotonic clock.
	initialClockOffset time.Duration
	pausedUntil        time.Time
	// generatorCounts counts the calls of newRandom by purpose.
	generatorCounts map[string]int

	largeFiles *lfs.Handler
}

func (s *simulation) newInstance(ctx context.Context, index, generation int) *instance {
	i := &instance{simulation: s, name: fmt.Sprintf("i%d.%d", index, generation), index: index, generatorCounts: map[string]int{}}
	i.ctx, i.cancel = context.WithCancel(ctx)
	i.newSuccessor = func() *instance { return s.newInstance(ctx, index, generation+1) }
	random := s.newRandom(i.name)
	i.initialClockOffset = s.scenario.drawClockOffset(random)
	i.clockOffset.Store(int64(i.initialClockOffset))
	store := i.newStore(random)
	// A long timeout leaves old caches, and a short one empty ones. No cache fills
	// up, because eviction by size depends on random hash seeds and would not replay.
	idleTimeout := drawLogUniform(random, time.Second, 400*day)
	i.Node, _ = node.New(store, node.Options{ // The options are valid.
		Logger:       slog.New(&errorHandler{instance: i}),
		Compaction:   true,
		Objects:      odb.CacheOptions{IdleTimeout: idleTimeout},
		Logs:         i.getLogOptions(random),
		Repositories: repository.Options{IdleTimeout: idleTimeout + 1},
		Maintenance: maintenance.Options{
			ThreadCount: 1, MemoryLimit: buildqueue.GetMemoryLimit(s.scenario.segmentObjectCount), Attachments: s.scenario.attachments,
			Cohorts: job.CohortPolicy{UnsealedPackCount: 1, PackCount: 3, ResealDelay: 4},
		},
		DrawQueueJitter: func(limit time.Duration) time.Duration {
			return time.Duration(i.newRandom("takeover").Int64N(int64(limit)))
		},
		UploadPack: uploadpack.Options{KeepaliveInterval: 400 * day},
	})
	i.largeFiles = lfs.NewHandler(lfs.Options{Store: i.Store, MaxObjectSize: 1 << 20})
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
		if hook, exists := ctx.Value(requestHookKey{}).(func(objstore.Request)); exists {
			hook(call)
		}
		return send(ctx)
	})
}

type requestHookKey struct{}

// withRequestHook makes each store request with the returned context wait for hook.
func withRequestHook(ctx context.Context, hook func(objstore.Request)) context.Context {
	return context.WithValue(ctx, requestHookKey{}, hook)
}

func (i *instance) getLogOptions(random *rand.Rand) repolog.Options {
	options := repolog.Options{
		Strategy: i.simulation.scenario.strategy, ManifestInBodyOnly: !i.simulation.scenario.manifestInKey,
		RandomSeed: new([32]byte), StoreClock: &i.storeClock,
		ReadWallClock: func() time.Time { return time.Now().Add(time.Duration(i.clockOffset.Load())) },
	}
	binary.BigEndian.PutUint64(options.RandomSeed[:], random.Uint64())
	if options.RandomSeed[0]%4 == 0 { // Otherwise only thousands of pushes would reach these modes.
		options.Tuning = commitpolicy.NewDefaultTuning()
		options.Tuning.MinPacedUploadCount, options.Tuning.MinShardedUploadCount, options.Tuning.MinSplitUploadCount = 3, 3, 20
		options.Tuning.MinDuplicatedRate, options.Tuning.MinDuplicatedLatencyRatio, options.Tuning.RankedCount = 0, 0, 4
	}
	if options.Strategy == "" {
		options.Strategy = drawElement(random, strategies...)
	}
	options.MaxInlineRefCount = int(i.simulation.seed % 2)   // Odd seeds detach the refs of their checkpoints.
	options.MinRefFileCount = int(i.simulation.seed / 2 % 2) // Half of the seeds give each fork a ref file.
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

// pauseLocked holds the store requests and replies of the instance for duration, unless the faults have ended.
func (i *instance) pauseLocked(duration time.Duration) (isPaused bool) {
	if resumeAt := time.Now().Add(duration); duration > 0 && i.simulation.injectsFaults && resumeAt.After(i.pausedUntil) {
		i.pausedUntil = resumeAt
		i.simulation.extendFaultsLocked(duration)
	}
	return i.simulation.injectsFaults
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
	i.Close()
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
	if record.Message == logruntime.SlowInstanceMessage { // It reports the injected delays, and no error.
		return nil
	}
	text := fmt.Sprint(record.Message, slices.Collect(record.Attrs))
	if h.instance.ctx.Err() == nil && ctx.Err() == nil && !hasInjectedCause(text) && !h.instance.simulation.hasLostSlots.Load() {
		h.instance.simulation.recorder.reportViolation(checkErrorHasCause, "%s logged: %s", h.instance.name, text)
	}
	return nil
}
