// Package repolog connects the parts of a repository's log, and stores its slots, tail and checkpoints. Any number of
// processes may use one log, with no coordination but the store's put-if-absent. docs/commit-protocol.md derives the protocol.
package repolog

import (
	"cmp"
	cryptorand "crypto/rand"
	"log/slog"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commitpolicy"
	"github.com/veltrane/packlog/internal/repository/logguard"
	"github.com/veltrane/packlog/internal/repository/logreader"
	"github.com/veltrane/packlog/internal/repository/logruntime"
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
	// MinRefFileCount is the fewest refs that a fork stores in a ref file. Zero selects defaultMinRefFileCount.
	MinRefFileCount int
	Logger          *slog.Logger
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
	OnSlotWon func(name reponame.Name, record *repostate.SlotRecord, state *repostate.State)
	// OnResult is called with the result of each operation that this client submitted, whoever wrote its slot.
	OnResult func(name reponame.Name, result Result)
	// OnRaceLost is called when another writer took a slot that this client tried to create.
	OnRaceLost func()
}

// Client holds what the logs of one process share.
type Client struct {
	options       Options
	runtime       *logruntime.Runtime
	interruptions logguard.Interruptions
	// bucket counts interruptions, and measures the round trip.
	bucket  objstore.Store
	readers logreader.Client
	writers *logwriter.Client
}

// NewClient returns a client for the logs in store.
func NewClient(store objstore.Store, options Options) *Client {
	options.MaxInlineRefCount = cmp.Or(options.MaxInlineRefCount, defaultMaxInlineRefCount)
	options.MinRefFileCount = cmp.Or(options.MinRefFileCount, defaultMinRefFileCount)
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
	runtime := logruntime.New(options.Logger, options.ReadWallClock, *options.RandomSeed)
	runtime.ReadProbeKey = newProbeKeyReader(store)
	client := &Client{options: options, runtime: runtime, readers: logreader.Client{Runtime: runtime}}
	unmeteredBucket := client.interruptions.WrapBucket(store, runtime.ObserveOverload)
	client.bucket = runtime.MeterStore(unmeteredBucket)
	process := logwriter.Process{
		StartTask: runtime.StartTask, ReadRandom: runtime.ReadRandom, DrawRandom: runtime.DrawRandom,
		GetLatency: runtime.GetLatency, IsStoreOverloaded: runtime.IsStoreOverloaded, Speed: &runtime.Speed,
	}
	client.writers = logwriter.NewClient(unmeteredBucket, process, logwriter.Options{
		Strategy: options.Strategy, Tuning: options.Tuning, ManifestInBodyOnly: options.ManifestInBodyOnly, IsShortLived: options.IsShortLived,
		Logger: options.Logger, ReadWallClock: options.ReadWallClock, GetStartTime: options.GetStartTime, OnResult: options.OnResult,
		StoreClock: options.StoreClock,
	})
	return client
}

// Close cancels all background work and waits for it to end.
func (c *Client) Close() { c.runtime.Close() }
