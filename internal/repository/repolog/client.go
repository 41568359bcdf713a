// Package repolog reads and appends to the log of a repository in object
// storage. Any number of processes may do so at once, with no coordination but
// the store's put-if-absent. docs/commit-protocol.md derives the protocol.
package repolog

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/growstack"
	"github.com/veltrane/packlog/internal/repository/commitpolicy"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Options configures a Client. The zero value is the default. Hooks must not block.
type Options struct {
	Strategy logwriter.Strategy
	// Tuning is for experiments. Nil selects commitpolicy.NewDefaultTuning.
	Tuning *commitpolicy.Tuning
	// ManifestInBodyOnly keeps manifests out of the keys of uploads, which are then a third as long and
	// show no ref name or actor. It is off because the combiner must then read every upload: one more round trip
	// per contended push. Turn it on if keys are less protected than objects, as
	// in access logs, or if the store limits their length. See journal/manifest-in-key.md.
	ManifestInBodyOnly bool
	// IsShortLived is for a process that may exit with its last verdict. Its slots do not ask others to wait for it.
	IsShortLived bool
	// MaxInlineRefCount is the most refs that a checkpoint holds itself. Zero selects defaultMaxInlineRefCount.
	MaxInlineRefCount int
	Logger            *slog.Logger
	// RandomSeed makes nonces and jitter repeatable in simulations. No two
	// clients of one bucket may share a seed. Nil selects a random one.
	RandomSeed *[32]byte
	// ReadWallClock gives the timestamps of slots and the age of uploads, so it should follow the store's clock. Nil selects time.Now.
	ReadWallClock func() time.Time
	// StoreClock relates the arrival of a stalled request to the modification times of slots. Nil selects one without samples.
	StoreClock *objstore.Clock
	// GetStartTime gives the start of the process on the store's clock. Older uploads may come
	// from a backup, so the client leaves them to their authors. Nil selects the zero time.
	GetStartTime func() time.Time
	// OnSlotWon is called for each slot that this client wrote, with the state after it.
	OnSlotWon func(name reponame.Name, record *repostate.Record, state *repostate.State)
	// OnResult is called with the result of each operation that this client submitted, whoever wrote its slot.
	OnResult func(name reponame.Name, result Result)
	// OnRaceLost is called when another writer took a slot that this client tried to create.
	OnRaceLost func()
}

// Client holds what the logs of one process share.
type Client struct {
	// store is unmeteredStore behind latency. Manifest reads bypass that, because their delays are not those of the followers.
	store, unmeteredStore objstore.Store
	options               Options
	latency               latencyMeter
	// interruptionCount only rises. See countInterruptions.
	interruptionCount atomic.Uint64
	// listedInterruptionCount is interruptionCount at the last successful listing of a log, or nil before the first.
	listedInterruptionCount atomic.Pointer[uint64]
	// hasDigestETags is true once a listed ETag was the MD5 digest of a slot.
	hasDigestETags atomic.Bool
	writers        *logwriter.Client

	// ctx governs the work that several requests share or that outlives a request.
	ctx    context.Context //nolint:containedctx // It is the lifetime of the client, not of a call.
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	mutex  sync.Mutex
	random *rand.ChaCha8
}

// NewClient returns a client for the logs in store.
func NewClient(store objstore.Store, options Options) *Client {
	options.MaxInlineRefCount = cmp.Or(options.MaxInlineRefCount, defaultMaxInlineRefCount)
	options.Strategy = cmp.Or(options.Strategy, logwriter.Cooperative)
	options.Tuning = cmp.Or(options.Tuning, commitpolicy.NewDefaultTuning())
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.StoreClock = cmp.Or(options.StoreClock, new(objstore.Clock))
	if options.ReadWallClock == nil {
		options.ReadWallClock = time.Now
	}
	if options.GetStartTime == nil {
		options.GetStartTime = func() time.Time { return time.Time{} }
	}
	if options.RandomSeed == nil {
		options.RandomSeed = new([32]byte)
		_, _ = cryptorand.Read(options.RandomSeed[:]) // It never returns an error.
	}
	client := &Client{options: options, random: rand.NewChaCha8(*options.RandomSeed)}
	client.unmeteredStore = client.countInterruptions(store)
	client.store = client.latency.wrapStore(client.unmeteredStore)
	client.ctx, client.cancel = context.WithCancel(context.Background())
	process := logwriter.Process{StartTask: client.startTask, ReadRandom: client.readRandom, DrawRandom: client.drawRandom, GetLatency: client.latency.getMeans}
	client.writers = logwriter.NewClient(client.unmeteredStore, process, logwriter.Options{
		Strategy: options.Strategy, Tuning: options.Tuning, ManifestInBodyOnly: options.ManifestInBodyOnly, IsShortLived: options.IsShortLived,
		Logger: options.Logger, ReadWallClock: options.ReadWallClock, GetStartTime: options.GetStartTime, OnResult: options.OnResult,
	})
	return client
}

// Close cancels all background work and waits for it to end. As after a
// crash, other instances finish or collect what it leaves.
func (c *Client) Close() {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	c.tasks.Wait()
}

// startTask runs task in the background. After Close the task still runs, with
// a canceled context, so that it releases those who wait for it.
func (c *Client) startTask(task func(ctx context.Context)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil {
		go task(c.ctx)
		return
	}
	c.tasks.Go(func() {
		growstack.Grow()
		task(c.ctx)
	})
}

func (c *Client) readRandom(target []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, _ = c.random.Read(target) // It never returns an error.
}

func (c *Client) drawRandom() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.random.Uint64()
}
