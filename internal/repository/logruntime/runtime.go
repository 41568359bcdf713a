// Package logruntime holds what all logs of a process share: background tasks, randomness and the measured round trip of the store.
package logruntime

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/process/growstack"
	"github.com/veltrane/packlog/internal/process/trace"
)

// Runtime is safe for concurrent use.
type Runtime struct {
	Logger *slog.Logger
	// ReadWallClock gives the timestamps of slots and the age of uploads.
	ReadWallClock func() time.Time
	// ReadProbeKey reads a key that belongs to no repository. Set it before the first ObserveWriter.
	ReadProbeKey func(context.Context) (isAnswered bool)
	Speed        SpeedMonitor
	latency      latencyMeter
	// speedProbedAt is nil until startSpeedProbe.
	speedProbedAt atomic.Pointer[time.Time]
	// overloadedAt is nil until ObserveOverload.
	overloadedAt atomic.Pointer[time.Time]

	ctx    context.Context //nolint:containedctx // It is the lifetime of the Runtime, not of a call.
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	mutex  sync.Mutex
	random *rand.ChaCha8
}

// New returns a Runtime whose random numbers follow from seed.
func New(logger *slog.Logger, readWallClock func() time.Time, seed [32]byte) *Runtime {
	r := &Runtime{Logger: logger, ReadWallClock: readWallClock, random: rand.NewChaCha8(seed)}
	r.ctx, r.cancel = context.WithCancel(trace.WithCause(context.Background(), trace.CauseLog))
	return r
}

// GetContext returns the context of the work that several requests share. Close cancels it.
func (r *Runtime) GetContext() context.Context { return r.ctx }

// Close cancels all background work and waits for it to end. As after a
// crash, other instances finish or collect what it leaves.
func (r *Runtime) Close() {
	r.mutex.Lock()
	r.cancel()
	r.mutex.Unlock()
	r.tasks.Wait()
}

// StartTask runs task in the background. After Close the task still runs, with
// a canceled context, so that it releases those who wait for it.
func (r *Runtime) StartTask(task func(ctx context.Context)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ctx.Err() != nil {
		go task(r.ctx)
		return
	}
	r.tasks.Go(func() {
		growstack.Grow()
		task(r.ctx)
	})
}

// ReadRandom fills target with random bytes.
func (r *Runtime) ReadRandom(target []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, _ = r.random.Read(target) // It never returns an error.
}

// DrawRandom returns a random number.
func (r *Runtime) DrawRandom() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.random.Uint64()
}

// StartOptionalTask runs task if isRequired. The returned function waits for its result, which is otherwise the zero value.
func StartOptionalTask[T any](r *Runtime, isRequired bool, task func(context.Context) T) (awaitResult func() T) {
	var result T
	if !isRequired {
		return func() T { return result }
	}
	done := make(chan struct{})
	r.StartTask(func(ctx context.Context) {
		defer close(done)
		result = task(ctx)
	})
	return func() T {
		<-done
		return result
	}
}

// DrawNonce returns random bytes for a unique key.
func (r *Runtime) DrawNonce() (nonce [8]byte) {
	r.ReadRandom(nonce[:])
	return nonce
}
