// Package job holds what all maintenance jobs share: the process's options and counters,
// the policy and report of one run, due markers, and the submission of operations.
package job

import (
	"cmp"
	"context"
	"log/slog"
	"runtime"
	"sync"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// DefaultMemoryLimit is the default of Options.MemoryLimit.
const DefaultMemoryLimit = 2 << 30

const defaultCollectionConcurrency = 16

// Options configures an Environment. Store and OpenRepository are required.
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
	// Attachments has defaults that suit every deployment. Tests lower them, so that small pushes become attachments.
	Attachments AttachmentPolicy
	// Cohorts has such defaults too. Tests lower them, so that a few packs are sealed.
	Cohorts CohortPolicy
	// Forks has such defaults too.
	Forks ForkPolicy
	// Deliverer, if not nil, must have delivered every event of a repository before collection removes its last mark.
	Deliverer Deliverer
	// FenceWithdrawnSources, if not nil, follows each deletion of expired refs. It stops the running merges of those refs.
	FenceWithdrawnSources func(context.Context, *repository.Repository, *repostate.State, []repostate.RefUpdate)
	// AdvanceQueues, if not nil, carries out the pending steps of a repository's merge queues.
	AdvanceQueues func(context.Context, *repository.Repository) error
	// IsSlow, if not nil, reports whether the process should leave shared work to others.
	IsSlow func() bool
	// Clock decides which periods have passed. Nil selects the system clock.
	Clock  *objstore.Clock
	Logger *slog.Logger
}

// MaxBackgroundJobs bounds the backlog. A dropped job passes to the winner of a later slot, or to a sweep.
const MaxBackgroundJobs = 1024

// Environment is shared by the jobs of one process. It is safe for concurrent use.
type Environment struct {
	Options
	Counters Counters

	// backgroundContext is canceled by Close.
	backgroundContext context.Context
	cancelBackground  context.CancelFunc
	background        sync.WaitGroup
	// mutex orders additions to background before Close, and guards scheduledKeys.
	mutex sync.Mutex
	// scheduledKeys holds the key of each background job.
	scheduledKeys map[string]bool
}

// NewEnvironment applies the defaults of options.
func NewEnvironment(options Options) *Environment {
	options.MemoryLimit = cmp.Or(options.MemoryLimit, DefaultMemoryLimit)
	options.ThreadCount = cmp.Or(options.ThreadCount, min(max(runtime.GOMAXPROCS(0)/4, 1), 4))
	options.CollectionConcurrency = cmp.Or(options.CollectionConcurrency, defaultCollectionConcurrency)
	options.Attachments = cmp.Or(options.Attachments, defaultAttachmentPolicy)
	options.Forks = cmp.Or(options.Forks, defaultForkPolicy)
	options.Cohorts = cmp.Or(options.Cohorts, defaultCohortPolicy)
	options.Clock = cmp.Or(options.Clock, new(objstore.Clock))
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	ctx, cancel := context.WithCancel(options.Budget.NewContext(context.Background(), "", admission.Low))
	return &Environment{Options: options, backgroundContext: ctx, cancelBackground: cancel, scheduledKeys: make(map[string]bool)}
}

// Close cancels the background jobs and waits until they have returned.
func (e *Environment) Close() {
	e.mutex.Lock()
	e.cancelBackground()
	e.mutex.Unlock()
	e.background.Wait()
}

// GetMaxDiskSpace returns the bytes of the spool that one background job may reserve.
func (e *Environment) GetMaxDiskSpace() int64 {
	return admission.GetMaxAmount(e.backgroundContext, admission.Disk)
}

// StartGoroutine calls run in the background, unless Close was called.
func (e *Environment) StartGoroutine(run func(context.Context)) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.backgroundContext.Err() == nil {
		e.background.Go(func() { run(e.backgroundContext) })
	}
}

// StartBackgroundJob calls run, which replaces packCount packs, unless a job with the same key is scheduled.
func (e *Environment) StartBackgroundJob(key, failureMessage string, name reponame.Name, packCount int, run func(context.Context) error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.backgroundContext.Err() != nil || e.scheduledKeys[key] || len(e.scheduledKeys) >= MaxBackgroundJobs {
		return
	}
	e.scheduledKeys[key] = true
	e.Counters.PendingMergeCount.Add(1)
	e.Counters.PendingPackCount.Add(int64(packCount))
	e.background.Go(func() {
		err := panicguard.Wrap(func() error { return run(e.backgroundContext) })()
		e.LogFailure(e.backgroundContext, failureMessage, name, IgnoreSuperseded(err))
		e.Counters.PendingMergeCount.Add(-1)
		e.Counters.PendingPackCount.Add(-int64(packCount))
		e.mutex.Lock()
		defer e.mutex.Unlock()
		delete(e.scheduledKeys, key)
	})
}

// LogFailure reports an error of background work, unless ctx was canceled.
func (e *Environment) LogFailure(ctx context.Context, message string, name reponame.Name, err error) {
	if err != nil && ctx.Err() == nil {
		e.Counters.FailureCount.Add(1)
		e.Logger.ErrorContext(ctx, message, "repository", name, "error", err)
	}
}
