package webhook

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/httpclient"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/tenant"
)

const (
	// maxActiveTenantCount bounds the namespaces that have deliveries in one process. A sweep serves the others later.
	maxActiveTenantCount = 1024
	// sharedTenantBytes is the size of each of the two pools from which namespaces borrow.
	sharedTenantBytes = 32 << 20
	// maxBacklogLength bounds the repositories of one namespace that wait for one of its maxBacklogWorkerCount catch-ups.
	maxBacklogLength, maxBacklogWorkerCount = 4096, 4
	// maxURLLength and maxSecretsLength bound the settings of one namespace, which every instance may cache.
	maxURLLength, maxSecretsLength = 2048, 512
)

// NewTenantClient returns the value of Options.TenantClient. It limits no host's connections, because namespaces may share a host.
func NewTenantClient(allowed httpclient.AllowedHosts) *http.Client {
	if len(allowed) == 0 {
		return nil
	}
	return allowed.NewClient(requestTimeout, int(tenantLimits.connectionCount)*maxActiveTenantCount)
}

// UpdateSubscription returns current with the given URL and secrets. An empty address removes the webhook.
// Empty secrets keep the current ones, or else select a new one. It does not check whether the host is allowed.
func UpdateSubscription(current tenant.Webhook, address, secrets string, clock *objstore.Clock) (tenant.Webhook, error) {
	address, secrets = strings.TrimSpace(address), strings.Join(strings.Fields(secrets), " ")
	if address == "" {
		return tenant.Webhook{}, nil
	}
	parsed, err := url.Parse(address)
	if err == nil {
		_, err = httpclient.GetHost(parsed)
	}
	if err != nil || len(address) > maxURLLength {
		return current, fmt.Errorf("the webhook URL must start with http:// or https:// and a host, and have at most %d bytes", maxURLLength)
	} else if len(secrets) > maxSecretsLength {
		return current, fmt.Errorf("the webhook secrets exceed the limit of %d bytes", maxSecretsLength)
	}
	updated := tenant.Webhook{URL: address, Secrets: cmp.Or(secrets, current.Secrets, NewSecret()), Since: cmp.Or(current.Since, tenant.GetSubscriptionStart(clock))}
	_, err = NewSigner(updated.Secrets)
	return updated, err
}

// beginTenantTaskLocked returns the receiver of namespace after beginTaskLocked, or nil.
func (s *Service) beginTenantTaskLocked(namespace string) *receiver {
	target := s.tenants[namespace]
	if target == nil && len(s.tenants) < maxActiveTenantCount {
		target = s.newReceiver(namespace)
	}
	if target == nil || !target.beginTaskLocked() {
		return nil
	}
	s.tenants[namespace] = target
	return target
}

// backlog holds the repositories of one namespace in which a sweep has found undelivered events, with their newest slots.
type backlog struct {
	heads       map[reponame.Name]uint64
	workerCount int
}

// checkTenantEvents reports whether the webhook of repo's namespace, if it has one, has received every event through head.
// Otherwise it starts their delivery in the background, so that no sweep waits for a tenant's receiver.
func (s *Service) checkTenantEvents(ctx context.Context, repo *repository.Repository, head uint64) (isComplete bool, _ error) {
	inspector := s.newReceiver(repo.Name.GetNamespace())
	isComplete, err := inspector.catchUp(ctx, repo, head, false)
	if isComplete || s.options.TenantClient == nil {
		return isComplete, err
	}
	s.mutex.Lock()
	target := s.beginTenantTaskLocked(inspector.namespace)
	if target == nil {
		s.mutex.Unlock()
		return false, err
	}
	if target.backlog.heads == nil {
		target.backlog.heads = map[reponame.Name]uint64{}
	}
	if len(target.backlog.heads) < maxBacklogLength {
		target.backlog.heads[repo.Name] = head
	}
	s.mutex.Unlock()
	go target.drainBacklog()
	return false, err
}

// drainBacklog returns at once if enough other calls are running. It takes the repositories in no particular order.
func (r *receiver) drainBacklog() {
	defer r.endTask()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for len(r.backlog.heads) > 0 && r.backlog.workerCount < maxBacklogWorkerCount && r.waitContext.Err() == nil {
		name, head := r.backlog.takeRepository()
		r.backlog.workerCount++
		r.mutex.Unlock()
		err := panicguard.Wrap(func() error {
			_, err := r.catchUp(r.waitContext, r.options.OpenRepository(name), head, true)
			return err
		})()
		if err != nil && !errors.Is(err, context.Canceled) { // The due marker of the sweep causes another attempt.
			r.tenantFailureLog.Do(func() {
				r.options.Logger.Warn("webhook delivery to a namespace failed", "repository", name, "error", err)
			})
		}
		r.mutex.Lock()
		r.backlog.workerCount--
	}
}

func (b *backlog) takeRepository() (name reponame.Name, head uint64) {
	for name, head = range b.heads {
		break
	}
	delete(b.heads, name)
	return name, head
}
