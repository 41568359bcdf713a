package httpserver

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestUnauthenticatedHTTP2StreamsShareAMemoryLimit(t *testing.T) {
	template := httptest.NewTLSServer(nil)
	template.Close()
	for path, expectedCount := range map[string]int{"/api/": 256, "/livez": 64} {
		synctest.Test(t, func(t *testing.T) {
			listener := startLimitedServer(t, &tls.Config{Certificates: template.TLS.Certificates}, func(response http.ResponseWriter, _ *http.Request) {
				http.Error(response, "no token", http.StatusUnauthorized)
			})
			openStalledStreams := func(requestCount int) (bodies []io.ReadCloser) {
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

			for range 2 { // The second round needs the memory of the first.
				bodies := append(openStalledStreams(expectedCount/2), openStalledStreams(200)...)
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
}
