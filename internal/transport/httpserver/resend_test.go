package httpserver

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestConnectionThatAProxySharesAmongClientsIsNotClosed(t *testing.T) {
	for _, protocolVersion := range []int{1, 2} {
		for _, header := range []string{"Accept", "X-Forwarded-For", "X-Forwarded-Proto", "Forwarded", "Via"} {
			request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), httptest.NewRecorder()
			request.ProtoMajor = protocolVersion
			request.Header.Set(header, "value")
			preventResend(response, request)
			assert.Equal(t, protocolVersion == 1 || header == "Accept", response.Header().Get("Connection") == "close", "HTTP/%d with %s", protocolVersion, header)
		}
	}
}
