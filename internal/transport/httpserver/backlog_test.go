package httpserver

import (
	"context"
	"crypto/tls"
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
)

// countingConnection counts the bytes that the other end of its pipe has read.
type countingConnection struct {
	net.Conn
	writtenBytes *atomic.Int64
}

func (c countingConnection) Write(data []byte) (int, error) {
	count, err := c.Conn.Write(data)
	c.writtenBytes.Add(int64(count))
	return count, err
}

func TestHTTP2BuffersLittleInputAheadOfSlowRequests(t *testing.T) {
	template := httptest.NewTLSServer(nil)
	template.Close()
	synctest.Test(t, func(t *testing.T) {
		const clientCount, bodySize = 10, 900 << 10
		listener := startLimitedServer(t, &tls.Config{Certificates: template.TLS.Certificates}, func(_ http.ResponseWriter, request *http.Request) {
			time.Sleep(2 * time.Second)
			size, err := io.Copy(io.Discard, request.Body)
			assert.NoError(t, err)
			assert.EqualValues(t, bodySize, size)
		})
		var clients sync.WaitGroup
		var writtenBytes atomic.Int64
		startedAt := time.Now()
		for range clientCount {
			transport := template.Client().Transport.(*http.Transport).Clone()
			transport.ForceAttemptHTTP2 = true
			transport.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
				connection, err := listener.dial(ctx, "", "")
				return countingConnection{connection, &writtenBytes}, err
			}
			body, sender := io.Pipe()
			time.AfterFunc(time.Millisecond, func() { // A blocked write would hold the mutex that the exchange of settings needs.
				_, err := sender.Write(make([]byte, bodySize))
				sender.CloseWithError(err)
			})
			clients.Go(func() {
				request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://example.com/api/", body)
				if response, err := transport.RoundTrip(request); assert.NoError(t, err) {
					assert.Equal(t, 2, response.ProtoMajor)
					assert.NoError(t, response.Body.Close())
				}
			})
		}

		time.Sleep(time.Second)
		assert.Less(t, writtenBytes.Load(), int64(testMemoryLimit/32+clientCount*128<<10))
		clients.Wait()
		assert.Less(t, time.Since(startedAt), 3*time.Second)
	})
}
