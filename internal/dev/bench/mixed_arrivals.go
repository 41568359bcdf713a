package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const (
	// preparationTime is how long before its scheduled time an arrival may generate its data.
	preparationTime = 500 * time.Millisecond
	// maxBacklog bounds the operations in progress, as a duration at their arrival rate.
	maxBacklog      = 30 * time.Second
	minBacklogCount = 100
	retryDelayStep  = 100 * time.Millisecond
	// retryOperation records the duration of each attempt that was repeated.
	retryOperation = "repeated attempt"
)

// arrival is one event of a Poisson process.
type arrival struct {
	// number is unique among the generators.
	number      int
	scheduledAt time.Time
	random      *rand.Rand
}

// runArrivals calls operation preparationTime before each arrival of this generator's share
// of the scaled rate, whether or not earlier calls have ended. It returns after all calls, with the number of arrivals.
func (m *mixedRun) runArrivals(ctx context.Context, results *recorder, stream uint64, rate float64, operation func(arrival)) (count int) {
	rate *= m.Scale / float64(m.PushGenerators)
	random := m.harness.newRandom(stream | uint64(m.Generator)<<32)
	var operations errgroup.Group
	operations.SetLimit(max(getArrivalCount(rate, maxBacklog), minBacklogCount))
	for seconds := random.ExpFloat64() / rate; seconds < m.Duration.Seconds(); seconds += random.ExpFloat64() / rate {
		next := arrival{
			number:      m.getArrivalNumber(count),
			scheduledAt: results.startedAt.Add(time.Duration(seconds * float64(time.Second))),
			random:      rand.New(rand.NewPCG(random.Uint64(), stream)),
		}
		if !ctxtime.SleepUntil(ctx, next.scheduledAt.Add(-preparationTime)) {
			break
		}
		count++
		if !operations.TryGo(func() error { operation(next); return nil }) {
			results.recordFailure(fmt.Errorf("an arrival was dropped: the operations in progress exceed those of %s", maxBacklog))
		}
	}
	_ = operations.Wait() // No operation returns an error.
	return count
}

func (m *mixedRun) getArrivalNumber(index int) int { return index*m.PushGenerators + m.Generator }

// retryOperation calls attempt until it ends with something other than a lost connection or a status 5xx.
func (m *mixedRun) retryOperation(ctx context.Context, results *recorder, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, m.busiest.timeout)
	defer cancel()
	prepareRetry := m.newRetryHandler(ctx, results)
	for attemptCount := 1; ; attemptCount++ {
		err := attempt(ctx)
		if !isTransient(err) || attemptCount == maxAttempts || ctx.Err() != nil {
			return err
		}
		prepareRetry(err)
	}
}

// newRetryHandler returns the function that precedes each retry of one operation, which starts now.
// A retry is a failure unless the run has FailureOptions.Failures.
func (m *mixedRun) newRetryHandler(ctx context.Context, results *recorder) func(error) {
	startedAt, delay := time.Now(), time.Duration(0)
	return func(err error) {
		if len(m.Failures) > 0 {
			err = nil
		}
		results.recordOperation(retryOperation, startedAt, err)
		ctxtime.Sleep(ctx, delay)
		startedAt, delay = time.Now(), delay+retryDelayStep
	}
}

func isTransient(err error) bool {
	if status, isStatus := errors.AsType[*gitclient.StatusError](err); isStatus {
		return status.StatusCode >= http.StatusInternalServerError
	}
	_, isNetworkError := errors.AsType[net.Error](err)
	return isNetworkError || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}
