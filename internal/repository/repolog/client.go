// Package repolog reads and appends to the log of a repository in object
// storage. Any number of processes may do so at once, with no coordination but
// the store's put-if-absent. docs/commit-protocol.md derives the protocol.
package repolog

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Options configures a Client. The zero value is the default. Hooks must not block.
type Options struct {
	Strategy Strategy
	// ManifestInKey repeats a small manifest in the key of an empty object beside a contended
	// upload, which saves the combiner one read: about 0.8 round trips at the median. It is off
	// because it costs a PUT per push and leaves the main job's p99 as it is. Turn it on for
	// long bursts in which the median matters. See journal/manifest-in-key.md.
	ManifestInKey bool
	// MaxInlineRefCount is the most refs that a checkpoint holds itself. Zero selects defaultMaxInlineRefCount.
	MaxInlineRefCount int
	Logger            *slog.Logger
	// RandomSeed makes nonces and jitter repeatable in simulations. No two
	// clients of one bucket may share a seed. Nil selects a random one.
	RandomSeed *[32]byte
	// ReadWallClock gives the timestamps of slots and the age of uploads, so it should follow the store's clock. Nil selects time.Now.
	ReadWallClock func() time.Time
	// OnSlotWon is called for each slot that this client wrote, with the state after it.
	OnSlotWon func(name reponame.Name, record *repostate.Record, state *repostate.State)
	// OnResult is called with the result of each operation that this client submitted, whoever wrote its slot.
	OnResult func(name reponame.Name, result Result)
	// OnRaceLost is called when another writer took a slot that this client tried to create.
	OnRaceLost func()
	// OnPackRead offers a stored pack that a combiner read together with its manifest.
	OnPackRead func(pack *repostate.Pack, storedPack io.ReaderAt)
}

// Client holds what the logs of one process share.
type Client struct {
	store     objstore.Store
	options   Options
	roundTrip roundTripEstimator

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
	options.Strategy = cmp.Or(options.Strategy, Cooperative)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if options.ReadWallClock == nil {
		options.ReadWallClock = time.Now
	}
	if options.RandomSeed == nil {
		options.RandomSeed = new([32]byte)
		_, _ = cryptorand.Read(options.RandomSeed[:]) // It never returns an error.
	}
	client := &Client{store: store, options: options, random: rand.NewChaCha8(*options.RandomSeed)}
	client.ctx, client.cancel = context.WithCancel(context.Background())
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
	c.tasks.Go(func() { task(c.ctx) })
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

// drawDuration returns a uniformly random duration from 0 to limit.
func (c *Client) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.drawRandom() % uint64(limit+1))
}
