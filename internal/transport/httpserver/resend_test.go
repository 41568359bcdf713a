package httpserver

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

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

// streamRecorder has the CloseNotify method of an HTTP/2 response.
type streamRecorder struct{ *httptest.ResponseRecorder }

func (streamRecorder) CloseNotify() <-chan bool {
	closed := make(chan bool)
	close(closed)
	return closed
}

func TestDrainDelayClosesNoMultiplexedConnection(t *testing.T) {
	server := New(Options{Metrics: http.NotFoundHandler(), Logger: slog.New(slog.DiscardHandler), OnRequest: func(string, string, int, time.Duration) {}})
	server.isDraining.Store(true)
	for protocolVersion, expected := range map[int]string{1: "close", 2: ""} {
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/livez", nil), httptest.NewRecorder()
		request.ProtoMajor = protocolVersion
		server.ServeHTTP(streamRecorder{response}, request)
		assert.Equal(t, expected, response.Header().Get("Connection"))
	}
}
