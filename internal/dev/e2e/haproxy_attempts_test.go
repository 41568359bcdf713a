package e2e

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/deploy"
	"github.com/veltrane/packlog/internal/dev/dnsserver"
)

// mockInstances serves every instance behind HAProxy, so that a test decides the result of each attempt.
type mockInstances struct {
	// attempts handle the first copies of a push. Later copies succeed.
	attempts     []mockAttempt
	attemptCount atomic.Int64
	// failingAddress is the instance whose next check by the backend "abortable" fails.
	failingAddress atomic.Value
}

// mockAttempt handles one copy. failCheck fails one health check of its instance, and waits for the abort.
type mockAttempt func(response http.ResponseWriter, request *http.Request, failCheck func())

func (m *mockInstances) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	address := getInstanceAddress(request)
	if request.Host == "abortable" && m.failingAddress.Load() == address {
		m.failingAddress.Store("")
		response.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	if request.Method == http.MethodPost {
		_, _ = io.Copy(io.Discard, request.Body)
		index := int(m.attemptCount.Add(1)) - 1
		if index < len(m.attempts) {
			m.attempts[index](response, request, func() {
				m.failingAddress.Store(address)
				<-request.Context().Done()
			})
			return
		}
	}
	_, _ = io.WriteString(response, "ok")
}

func (m *mockInstances) startHAProxy(t *testing.T) (url string) {
	return startHAProxyWithoutCheckTimeouts(t, slices.Repeat([]http.Handler{m}, 20))
}

// startHAProxyWithHandlers runs the shipped configuration with one instance per handler. replacements holds pairs of its old and new text.
func startHAProxyWithHandlers(t *testing.T, handlers []http.Handler, replacements ...string) (url string) {
	url, _ = startHAProxyProcess(t, handlers, replacements...)
	return url
}

func startHAProxyProcess(t *testing.T, handlers []http.Handler, replacements ...string) (url string, command *exec.Cmd) {
	url, command, _ = startHAProxyWithNameServer(t, startMockInstances(t, handlers), replacements...)
	return url, command
}

func startMockInstances(t *testing.T, handlers []http.Handler) (addresses []string) {
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		addresses = append(addresses, server.Listener.Addr().String())
	}
	return addresses
}

// startHAProxyWithNameServer runs the shipped configuration with a DNS server that announces addresses.
func startHAProxyWithNameServer(t *testing.T, addresses []string, replacements ...string) (url string, command *exec.Cmd, _ *dnsserver.Server) {
	SkipUnlessLong(t)
	SkipUnlessInstalled(t, "haproxy")
	nameServer, err := dnsserver.Start(addresses...)
	require.NoError(t, err)
	t.Cleanup(nameServer.Close)
	replacements = append(replacements, "${PACKLOG_BIND}", "PROXY_ADDRESS", "${PACKLOG_NAMESERVER}", nameServer.GetAddress(), "${PACKLOG_SRV_NAME}", dnsserver.ServiceName,
		"defined(PACKLOG_SRV_NAME)", "1")
	url, command = startProxy(t, []string{"haproxy", "-f", "haproxy.cfg"}, strings.NewReplacer(replacements...).Replace(deploy.HAProxyConfig))
	queryCount := nameServer.ServiceQueryCount.Load() // It is ready with the first instance of an answer.
	waitUntil(t, "HAProxy has every instance", func() bool { return nameServer.ServiceQueryCount.Load() > queryCount })
	return url, command, nameServer
}

func writeAndFlush(response http.ResponseWriter, text string) {
	_, _ = io.WriteString(response, text)
	_ = http.NewResponseController(response).Flush()
}

func TestHAProxyHidesFailedAttemptsFromTheClient(t *testing.T) {
	t.Parallel()
	SkipUnlessLong(t)
	SkipUnlessInstalled(t, "haproxy")
	const keepalivePacket = "0005\x01"
	for name, attempts := range map[string][]mockAttempt{
		"five aborts": slices.Repeat([]mockAttempt{func(_ http.ResponseWriter, _ *http.Request, failCheck func()) { failCheck() }}, 5),
		"abort after a keepalive": {func(response http.ResponseWriter, _ *http.Request, failCheck func()) {
			writeAndFlush(response, keepalivePacket)
			failCheck()
		}},
		"abort within the body": {func(response http.ResponseWriter, _ *http.Request, failCheck func()) {
			response.Header().Set("Content-Length", "200000")
			writeAndFlush(response, strings.Repeat("x", 100_000))
			failCheck()
		}},
		"crash after a keepalive": {func(response http.ResponseWriter, _ *http.Request, _ func()) {
			writeAndFlush(response, keepalivePacket)
			time.Sleep(100 * time.Millisecond)
			panic(http.ErrAbortHandler)
		}},
		"overload": {func(response http.ResponseWriter, _ *http.Request, _ func()) {
			response.WriteHeader(http.StatusServiceUnavailable)
		}},
		"slow push": {
			func(response http.ResponseWriter, request *http.Request, _ func()) {
				writeAndFlush(response, keepalivePacket)
				<-request.Context().Done()
			},
			func(response http.ResponseWriter, _ *http.Request, _ func()) {
				writeAndFlush(response, "o")
				time.Sleep(16 * time.Second) // Above the timeout of wait-for-body.
				writeAndFlush(response, "k")
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			instances := &mockInstances{attempts: attempts}
			response := sendHTTPRequest(t, "POST", instances.startHAProxy(t)+"/acme/app/git-receive-pack", "", strings.Repeat("x", 256<<10))
			assert.Equal(t, "ok", response.body)
			assert.GreaterOrEqual(t, int(instances.attemptCount.Load()), len(attempts))
		})
	}
}
