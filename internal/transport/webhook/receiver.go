package webhook

import (
	"context"
	"errors"
	"os"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// receiverLimits bounds what the messages of one receiver occupy.
type receiverLimits struct {
	connectionCount int64
	// catchUpConcurrency bounds the slots that all catch-ups read and post at once.
	catchUpConcurrency int
	// catchUpBytes bounds the memory of all catch-ups, except for one slot that needs more by itself.
	catchUpBytes int64
	// promptBytes bounds the messages that wait in memory, and extraPromptBytes those that reserveMemory admits beyond that. A catch-up posts the rest.
	promptBytes, extraPromptBytes int64
}

var (
	fleetLimits  = receiverLimits{connectionCount: maxConnectionCount, catchUpConcurrency: 64, catchUpBytes: 32 << 20, promptBytes: 32 << 20, extraPromptBytes: 4 << 20}
	tenantLimits = receiverLimits{connectionCount: 16, catchUpConcurrency: 8, catchUpBytes: 1 << 20, promptBytes: 256 << 10, extraPromptBytes: 2 << 20}
)

// errNoEndpoint reports that a namespace has removed its webhook.
var errNoEndpoint = errors.New("the namespace has no webhook")

// receiver is the state of the deliveries to the fleet's endpoint, or to that of one namespace. No receiver waits for a resource of another.
type receiver struct {
	*Service
	// namespace is empty for the fleet.
	namespace string
	stream    keys.ReceiptStream
	limits    receiverLimits
	timeouts  *timeoutTracker
	// connections has a permit for each connection of the Endpoint, whose timeout would include the wait for one.
	// The prompt deliveries of the repositories with a recent timeout also share timedOutConnections.
	connections, timedOutConnections *semaphore.Weighted
	catchUpPool                      parallel.Pool
	catchUpMemory                    *semaphore.Weighted
	promptMemory, extraPromptMemory  *semaphore.Weighted
	// isFailing is the result of the last attempt.
	isFailing atomic.Bool

	// Service.mutex guards the remaining fields.
	unstored map[reponame.Name]*receipts
	// taskCount is the number of goroutines that use the receiver. Without one, that of a namespace is dropped.
	taskCount int
	backlog   backlog
}

func (s *Service) newReceiver(namespace string) *receiver {
	limits, stream := tenantLimits, keys.NamespaceReceipts
	if namespace == "" {
		limits, stream = fleetLimits, keys.FleetReceipts
	}
	return &receiver{
		Service: s, namespace: namespace, stream: stream, limits: limits, timeouts: newTimeoutTracker(), unstored: map[reponame.Name]*receipts{},
		connections: semaphore.NewWeighted(limits.connectionCount), timedOutConnections: semaphore.NewWeighted(limits.connectionCount / 2),
		catchUpPool: parallel.NewPool(limits.catchUpConcurrency), catchUpMemory: semaphore.NewWeighted(limits.catchUpBytes),
		promptMemory: semaphore.NewWeighted(limits.promptBytes), extraPromptMemory: semaphore.NewWeighted(limits.extraPromptBytes),
	}
}

// beginTaskLocked reports whether a goroutine may start. That must call endTask.
func (r *receiver) beginTaskLocked() bool {
	if r.waitContext.Err() != nil {
		return false
	}
	r.tasks.Add(1)
	r.taskCount++
	return true
}

func (r *receiver) endTask() {
	defer r.tasks.Done()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.taskCount--; r.taskCount == 0 {
		delete(r.tenants, r.namespace)
	}
}

// loadEndpoint is called for each attempt, so that a retry follows a change of the settings.
func (r *receiver) loadEndpoint(ctx context.Context) (*Endpoint, error) {
	if r.namespace == "" {
		return r.options.Endpoint, nil
	}
	settings, err := r.options.Settings.LoadSettings(ctx, r.namespace)
	if err != nil {
		return nil, err
	} else if settings.Webhook.URL == "" {
		return nil, errNoEndpoint
	}
	signer, err := NewSigner(settings.Webhook.Secrets)
	return &Endpoint{url: settings.Webhook.URL, signer: signer, client: r.options.TenantClient}, err
}

func (r *receiver) postMessage(ctx context.Context, posted *message) error {
	if err := r.connections.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.connections.Release(1)
	endpoint, err := r.loadEndpoint(ctx)
	if err != nil {
		return err
	}
	err = endpoint.postMessage(ctx, posted, r.options.Clock.ReadTime())
	switch {
	case err == nil:
		r.timeouts.recordSuccess(posted.repository)
	case ctx.Err() != nil:
		return err
	case os.IsTimeout(err):
		r.timeouts.recordTimeout(posted.repository)
		// A gateway may have dropped every connection without a reset. Each retry would then wait for another of them.
		endpoint.client.CloseIdleConnections()
	}
	r.isFailing.Store(err != nil)
	r.reportAttempt(posted, err)
	return err
}

// reportAttempt leaves the attempts of namespaces out of the metrics, on which the fleet's alerts rest.
func (r *receiver) reportAttempt(posted *message, err error) {
	switch {
	case err != nil && r.namespace != "":
		r.tenantFailureLog.Do(func() {
			r.options.Logger.Warn("webhook delivery to a namespace failed, and will be repeated", "namespace", r.namespace, "error", err)
		})
	case err != nil:
		r.failureLog.Do(func() { r.options.Logger.Warn("webhook delivery failed, and will be repeated", "error", err) })
	}
	if r.options.OnAttempt != nil && r.namespace == "" {
		r.options.OnAttempt(r.options.Clock.ReadTime().Sub(posted.writtenAt), err)
	}
}
