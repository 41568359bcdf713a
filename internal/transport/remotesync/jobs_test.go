package remotesync

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/transport/auth"
)

const (
	balancerTimeout = 90 * time.Second
	testRecordKey   = "record"
)

// slowJob takes duration in its first run, and no time in later ones.
type slowJob struct {
	duration time.Duration
	err      error
	runCount int
}

// startRunner returns a new instance.
func startRunner(t *testing.T, store objstore.Store) *jobRunner {
	runner := newJobRunner(recordStore{store, new(objstore.Clock)})
	t.Cleanup(runner.close)
	return runner
}

func (j *slowJob) callWithTimeout(t *testing.T, runner *jobRunner) error {
	ctx, cancel := context.WithTimeout(t.Context(), balancerTimeout)
	defer cancel()
	_, err := runner.runJob(ctx, job{
		recordKey: testRecordKey, describeError: func(err error) *RetainedError { return &RetainedError{Message: err.Error()} },
		run: func(ctx context.Context, _ earlierJob) ([]Result, error) {
			if j.runCount++; j.runCount > 1 {
				return nil, nil
			}
			ctxtime.Sleep(ctx, j.duration)
			return nil, errors.Join(j.err, ctx.Err())
		},
	})
	return err
}

func requireNoRecord(t *testing.T, store objstore.Store) {
	_, err := store.Get(t.Context(), testRecordKey, objstore.Range{})
	require.ErrorIs(t, err, objstore.ErrNotFound)
}

func TestEachRepetitionOfAJobReachesAnotherInstance(t *testing.T) {
	errRemote, errRevoked := errors.New("the remote failed"), fmt.Errorf("%w: revoked", auth.ErrUnauthenticated)
	for name, test := range map[string]struct {
		job              slowJob
		delay            time.Duration
		expectedErr      error
		expectedRunCount int
	}{
		"runs again after a success":     {slowJob{duration: 10 * time.Minute}, 0, nil, 2},
		"waits for the failure":          {slowJob{duration: 10 * time.Minute, err: errRemote}, 0, errRemote, 1},
		"receives a retained failure":    {slowJob{duration: 2 * time.Minute, err: errRemote}, 5 * time.Minute, errRemote, 1},
		"ignores an expired failure":     {slowJob{duration: 2 * time.Minute, err: errRemote}, 2 * outcomeLifetime, nil, 2},
		"ignores the failure of a token": {slowJob{duration: 2 * time.Minute, err: errRevoked}, 0, nil, 2},
		"receives the timeout":           {slowJob{duration: 2 * jobTimeout}, time.Second, ErrTimeout, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := objstore.NewMemory()
				err := test.job.callWithTimeout(t, startRunner(t, store))
				require.ErrorIs(t, err, context.DeadlineExceeded)
				for errors.Is(err, context.DeadlineExceeded) {
					time.Sleep(test.delay)
					err = test.job.callWithTimeout(t, startRunner(t, store))
				}
				if test.expectedErr == nil {
					require.NoError(t, err)
				} else {
					require.Equal(t, &RetainedError{Message: test.expectedErr.Error()}, err)
					requireNoRecord(t, store)
				}
				require.Equal(t, test.expectedRunCount, test.job.runCount)
				runner := startRunner(t, store)
				require.NoError(t, test.job.callWithTimeout(t, runner), "a failure is delivered once")
				require.Nil(t, runner.records.readRecord(t.Context(), testRecordKey))
				synctest.Wait()
				require.Zero(t, runner.jobCount)
			})
		})
	}
}

func TestFailureThatItsCallerReceivesIsNotRetained(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, job := objstore.NewMemory(), slowJob{duration: balancerTimeout / 2, err: errors.New("the remote failed")}
		require.ErrorIs(t, job.callWithTimeout(t, startRunner(t, store)), job.err)
		requireNoRecord(t, store)
	})
}

func TestCloseCancelsAbandonedJobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, job, startedAt := objstore.NewMemory(), slowJob{duration: jobTimeout / 2}, time.Now()
		runner := startRunner(t, store)
		require.ErrorIs(t, job.callWithTimeout(t, runner), context.DeadlineExceeded)
		runner.close()
		require.ErrorIs(t, job.callWithTimeout(t, runner), errClosed)
		require.NoError(t, job.callWithTimeout(t, startRunner(t, store)))
		require.Equal(t, balancerTimeout, time.Since(startedAt))
	})
}

func TestRecordOfACrashedInstanceDelaysAJobOnlyForItsLifetime(t *testing.T) {
	for lifetime, expectedDelay := range map[time.Duration]time.Duration{runningLifetime: runningLifetime, 24 * time.Hour: 0} { // The second clock is wrong.
		synctest.Test(t, func(t *testing.T) {
			runner, startedAt := startRunner(t, objstore.NewMemory()), time.Now()
			runner.records.writeRecord(t.Context(), testRecordKey, jobRecord{}, lifetime)
			require.NoError(t, new(slowJob).callWithTimeout(t, runner))
			require.Equal(t, expectedDelay, time.Since(startedAt))
		})
	}
}
