package remotesync

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const balancerTimeout = 90 * time.Second

// slowJob takes duration in its first run, and no time in later ones.
type slowJob struct {
	duration time.Duration
	err      error
	runCount int
}

func (j *slowJob) callWithTimeout(t *testing.T, table *jobTable) error {
	ctx, cancel := context.WithTimeout(t.Context(), balancerTimeout)
	defer cancel()
	_, err := table.runJob(ctx, jobKey{}, func(ctx context.Context, _ bool) ([]Result, error) {
		if j.runCount++; j.runCount > 1 {
			return nil, nil
		}
		ctxtime.Sleep(ctx, j.duration)
		return nil, errors.Join(j.err, ctx.Err())
	})
	return err
}

func TestRepetitionOfAJobThatOutlastsItsCaller(t *testing.T) {
	errRemote := errors.New("the remote failed")
	for name, test := range map[string]struct {
		job              slowJob
		delay            time.Duration
		expectedErr      error
		expectedRunCount int
	}{
		"runs again after a success":  {slowJob{duration: 10 * time.Minute}, 0, nil, 2},
		"waits for the failure":       {slowJob{duration: 10 * time.Minute, err: errRemote}, 0, errRemote, 1},
		"receives a retained failure": {slowJob{duration: 2 * time.Minute, err: errRemote}, 5 * time.Minute, errRemote, 1},
		"ignores an expired failure":  {slowJob{duration: 2 * time.Minute, err: errRemote}, 2 * failureRetention, nil, 2},
		"receives the timeout":        {slowJob{duration: 2 * jobTimeout}, time.Second, ErrTimeout, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				table := newJobTable()
				defer table.close()
				err := test.job.callWithTimeout(t, table)
				require.ErrorIs(t, err, context.DeadlineExceeded)
				for errors.Is(err, context.DeadlineExceeded) {
					time.Sleep(test.delay)
					err = test.job.callWithTimeout(t, table)
				}
				require.ErrorIs(t, err, test.expectedErr)
				require.Equal(t, test.expectedRunCount, test.job.runCount)
				require.NoError(t, test.job.callWithTimeout(t, table), "a failure is delivered once")
				synctest.Wait()
				require.Empty(t, table.jobs)
			})
		})
	}
}

func TestCloseCancelsAbandonedJobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, job, startedAt := newJobTable(), slowJob{duration: jobTimeout / 2}, time.Now()
		require.ErrorIs(t, job.callWithTimeout(t, table), context.DeadlineExceeded)
		table.close()
		require.Equal(t, balancerTimeout, time.Since(startedAt))
		require.ErrorIs(t, job.callWithTimeout(t, table), errClosed)
	})
}
