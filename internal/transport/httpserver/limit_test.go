package httpserver

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// testMemoryLimit allows 128 pending connections, of which 2 may have a large header.
const testMemoryLimit = 64 << 20

func startLimitedServer(t *testing.T, tlsConfig *tls.Config, api http.HandlerFunc) *pipeListener {
	listener, server := &pipeListener{connections: make(chan net.Conn), closed: make(chan struct{})}, newTestServer(api)
	server.options.MemoryLimit, server.options.HeaderTimeout, server.options.TLS = testMemoryLimit, testIdleTimeout, tlsConfig
	result := make(chan error, 1)
	go func() { result <- server.Serve(t.Context(), listener) }()
	t.Cleanup(func() { assert.NoError(t, <-result) })
	return listener
}

func assertRequestSucceeds(t *testing.T, listener *pipeListener, headerSize int) {
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://server/api/", nil)
	request.Header.Set("Cookie", strings.Repeat("a", headerSize))
	if response, err := (&http.Transport{DialContext: listener.dial}).RoundTrip(request); assert.NoError(t, err) {
		assert.Equal(t, http.StatusOK, response.StatusCode)
		assert.NoError(t, response.Body.Close())
	}
}

func TestPendingConnectionsAreLimited(t *testing.T) {
	largeHeader := "POST /livez HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n" + strings.Repeat("a:\r\n", 2000)
	for name, test := range map[string]struct {
		input                         string
		connectionCount, maxOpenCount int
	}{
		"no input":          {"", 200, 128},
		"idle":              {"GET /livez HTTP/1.1\r\nHost: a\r\n\r\n", 200, 128},
		"unfinished header": {largeHeader, 10, 2},
		"unfinished body":   {largeHeader + "\r\n", 10, 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				listener := startLimitedServer(t, nil, func(http.ResponseWriter, *http.Request) {})
				var closedCount atomic.Int64
				for range test.connectionCount {
					connection, err := listener.dial(t.Context(), "", "")
					require.NoError(t, err)
					defer connection.Close()
					go func() {
						_, _ = io.WriteString(connection, test.input)
						_, _ = io.Copy(io.Discard, connection)
						closedCount.Add(1)
					}()
					synctest.Wait()
				}
				time.Sleep(testIdleTimeout / 2)

				assert.EqualValues(t, test.connectionCount-test.maxOpenCount, closedCount.Load())
				assertRequestSucceeds(t, listener, 60<<10)
			})
		})
	}
}

func TestConnectionLimitFailsNoRequestOfBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := startLimitedServer(t, nil, func(http.ResponseWriter, *http.Request) { time.Sleep(time.Hour) })
		var clients sync.WaitGroup
		for index := range 600 {
			clients.Go(func() {
				time.Sleep(time.Duration(index%2) * time.Minute)
				assertRequestSucceeds(t, listener, 30*index)
			})
		}
		clients.Wait()
	})
}

// stallingConnection stops reading after remainingBytes, until resumed is closed.
type stallingConnection struct {
	net.Conn
	remainingBytes int
	resumed        <-chan struct{}
}

func (c *stallingConnection) Read(buffer []byte) (int, error) {
	if c.remainingBytes <= 0 {
		<-c.resumed
	}
	count, err := c.Conn.Read(buffer)
	c.remainingBytes -= count
	return count, err
}

func TestIdleTimeoutEndsHTTP2ResponseToStalledSocket(t *testing.T) {
	template := httptest.NewTLSServer(nil)
	template.Close()
	synctest.Test(t, func(t *testing.T) {
		var hasEnded atomic.Bool
		listener := startLimitedServer(t, &tls.Config{Certificates: template.TLS.Certificates}, func(response http.ResponseWriter, _ *http.Request) {
			_, _ = response.Write(make([]byte, 1<<20))
			hasEnded.Store(true)
		})
		transport := template.Client().Transport.(*http.Transport).Clone()
		transport.ForceAttemptHTTP2 = true
		transport.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
			connection, err := listener.dial(ctx, "", "")
			return &stallingConnection{connection, 100 << 10, t.Context().Done()}, err
		}
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://example.com/api/", nil)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		t.Cleanup(func() { _ = response.Body.Close() })
		require.Equal(t, 2, response.ProtoMajor)

		time.Sleep(testIdleTimeout - time.Second)
		require.False(t, hasEnded.Load())
		time.Sleep(testIdleTimeout)
		require.True(t, hasEnded.Load())
	})
}
