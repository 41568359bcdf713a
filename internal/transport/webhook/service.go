// Package webhook posts the events of every slot to one receiver, unordered and at least once.
//
// The instance that writes a slot posts it at once, and then stores a receipt. Maintenance calls CatchUp for every
// repository that was written, which posts the slots without a receipt, and repeats that until none is left.
// So the log is the queue, and what an instance holds in memory may be dropped. See journal/webhooks.md.
package webhook

import (
	"cmp"
	"context"
	"log/slog"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// closeTimeout bounds the time for which Close lets deliveries finish.
const closeTimeout = 2 * time.Second

// Options configures a Service.
type Options struct {
	// Endpoint is nil in a process that only finds out whether events are undelivered.
	Endpoint *Endpoint
	// Clock follows the store's clock. Nil selects the system clock.
	Clock  *objstore.Clock
	Logger *slog.Logger
	// OnAttempt, if set, receives the age of the slot and the result of each request.
	OnAttempt func(slotAge time.Duration, err error)
}

// Service delivers the webhooks of one process. It is safe for concurrent use.
type Service struct {
	store    objstore.Store
	options  Options
	timeouts *timeoutTracker
	// connections has a permit for each connection of the Endpoint, whose timeout would include the wait for one.
	connections   *semaphore.Weighted
	catchUpMemory *semaphore.Weighted
	failureLog    rate.Sometimes
	catchUpPool   parallel.Pool
	promptMemory  *semaphore.Weighted
	// The prompt deliveries of the repositories with a recent timeout share timedOutConnections, and get no reservedMemory.
	timedOutConnections, reservedMemory *semaphore.Weighted

	// Close cancels waitContext, which ends the delays of tasks, and later taskContext, which ends their requests.
	waitContext, taskContext context.Context
	cancelWaits, cancelTasks context.CancelFunc
	tasks                    sync.WaitGroup
	// mutex orders additions to tasks before Close, and guards unstored.
	mutex    sync.Mutex
	unstored map[reponame.Name]*receipts
}

// NewService starts no goroutine. The caller closes the result.
func NewService(store objstore.Store, options Options) *Service {
	options.Clock, options.Logger = cmp.Or(options.Clock, new(objstore.Clock)), cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	s := &Service{
		store: store, options: options, failureLog: rate.Sometimes{Interval: time.Minute}, unstored: map[reponame.Name]*receipts{},
		catchUpPool: parallel.NewPool(catchUpConcurrency), promptMemory: semaphore.NewWeighted(maxPromptBytes),
		connections: semaphore.NewWeighted(maxConnectionCount), catchUpMemory: semaphore.NewWeighted(maxCatchUpBytes),
		timeouts: newTimeoutTracker(), timedOutConnections: semaphore.NewWeighted(maxConnectionCount / 2), reservedMemory: semaphore.NewWeighted(reservedPromptBytes),
	}
	s.taskContext, s.cancelTasks = context.WithCancel(admission.WithPriority(trace.WithCause(context.Background(), trace.CauseWebhook), admission.Low))
	s.waitContext, s.cancelWaits = context.WithCancel(s.taskContext)
	return s
}

// HasEndpoint reports whether s posts messages.
func (s *Service) HasEndpoint() bool { return s.options.Endpoint != nil }

// Close gives the requests in flight closeTimeout to end, and stores their receipts.
func (s *Service) Close() {
	s.mutex.Lock()
	s.cancelWaits()
	s.mutex.Unlock()
	defer s.cancelTasks()
	defer time.AfterFunc(closeTimeout, s.cancelTasks).Stop()
	s.tasks.Wait()
}

func (s *Service) postMessage(ctx context.Context, posted *message) error {
	if err := s.connections.Acquire(ctx, 1); err != nil {
		return err
	}
	err := s.options.Endpoint.postMessage(ctx, posted, s.options.Clock.ReadTime())
	s.connections.Release(1)
	switch {
	case err == nil:
		s.timeouts.recordSuccess(posted.repository)
	case ctx.Err() != nil:
		return err
	case os.IsTimeout(err):
		s.timeouts.recordTimeout(posted.repository)
		// A gateway may have dropped every connection without a reset. Each retry would then wait for another of them.
		s.options.Endpoint.client.CloseIdleConnections()
	}
	if err != nil {
		s.failureLog.Do(func() { s.options.Logger.Warn("webhook delivery failed, and will be repeated", "error", err) })
	}
	if s.options.OnAttempt != nil {
		s.options.OnAttempt(s.options.Clock.ReadTime().Sub(posted.writtenAt), err)
	}
	return err
}
