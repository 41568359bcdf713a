// Package maintenance compacts packs, prunes unreachable objects and deletes
// garbage from the bucket. Any number of instances may run any step at once,
// and may pause or crash anywhere: the log decides every change, and clocks
// decide only when work is attempted. docs/maintenance.md has the rules.
package maintenance

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// DefaultMemoryLimit is the default of Options.MemoryLimit.
const DefaultMemoryLimit = 2 << 30

const defaultCollectionConcurrency = 16

// Options configures a Maintainer. Store and OpenRepository are required.
type Options struct {
	Store          objstore.Store
	OpenRepository func(reponame.Name) *repository.Repository
	// Location is the bucket and prefix of Store. Unless it is empty, collection refuses a bucket that records another.
	Location string
	// MemoryLimit bounds, in bytes, the memory of all merges and repacks together.
	MemoryLimit int64
	// Budget, if not nil, admits the background merges.
	Budget *admission.Budget
	// ThreadCount bounds the goroutines of one repack. The default is a quarter
	// of the cores, at most 4, which leaves the others to requests.
	ThreadCount int
	// SpoolDirectory holds the packs being written. The default is the system's temporary directory.
	SpoolDirectory string
	// CollectionConcurrency is the number of repositories that are collected at once. The default is 16.
	CollectionConcurrency int
	// Deliverer, if not nil, must have delivered every event of a repository before collection removes its last mark.
	Deliverer Deliverer
	// Clock decides which periods have passed. Nil selects the system clock.
	Clock  *objstore.Clock
	Logger *slog.Logger
}

// Maintainer runs the maintenance of one process. It is safe for concurrent use.
type Maintainer struct {
	options        Options
	queues         jobQueues
	stats          counters
	pruningMemory  *semaphore.Weighted
	refreshPermits *semaphore.Weighted
	// nonce tells this process's sweep claims from those of others.
	nonce uint64

	// backgroundContext is canceled by Close.
	backgroundContext context.Context
	cancelBackground  context.CancelFunc
	background        sync.WaitGroup
	// mutex orders additions to background before Close, and guards scheduledKeys and backlogs.
	mutex sync.Mutex
	// scheduledKeys holds the key of the first input of each background merge.
	scheduledKeys map[string]bool
	// backlogs holds the unoptimized bytes of each repository whose repack the process waits for.
	backlogs map[reponame.Name]int64
}

// New returns a Maintainer. It starts no goroutine.
func New(options Options) *Maintainer {
	options.MemoryLimit = cmp.Or(options.MemoryLimit, DefaultMemoryLimit)
	options.ThreadCount = cmp.Or(options.ThreadCount, min(max(runtime.GOMAXPROCS(0)/4, 1), 4))
	options.CollectionConcurrency = cmp.Or(options.CollectionConcurrency, defaultCollectionConcurrency)
	options.Clock = cmp.Or(options.Clock, new(objstore.Clock))
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	ctx, cancel := context.WithCancel(options.Budget.NewContext(context.Background(), "", admission.Low))
	return &Maintainer{
		options:           options,
		queues:            newJobQueues(options.MemoryLimit),
		pruningMemory:     semaphore.NewWeighted(options.MemoryLimit / pruningMemoryShare),
		refreshPermits:    semaphore.NewWeighted(maxConcurrentRefreshes),
		nonce:             rand.Uint64(),
		backgroundContext: ctx,
		cancelBackground:  cancel,
		backlogs:          make(map[reponame.Name]int64),
		scheduledKeys:     make(map[string]bool),
	}
}

func (m *Maintainer) readTime() time.Time { return m.options.Clock.ReadTime() }

// Close cancels the background merges and waits until they have returned.
func (m *Maintainer) Close() {
	m.mutex.Lock()
	m.cancelBackground()
	m.mutex.Unlock()
	m.background.Wait()
}
