// Package webhook posts the events of every slot to the receivers of the fleet and of the slot's namespace, unordered and at least once.
//
// The instance that writes a slot posts it at once, and then stores a receipt. Maintenance calls CatchUp for every
// repository that was written, which posts the slots without a receipt, and repeats that until none is left.
// So the log is the queue, and what an instance holds in memory may be dropped. See journal/webhooks.md.
package webhook

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/tenant"
)

// closeTimeout bounds the time for which Close lets deliveries finish.
const closeTimeout = 2 * time.Second

// Options configures a Service.
type Options struct {
	// Endpoint is the fleet's receiver, and TenantClient posts to those of namespaces. Each is nil in a process that only finds out whether events are undelivered.
	Endpoint     *Endpoint
	TenantClient *http.Client
	// Settings and OpenRepository are required.
	Settings       *tenant.Directory
	OpenRepository func(reponame.Name) *repository.Repository
	// Clock follows the store's clock. Nil selects the system clock.
	Clock  *objstore.Clock
	Logger *slog.Logger
	// OnAttempt, if set, receives the age of the slot and the result of each request to Endpoint.
	OnAttempt func(slotAge time.Duration, err error)
}

// Service delivers the webhooks of one process. It is safe for concurrent use.
type Service struct {
	store                        objstore.Store
	options                      Options
	fleet                        *receiver
	failureLog, tenantFailureLog rate.Sometimes
	// A namespace borrows from failingTenantMemory after a failed attempt, and otherwise from healthyTenantMemory.
	healthyTenantMemory, failingTenantMemory *semaphore.Weighted

	// Close cancels waitContext, which ends the delays of tasks, and later taskContext, which ends their requests.
	waitContext, taskContext context.Context
	cancelWaits, cancelTasks context.CancelFunc
	tasks                    sync.WaitGroup
	// mutex orders additions to tasks before Close, and guards tenants, which holds the receivers that are in use.
	mutex   sync.Mutex
	tenants map[string]*receiver
}

// NewService starts no goroutine. The caller closes the result.
func NewService(store objstore.Store, options Options) *Service {
	options.Clock, options.Logger = cmp.Or(options.Clock, new(objstore.Clock)), cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	s := &Service{
		store: store, options: options, failureLog: rate.Sometimes{Interval: time.Minute}, tenantFailureLog: rate.Sometimes{Interval: time.Minute},
		healthyTenantMemory: semaphore.NewWeighted(sharedTenantBytes), failingTenantMemory: semaphore.NewWeighted(sharedTenantBytes), tenants: map[string]*receiver{},
	}
	s.fleet = s.newReceiver("")
	s.taskContext, s.cancelTasks = context.WithCancel(admission.WithPriority(trace.WithCause(context.Background(), trace.CauseWebhook), admission.Low))
	s.waitContext, s.cancelWaits = context.WithCancel(s.taskContext)
	return s
}

// SendsEvents reports whether s posts the events of name.
func (s *Service) SendsEvents(ctx context.Context, name reponame.Name) bool {
	if s.options.Endpoint != nil || s.options.TenantClient == nil {
		return s.options.Endpoint != nil
	}
	settings, err := s.options.Settings.LoadSettings(ctx, name.GetNamespace())
	return err != nil || settings.Webhook.URL != "" // CatchUp reports the error.
}

// CatchUp delivers the slots of repo through head that have no receipt, and reports whether none is left.
// It waits only for the fleet's receiver, so a later call reports the deliveries to that of the namespace.
func (s *Service) CatchUp(ctx context.Context, repo *repository.Repository, head uint64) (isComplete bool, _ error) {
	isTenantComplete, tenantErr := s.checkTenantEvents(ctx, repo, head)
	isComplete, err := s.fleet.catchUp(ctx, repo, head, s.options.Endpoint != nil)
	return isComplete && isTenantComplete, errors.Join(err, tenantErr)
}

// Close gives the requests in flight closeTimeout to end, and stores their receipts.
func (s *Service) Close() {
	s.mutex.Lock()
	s.cancelWaits()
	s.mutex.Unlock()
	defer s.cancelTasks()
	defer time.AfterFunc(closeTimeout, s.cancelTasks).Stop()
	s.tasks.Wait()
}
