package httpserver

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/process/admission"
)

// tenantServer answers /api/REPOSITORY with content, for a client that reads no body until readBodies.
type tenantServer struct {
	transport    *http.Transport
	content      string
	status       int
	runningCount atomic.Int64
	bodies       []io.ReadCloser
}

func startTenantServer(t *testing.T, template *httptest.Server, content string) *tenantServer {
	s := &tenantServer{transport: template.Client().Transport.(*http.Transport).Clone(), content: content, status: http.StatusOK}
	listener := &pipeListener{connections: make(chan net.Conn), closed: make(chan struct{})}
	s.transport.ForceAttemptHTTP2, s.transport.DialContext, s.transport.HTTP2 = true, listener.dial, &http.HTTP2Config{MaxReceiveBufferPerStream: 1}
	server := newTestServer(func(response http.ResponseWriter, request *http.Request) {
		s.runningCount.Add(1)
		defer s.runningCount.Add(-1)
		if repository := strings.TrimPrefix(request.URL.Path, "/api/"); repository != "" {
			response.(*exchange).RecordAccess(repository, "actor")
		}
		if request.Method == http.MethodPost && response.(*exchange).AdmitResponse() != nil {
			response.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		response.Header().Set("Content-Length", strconv.Itoa(len(content)))
		response.WriteHeader(s.status)
		_, _ = io.WriteString(response, content)
	})
	// The share holds one connection with four responses.
	server.options.MemoryLimit, server.options.TLS = 1<<20, &tls.Config{Certificates: template.TLS.Certificates}
	budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{admission.Requests: {Capacity: 4 << 20}}})
	result := make(chan error, 1)
	go func() { result <- server.Serve(budget.NewContext(t.Context(), "", admission.High), listener) }()
	t.Cleanup(func() { assert.NoError(t, <-result) })
	return s
}

// openStreams returns the number of streams that got s.status.
func (s *tenantServer) openStreams(t *testing.T, method, repository string, requestCount int) (openCount int) {
	for range requestCount {
		request, _ := http.NewRequestWithContext(t.Context(), method, "https://example.com/api/"+repository, nil)
		if response, err := s.transport.RoundTrip(request); err == nil {
			t.Cleanup(func() { _ = response.Body.Close() })
			if response.StatusCode == s.status {
				s.bodies, openCount = append(s.bodies, response.Body), openCount+1
			}
		} else {
			require.Equal(t, http.MethodGet, method, "the stream of a write was reset: %v", err)
		}
		synctest.Wait()
	}
	return openCount
}

func (s *tenantServer) readBodies(t *testing.T) {
	for _, body := range s.bodies {
		content, err := io.ReadAll(body)
		require.NoError(t, err)
		require.Equal(t, s.content, string(content))
	}
	s.bodies = nil
	synctest.Wait()
}

func TestHTTP2ResponsesAboveTheShareAreChargedToTheirTenants(t *testing.T) {
	template := httptest.NewTLSServer(nil)
	template.Close()
	synctest.Test(t, func(t *testing.T) {
		server := startTenantServer(t, template, "OK")
		for range 2 { // The second round needs the memory of the first.
			require.Equal(t, 70, server.openStreams(t, http.MethodGet, "acme/app", 70))
			require.EqualValues(t, 66, server.runningCount.Load(), "an API read waits in its handler, which holds its admission")
			require.Equal(t, 48, server.openStreams(t, http.MethodPost, "acme/app", 70), "3/4 of 4 MiB, at 64 KiB each")
			require.Equal(t, 8, server.openStreams(t, http.MethodPost, "other/app", 8))
			require.Equal(t, 8, server.openStreams(t, http.MethodPatch, "acme/app", 8), "writes that passed AdmitResponse without a charge")
			require.Zero(t, server.openStreams(t, http.MethodGet, "", 8), "responses without a token")
			server.readBodies(t)
		}
	})
}

func TestLargeHTTP2ResponsesWithoutATokenAreLimited(t *testing.T) {
	template := httptest.NewTLSServer(nil)
	template.Close()
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, 4, startTenantServer(t, template, strings.Repeat("x", 8<<10)).openStreams(t, http.MethodGet, "", 20))
	})
}

func TestErrorOfAnAdmittedWriteIsNotReset(t *testing.T) {
	template := httptest.NewTLSServer(nil)
	template.Close()
	synctest.Test(t, func(t *testing.T) {
		server := startTenantServer(t, template, "outcome unknown")
		server.status = http.StatusGatewayTimeout
		require.Equal(t, 4, server.openStreams(t, http.MethodGet, "", 20))
		require.Equal(t, 20, server.openStreams(t, http.MethodPost, "acme/app", 20))
		server.readBodies(t)
	})
}

func TestAuthenticatedErrorsAboveTheShareKeepTheirStatus(t *testing.T) {
	template := httptest.NewTLSServer(nil)
	template.Close()
	synctest.Test(t, func(t *testing.T) {
		server := startTenantServer(t, template, "overloaded")
		server.status = http.StatusServiceUnavailable
		require.Equal(t, 100, server.openStreams(t, http.MethodGet, "acme/app", 100))
		for index, body := range server.bodies {
			content, err := io.ReadAll(body)
			require.NoError(t, err)
			require.Equal(t, index >= 4, len(content) == 0, index)
		}
	})
}
