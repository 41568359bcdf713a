package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/transport/auth"
)

// newSlowGitHandler serves acme/app from a store whose requests take 100 ms.
func newSlowGitHandler(t *testing.T) *GitHandler {
	memory := objstore.NewMemory()
	maintenancetest.StartInstance(t, memory).Push("acme/app", "main", maintenancetest.Commit{}, maintenancetest.NewCommit("base"))
	instance := maintenancetest.StartInstance(t, objstore.Intercept(memory, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
		time.Sleep(100 * time.Millisecond)
		return send(ctx)
	})).Node
	revocations, err := auth.LoadRevocations(t.Context(), instance.Store, instance.Clock)
	require.NoError(t, err)
	return &GitHandler{Authenticator: auth.NewAuthenticator(nil, auth.ScopeRead), Revocations: revocations, Repositories: instance.Repositories, UploadPack: instance.UploadPack}
}

const (
	advertisementMemoryLimit = 8 << 20
	advertisementURL         = "https://example.com/acme/app.git/info/refs?service=git-upload-pack"
)

// startAdvertisementServer returns an HTTP/2 client of newSlowGitHandler. onRequest is called at the end of each handler.
func startAdvertisementServer(t *testing.T, template *httptest.Server, hasSmallWindow bool, onRequest func()) *http.Transport {
	listener := &pipeListener{connections: make(chan net.Conn), closed: make(chan struct{})}
	transport := template.Client().Transport.(*http.Transport).Clone()
	transport.ForceAttemptHTTP2, transport.DialContext = true, listener.dial
	if hasSmallWindow {
		transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 64}
	}
	server := newTestServer(nil)
	server.options.Git, server.options.OnRequest = newSlowGitHandler(t), func(string, string, int, time.Duration) { onRequest() }
	server.options.MemoryLimit, server.options.TLS = advertisementMemoryLimit, &tls.Config{Certificates: template.TLS.Certificates}
	budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{
		admission.Requests: {Capacity: advertisementMemoryLimit / 6}, admission.Streams: {Capacity: advertisementMemoryLimit / 4},
	}})
	result := make(chan error, 1)
	go func() { result <- server.Serve(budget.NewContext(t.Context(), "", admission.High), listener) }()
	t.Cleanup(func() { assert.NoError(t, <-result) })
	return transport
}

// readConcurrentAdvertisements returns the violation of the memory limit, and the transport errors of clients that read their responses.
// A positive windowUpdateDelay makes each response wait that long for flow control. Each handler ends logDelay after its response.
func readConcurrentAdvertisements(t *testing.T, windowUpdateDelay, logDelay time.Duration) (violation, clientErr error) {
	const requestCount = 200
	template := httptest.NewTLSServer(nil)
	template.Close()
	clientErrors := make([]error, requestCount)
	synctest.Test(t, func(t *testing.T) {
		var finishedCount, successCount atomic.Int64
		transport := startAdvertisementServer(t, template, windowUpdateDelay > 0, func() {
			time.Sleep(logDelay)
			finishedCount.Add(1)
		})
		var clients sync.WaitGroup
		for index := range requestCount {
			clients.Go(func() {
				request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, advertisementURL, nil)
				response, err := transport.RoundTrip(request)
				if err != nil {
					clientErrors[index] = err
					return
				}
				defer func() { _ = response.Body.Close() }()
				time.Sleep(windowUpdateDelay)
				if _, clientErrors[index] = io.Copy(io.Discard, response.Body); clientErrors[index] == nil && response.StatusCode == http.StatusOK {
					successCount.Add(1)
				}
			})
			synctest.Wait()
		}
		if runningCount := requestCount - finishedCount.Load(); runningCount*runningStreamBytes > advertisementMemoryLimit {
			violation = fmt.Errorf("%d running advertisements of %d bytes each exceed MemoryLimit %d", runningCount, runningStreamBytes, advertisementMemoryLimit)
		}
		clients.Wait()
		assert.GreaterOrEqual(t, successCount.Load(), int64(96+15), "3/4 of Streams and of Requests")
	})
	return violation, errors.Join(clientErrors...)
}

func TestRunningHTTP2AdvertisementsStayWithinTheMemoryLimit(t *testing.T) {
	violation, _ := readConcurrentAdvertisements(t, 0, 0)
	require.NoError(t, violation)
}

// An overloaded instance may answer 503. See journal/bugs/reading-http2-clients-lose-responses.md.
func TestReadingHTTP2ClientsOfOneNamespaceGetNoStreamResets(t *testing.T) {
	_, violation := readConcurrentAdvertisements(t, 100*time.Millisecond, 0)
	require.NoError(t, violation)
}

// The delay stands for the locks and the CPU that a refusal needs. See journal/bugs/running-advertisements-exceed-memory-limit.md.
func TestRefusedHTTP2AdvertisementsStayWithinTheMemoryLimit(t *testing.T) {
	violation, _ := readConcurrentAdvertisements(t, 0, time.Millisecond)
	knownbug.ExpectFailure(t, violation, "^200 running advertisements")
}

func TestUnreadAdvertisementsDoNotUseTheShareOfRunningOnes(t *testing.T) {
	template := httptest.NewTLSServer(nil)
	template.Close()
	synctest.Test(t, func(t *testing.T) {
		transport, unreadCount := startAdvertisementServer(t, template, true, func() {}), 0
		for range 200 {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, advertisementURL, nil)
			response, err := transport.RoundTrip(request)
			require.NoError(t, err)
			t.Cleanup(func() { _ = response.Body.Close() })
			if response.StatusCode != http.StatusOK {
				break
			}
			unreadCount++
			synctest.Wait()
		}
		assert.Equal(t, 60+15, unreadCount, "the share for responses, and 3/4 of Requests")
	})
}
