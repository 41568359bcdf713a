package remotesync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/transport/auth"
)

const (
	jobTimeout = time.Hour
	// A job writes its record every renewalInterval, and when its caller disconnects. After a crash, the record delays repetitions for runningLifetime.
	renewalInterval = 5 * time.Second
	runningLifetime = 30 * time.Second
	// outcomeLifetime is how long the failure or the rejections of a job without a caller await a repetition.
	outcomeLifetime = 10 * time.Minute
	pollInterval    = time.Second
	// maxJobCount bounds the running jobs, since no connection limits those.
	maxJobCount = 1024
)

var (
	// ErrTimeout reports a transfer that was canceled after jobTimeout.
	ErrTimeout     = fmt.Errorf("the transfer did not finish within %s; transfer fewer refs at once, or use 'packlog repo import'", jobTimeout)
	errTooManyJobs = admission.NewOverloadError("%d transfers with remotes are in progress", maxJobCount)
	errClosed      = admission.NewOverloadError("the instance is stopping")
)

// earlierJob is what a job knows of the one whose record it has found.
type earlierJob struct {
	exists     bool
	rejections []Result
}

// job is one run of a request.
type job struct {
	// recordKey is the same for each repetition of the request.
	recordKey     string
	run           func(context.Context, earlierJob) ([]Result, error)
	describeError func(error) *RetainedError
}

// jobOutcome is the result of job.run.
type jobOutcome struct {
	results []Result
	err     error
}

// jobRunner lets a transfer outlast its caller, whose connection a load balancer may close at any time.
type jobRunner struct {
	records  recordStore
	lifetime context.Context //nolint:containedctx // It ends with close.
	cancel   context.CancelCauseFunc
	running  sync.WaitGroup

	mutex    sync.Mutex
	jobCount int
}

func newJobRunner(records recordStore) *jobRunner {
	lifetime, cancel := context.WithCancelCause(context.Background())
	return &jobRunner{records: records, lifetime: lifetime, cancel: cancel}
}

func (r *jobRunner) close() {
	r.mutex.Lock()
	r.cancel(errClosed)
	r.mutex.Unlock()
	r.running.Wait()
}

// runJob returns the outcome of current, which continues after the end of ctx. It first waits for an earlier job on any instance. That job may have
// listed the refs before this call, so its results are no answer. Its failure is, if no caller has received it: another run would time out too.
func (r *jobRunner) runJob(ctx context.Context, current job) ([]Result, error) {
	earlier, err := r.waitForEarlierJob(ctx, current.recordKey)
	if err != nil {
		return nil, err
	}
	r.mutex.Lock()
	if err = cmp.Or(context.Cause(r.lifetime), context.Cause(ctx)); err == nil && r.jobCount >= maxJobCount {
		err = errTooManyJobs
	}
	answers := make(chan jobOutcome, 1)
	if err == nil {
		r.jobCount++
		r.running.Go(func() { r.superviseJob(ctx, current, earlier, answers) })
	}
	r.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	answer := <-answers
	return answer.results, answer.err
}

// waitForEarlierJob deletes the record of an outcome, so that only one call receives it.
func (r *jobRunner) waitForEarlierJob(ctx context.Context, recordKey string) (earlier earlierJob, _ error) {
	for {
		record := r.records.readRecord(ctx, recordKey)
		if err := cmp.Or(context.Cause(r.lifetime), context.Cause(ctx)); err != nil || record == nil {
			return earlier, err
		}
		if earlier.exists = true; record.hasOutcome() {
			r.records.deleteRecord(ctx, recordKey)
			if earlier.rejections = record.Rejections; record.Failure != nil {
				return earlier, record.Failure
			}
			return earlier, nil
		}
		ctxtime.Sleep(ctx, pollInterval)
	}
}

// superviseJob runs current, and is the only writer of its record. It sends one answer, after the write that a repetition must find.
func (r *jobRunner) superviseJob(ctx context.Context, current job, earlier earlierJob, answers chan<- jobOutcome) {
	defer func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.jobCount--
	}()
	outcomes := make(chan jobOutcome, 1)
	go func() { outcomes <- r.executeJob(ctx, current, earlier) }()
	renewals := time.NewTicker(renewalInterval)
	defer renewals.Stop()
	for disconnected, hasRecord := ctx.Done(), false; ; hasRecord = true {
		select {
		case <-renewals.C:
			r.records.writeRecord(ctx, current.recordKey, jobRecord{}, runningLifetime)
		case <-disconnected:
			r.records.writeRecord(ctx, current.recordKey, jobRecord{}, runningLifetime)
			answers <- jobOutcome{err: context.Cause(ctx)}
			disconnected, answers = nil, nil
		case outcome := <-outcomes:
			if record := current.describeOutcome(outcome); ctx.Err() != nil && record.hasOutcome() {
				r.records.writeRecord(ctx, current.recordKey, record, outcomeLifetime)
			} else if hasRecord {
				r.records.deleteRecord(ctx, current.recordKey)
			}
			if answers != nil {
				answers <- outcome
			}
			return
		}
	}
}

func (r *jobRunner) executeJob(ctx context.Context, current job, earlier earlierJob) (outcome jobOutcome) {
	ctx, cancel := context.WithTimeoutCause(context.WithoutCancel(ctx), jobTimeout, ErrTimeout)
	defer cancel()
	defer context.AfterFunc(r.lifetime, cancel)()
	outcome.err = panicguard.Wrap(func() (err error) {
		outcome.results, err = current.run(ctx, earlier)
		return err
	})()
	if outcome.err != nil && !errors.Is(outcome.err, repolog.ErrOutcomeUnknown) {
		outcome.err = cmp.Or(context.Cause(r.lifetime), context.Cause(ctx), outcome.err)
	}
	return outcome
}

// describeOutcome omits what need not apply to a repetition: the state of this instance or of the caller's token, and a lost race.
func (j job) describeOutcome(outcome jobOutcome) (record jobRecord) {
	if outcome.err != nil && !errors.Is(outcome.err, errClosed) && !errors.Is(outcome.err, auth.ErrUnauthenticated) {
		record.Failure = j.describeError(outcome.err)
	}
	record.Rejections = slices.DeleteFunc(slices.Clone(outcome.results), func(result Result) bool {
		return result.Status != Rejected || result.Code == repostate.Stale.String()
	})
	return record
}
