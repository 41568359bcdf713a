package remotesync

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/repolog"
)

const (
	jobTimeout = time.Hour
	// failureRetention is how long the failure of a job without a caller awaits a repetition.
	failureRetention = 10 * time.Minute
	// maxJobCount bounds the running jobs and the retained failures, since no connection limits those.
	maxJobCount = 1024
)

var (
	// ErrTimeout reports a transfer that was canceled after jobTimeout.
	ErrTimeout     = fmt.Errorf("the transfer did not finish within %s; transfer fewer refs at once, or use 'packlog repo import'", jobTimeout)
	errTooManyJobs = admission.NewOverloadError("%d transfers with remotes are in progress", maxJobCount)
	errClosed      = admission.NewOverloadError("the instance is stopping")
)

// jobKey is a hash, so that it holds no credential.
type jobKey [sha256.Size]byte

// job is one run of a request.
type job struct {
	done    chan struct{}
	results []Result
	err     error
	// isAbandoned means that the caller has returned without the outcome. jobTable.mutex guards it.
	isAbandoned bool
}

func (j *job) hasFailed() bool {
	return j.err != nil || slices.ContainsFunc(j.results, func(result Result) bool { return result.Status == Rejected })
}

// jobTable lets a transfer outlast its caller, whose connection a load balancer may close at any time.
type jobTable struct {
	lifetime context.Context //nolint:containedctx // It ends with close.
	cancel   context.CancelCauseFunc
	running  sync.WaitGroup

	mutex sync.Mutex
	jobs  map[jobKey]*job
}

func newJobTable() *jobTable {
	lifetime, cancel := context.WithCancelCause(context.Background())
	return &jobTable{lifetime: lifetime, cancel: cancel, jobs: map[jobKey]*job{}}
}

func (t *jobTable) close() {
	t.mutex.Lock()
	t.cancel(errClosed)
	t.mutex.Unlock()
	t.running.Wait()
}

// runJob returns the outcome of run, which continues after the end of ctx. It first waits for an earlier job with key. That job may have
// listed the refs before this call, so its success is no answer. Its failure is, if no caller has received it: another run would time out too.
func (t *jobTable) runJob(ctx context.Context, key jobKey, run func(ctx context.Context, hasWaited bool) ([]Result, error)) ([]Result, error) {
	for hasWaited := false; ; hasWaited = true {
		current, isOwn, err := t.startUnlessPresent(ctx, key, func(ctx context.Context) ([]Result, error) { return run(ctx, hasWaited) })
		if err != nil {
			return nil, err
		}
		select {
		case <-current.done:
		case <-ctx.Done():
		}
		if err := context.Cause(ctx); err != nil {
			if isOwn {
				t.abandonJob(key, current)
			}
			return nil, err
		}
		if wasAbandoned := t.removeJob(key, current); isOwn || wasAbandoned && current.hasFailed() {
			return current.results, current.err
		}
	}
}

func (t *jobTable) startUnlessPresent(ctx context.Context, key jobKey, run func(context.Context) ([]Result, error)) (_ *job, isOwn bool, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if earlier, found := t.jobs[key]; found {
		return earlier, false, nil
	}
	if err := cmp.Or(context.Cause(t.lifetime), context.Cause(ctx)); err != nil {
		return nil, false, err
	}
	if len(t.jobs) >= maxJobCount {
		return nil, false, errTooManyJobs
	}
	started := &job{done: make(chan struct{})}
	t.jobs[key] = started
	t.running.Go(func() {
		defer close(started.done)
		ctx, cancel := context.WithTimeoutCause(context.WithoutCancel(ctx), jobTimeout, ErrTimeout)
		defer cancel()
		defer context.AfterFunc(t.lifetime, cancel)()
		started.err = panicguard.Wrap(func() (err error) {
			started.results, err = run(ctx)
			return err
		})()
		if started.err != nil && !errors.Is(started.err, repolog.ErrOutcomeUnknown) {
			started.err = cmp.Or(context.Cause(t.lifetime), context.Cause(ctx), started.err)
		}
	})
	return started, true, nil
}

// abandonJob removes abandoned once it has succeeded, or failureRetention after it has failed.
func (t *jobTable) abandonJob(key jobKey, abandoned *job) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	abandoned.isAbandoned = true
	go func() {
		if <-abandoned.done; abandoned.hasFailed() {
			ctxtime.Sleep(t.lifetime, failureRetention)
		}
		t.removeJob(key, abandoned)
	}()
}

func (t *jobTable) removeJob(key jobKey, finished *job) (wasAbandoned bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.jobs[key] == finished {
		delete(t.jobs, key)
	}
	return finished.isAbandoned
}
