package httpserver

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// startStreamServer answers API requests with status. Its result opens a connection, and returns the bodies of the streams that were not reset.
func startStreamServer(t *testing.T, template *httptest.Server, path string, status int) (openStalledStreams func(requestCount int) []io.ReadCloser) {
	listener := startLimitedServer(t, &tls.Config{Certificates: template.TLS.Certificates}, func(response http.ResponseWriter, _ *http.Request) {
		http.Error(response, http.StatusText(status), status)
	})
	return func(requestCount int) (bodies []io.ReadCloser) {
		transport := template.Client().Transport.(*http.Transport).Clone()
		transport.ForceAttemptHTTP2, transport.DialContext, transport.HTTP2 = true, listener.dial, &http.HTTP2Config{MaxReceiveBufferPerStream: 1}
		for range requestCount {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://example.com"+path, nil)
			if response, err := transport.RoundTrip(request); err == nil {
				t.Cleanup(func() { _ = response.Body.Close() })
				bodies = append(bodies, response.Body)
			}
		}
		return bodies
	}
}

func checkStreamLimit(t *testing.T, path string, status, connectionCount, expectedCount int) {
	template := httptest.NewTLSServer(nil)
	template.Close()
	synctest.Test(t, func(t *testing.T) {
		openStalledStreams := startStreamServer(t, template, path, status)
		for range 2 { // The second round needs the memory of the first.
			var bodies []io.ReadCloser
			for range connectionCount - 1 {
				bodies = append(bodies, openStalledStreams(expectedCount/connectionCount)...)
			}
			bodies = append(bodies, openStalledStreams(200)...)
			require.Len(t, bodies, expectedCount)
			bodies = append(bodies, openStalledStreams(10)...)
			require.Len(t, bodies, expectedCount+2, "each connection may have two streams")
			for _, body := range bodies {
				_, err := io.ReadAll(body)
				require.NoError(t, err)
			}
			synctest.Wait()
		}
	})
}

func TestUnauthenticatedHTTP2StreamsShareAMemoryLimit(t *testing.T) {
	for _, connectionCount := range []int{2, 8} {
		checkStreamLimit(t, "/api/", http.StatusUnauthorized, connectionCount, 256)
		checkStreamLimit(t, "/livez", http.StatusUnauthorized, connectionCount, 64)
	}
}

func TestUnreadHTTP2ResponsesShareAMemoryLimit(t *testing.T) {
	checkStreamLimit(t, "/api/", http.StatusOK, 8, 480) // 8 MiB, less 64 KiB for each of 8 connections.
	checkStreamLimit(t, "/api/"+strings.Repeat("a", 24<<10), http.StatusOK, 8, 120)
}

func TestConnectionsWithUnreadHTTP2ResponsesAreLimited(t *testing.T) {
	const protectedCount, pendingCount, evictedCount = 102, 128, 10
	template := httptest.NewTLSServer(nil)
	template.Close()
	synctest.Test(t, func(t *testing.T) {
		openStalledStreams := startStreamServer(t, template, "/api/", http.StatusOK)
		var bodies []io.ReadCloser
		for range protectedCount + pendingCount + evictedCount {
			bodies = append(bodies, openStalledStreams(1)...)
		}

		for index, body := range bodies {
			_, err := io.ReadAll(body)
			require.Equal(t, index >= protectedCount && index < protectedCount+evictedCount, err != nil, "connection %d: %v", index, err)
		}
	})
}
