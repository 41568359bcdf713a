package httpserver

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"weak"

	"github.com/stretchr/testify/require"
)

func TestRefusedHTTP2StreamKeepsNoHeaderWhileItWaitsForFlowControl(t *testing.T) {
	template := httptest.NewTLSServer(nil)
	template.Close()
	synctest.Test(t, func(t *testing.T) {
		var headerValue weak.Pointer[string]
		listener := startLimitedServer(t, &tls.Config{Certificates: template.TLS.Certificates}, func(response http.ResponseWriter, request *http.Request) {
			headerValue = weak.Make(&request.Header["X-Padding"][0])
			http.Error(response, "no token", http.StatusUnauthorized)
		})
		transport := template.Client().Transport.(*http.Transport).Clone()
		transport.ForceAttemptHTTP2, transport.DialContext, transport.HTTP2 = true, listener.dial, &http.HTTP2Config{MaxReceiveBufferPerStream: 1}
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://example.com/api/", nil)
		request.Header.Set("X-Padding", strings.Repeat("a", 30<<10))
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, 2, response.ProtoMajor)

		synctest.Wait()
		runtime.GC()

		require.Nil(t, headerValue.Value())
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, "no token\n", string(body))
	})
}
