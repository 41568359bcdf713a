package webhook_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/tenant"
	"github.com/veltrane/packlog/internal/transport/webhook"
)

// tenantReceivers is the in-memory transport to one host, on which each namespace has a path.
type tenantReceivers struct {
	*fixture
	secrets  map[string]string
	statuses map[string]int
	// slots holds the delivered slots by path and repository.
	slots map[string][]uint64
}

func newTenantReceivers(f *fixture) *tenantReceivers {
	return &tenantReceivers{fixture: f, secrets: map[string]string{}, statuses: map[string]int{}, slots: map[string][]uint64{}}
}

func (r *tenantReceivers) RoundTrip(request *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(request.Body)
	var received struct {
		Repository reponame.Name
		Slot       uint64
	}
	assert.NoError(r.t, json.Unmarshal(body, &received))
	r.mutex.Lock()
	status := r.statuses[request.URL.Path]
	verifier, _ := standardwebhooks.NewWebhook(r.secrets[received.Repository.GetNamespace()])
	assert.NoError(r.t, verifier.Verify(body, request.Header))
	if key := request.URL.Path + " " + string(received.Repository); status == http.StatusNoContent {
		r.slots[key] = append(r.slots[key], received.Slot)
	}
	r.mutex.Unlock()
	if status == statusNever {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return &http.Response{StatusCode: status, Body: http.NoBody}, nil
}

// startTenantServer returns a server whose fleet endpoint may be nil.
func (r *tenantReceivers) startTenantServer(endpoint *webhook.Endpoint) *maintenancetest.Instance {
	client := &http.Client{Transport: r, Timeout: 15 * time.Second}
	return maintenancetest.StartInstanceWithOptions(r.t, r.store, node.Options{EnforcesSettings: true, Webhooks: &webhook.Options{Endpoint: endpoint, TenantClient: client}})
}

// subscribe sends the events of namespace to path, which answers with status. An empty path removes the webhook.
func (r *tenantReceivers) subscribe(server *maintenancetest.Instance, namespace, path string, status int) {
	settings, err := server.Node.Namespaces.UpdateSettings(r.t.Context(), namespace, func(settings *tenant.Settings) (err error) {
		address := ""
		if path != "" {
			address = "https://tenants.invalid" + path
		}
		settings.Webhook, err = webhook.UpdateSubscription(settings.Webhook, address, "", new(objstore.Clock))
		return err
	})
	require.NoError(r.t, err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.secrets[namespace], r.statuses[path] = settings.Webhook.Secrets, status
}

func (r *tenantReceivers) listSlots(path string, name reponame.Name) []uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Sorted(slices.Values(r.slots[path+" "+string(name)]))
}

func TestTenantAndFleetEachGetEveryEventOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		receivers := newTenantReceivers(f)
		endpoint, err := webhook.NewEndpoint("https://receiver.invalid/hook", oldSecret+" "+newSecret)
		require.NoError(t, err)
		endpoint.SetTransport(f)
		server := receivers.startTenantServer(endpoint)
		require.NoError(t, server.Node.Webhooks.Subscribe(t.Context()))
		earlier := f.pushBranches(server, 2)
		time.Sleep(time.Minute)
		receivers.subscribe(server, "acme", "/acme", http.StatusNoContent)
		receivers.subscribe(server, "globex", "/globex", http.StatusNoContent)
		assert.NotEqual(t, receivers.secrets["acme"], receivers.secrets["globex"])
		slots := f.pushBranches(server, 2)
		time.Sleep(time.Second)
		assert.Equal(t, slots, receivers.listSlots("/acme", project))
		slots = append(slots, f.pushBranches(f.startCommand(), 2)...)
		f.runSweeps(server, 4)
		assert.Equal(t, slots, receivers.listSlots("/acme", project))
		assert.Equal(t, append(earlier, slots...), f.listDeliveredSlots())
		assert.Empty(t, receivers.listSlots("/globex", project))
	})
}

func TestTenantEventsOutlastAnOutageAndACollectionAndThenCostNothing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		receivers := newTenantReceivers(f)
		writer := receivers.startTenantServer(nil)
		receivers.subscribe(writer, "acme", "/down", http.StatusBadGateway)
		slots := f.pushBranches(writer, 20)
		writer.Stop()
		f.startCommand().RequireCollect(project, maintenance.Policy{Exhaustive: true, Retention: maintenance.DefaultRetention})
		server := receivers.startTenantServer(nil)
		f.runSweeps(server, 12)
		receivers.subscribe(server, "acme", "/up", http.StatusNoContent)
		f.runSweeps(server, 2)
		assert.Equal(t, slots, receivers.listSlots("/up", project))
		f.runSweeps(server, 12)
		server.Recorder.Reset()
		f.runSweeps(server, 4)
		for _, request := range server.Recorder.GetStats().Requests {
			assert.False(t, strings.Contains(fmt.Sprint(request), "acme") || strings.HasPrefix(request.Key, "revocations/"), request)
		}
	})
}

func TestRemovedWebhookGetsNoRetry(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		receivers := newTenantReceivers(f)
		server := receivers.startTenantServer(nil)
		receivers.subscribe(server, "acme", "/acme", http.StatusBadGateway)
		f.pushBranches(server, 1)
		time.Sleep(10 * time.Second)
		receivers.subscribe(server, "acme", "", 0)
		receivers.subscribe(server, "globex", "/acme", http.StatusNoContent)
		f.runSweeps(server, 2)
		assert.Empty(t, receivers.listSlots("/acme", project))
	})
}

func TestTenantsThatNeverAnswerDelayNeitherAnotherTenantNorASweep(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		receivers := newTenantReceivers(f)
		server := receivers.startTenantServer(nil)
		receivers.subscribe(server, "acme", "/acme", http.StatusNoContent)
		var pushes sync.WaitGroup
		const tenantCount, repositoryCount = 20, 20 // Together they exceed the fleet's connections.
		for index := range tenantCount {
			receivers.subscribe(server, fmt.Sprint("aa", index), "/never", statusNever)
		}
		for index := range tenantCount * repositoryCount {
			name := reponame.Name(fmt.Sprintf("aa%d/app%d", index%tenantCount, index))
			pushes.Go(func() { server.Push(name, "main", maintenancetest.Commit{}, maintenancetest.NewCommit("content")) })
		}
		pushes.Wait()
		slots := f.pushBranches(server, 1)
		time.Sleep(time.Millisecond)
		assert.Equal(t, slots, receivers.listSlots("/acme", project))

		slots = append(slots, f.pushBranches(f.startCommand(), 1)...)
		time.Sleep(sweepInterval)
		startedAt := time.Now()
		require.NoError(t, server.Sweep(t.Context(), defaultPolicy, sweepInterval))
		assert.Less(t, time.Since(startedAt), 15*time.Second, "one timeout")
		time.Sleep(time.Second)
		assert.Equal(t, slots, receivers.listSlots("/acme", project))
	})
}
