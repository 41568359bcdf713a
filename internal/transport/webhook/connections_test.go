package webhook

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

// slowTransport answers each request after half of requestTimeout on one of its connections.
type slowTransport struct{ connections chan struct{} }

func (s slowTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	select {
	case s.connections <- struct{}{}:
		ctxtime.Sleep(request.Context(), requestTimeout/2)
		<-s.connections
	case <-request.Context().Done():
	}
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
}

func TestWaitForAConnectionDoesNotCountTowardTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		endpoint, err := NewEndpoint("https://receiver.invalid/hook", "whsec_"+strings.Repeat("A", 32))
		require.NoError(t, err)
		endpoint.SetTransport(slowTransport{make(chan struct{}, maxConnectionCount)})
		service := NewService(objstore.NewMemory(), Options{Endpoint: endpoint})
		defer service.Close()
		var requests sync.WaitGroup
		for range 3 * maxConnectionCount {
			requests.Go(func() { assert.NoError(t, service.postMessage(t.Context(), &message{writtenAt: time.Now()})) })
		}
		requests.Wait()
	})
}
