package webhook

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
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
			requests.Go(func() { assert.NoError(t, service.fleet.postMessage(t.Context(), &message{writtenAt: time.Now()})) })
		}
		requests.Wait()
	})
}

// pipeDialer opens in-memory HTTP/1.1 connections to a receiver. One with a number up to droppedCount gets no response.
type pipeDialer struct{ dialCount, droppedCount atomic.Int32 }

func (d *pipeDialer) dialPipe(context.Context, string, string) (net.Conn, error) {
	clientEnd, serverEnd := net.Pipe()
	go func(number int32) {
		for reader := bufio.NewReader(serverEnd); ; {
			if _, err := http.ReadRequest(reader); err != nil {
				return
			}
			if time.Sleep(time.Millisecond); number > d.droppedCount.Load() {
				_, _ = io.WriteString(serverEnd, "HTTP/1.1 204 No Content\r\n\r\n")
			}
		}
	}(d.dialCount.Add(1))
	return clientEnd, nil
}

func TestRetryAfterATimeoutTakesNoOtherIdleConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionCount = 20
		endpoint, err := NewEndpoint("http://receiver.invalid/hook", "whsec_"+strings.Repeat("A", 32))
		require.NoError(t, err)
		dialer, transport := new(pipeDialer), endpoint.client.Transport.(*http.Transport)
		transport.DialContext, transport.Proxy = dialer.dialPipe, nil
		defer transport.CloseIdleConnections()
		service := NewService(objstore.NewMemory(), Options{Endpoint: endpoint})
		defer service.Close()
		var requests sync.WaitGroup
		for range connectionCount {
			requests.Go(func() { assert.NoError(t, service.fleet.postMessage(t.Context(), &message{})) })
		}
		requests.Wait()
		dialer.droppedCount.Store(connectionCount)
		startedAt := time.Now()
		assert.True(t, service.fleet.postWithRetries(&message{}))
		assert.Less(t, time.Since(startedAt), requestTimeout+time.Second)
	})
}
