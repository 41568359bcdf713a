package httpserver

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// throttledConnection receives at most 2,000 bytes per readInterval.
type throttledConnection struct {
	net.Conn
	readInterval  time.Duration
	receivedBytes *atomic.Int64
}

func (c throttledConnection) Read(buffer []byte) (int, error) {
	time.Sleep(c.readInterval)
	count, err := c.Conn.Read(buffer[:min(len(buffer), 2000)])
	c.receivedBytes.Add(int64(count))
	return count, err
}

const slowResponseSize = 200_000

type slowDownload struct {
	body          io.Reader
	receivedBytes atomic.Int64
	// served receives the result of Serve.
	served chan error
}

// startSlowHTTP2Download runs a server until ctx ends.
func startSlowHTTP2Download(ctx context.Context, t *testing.T, readInterval time.Duration) *slowDownload {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	server := newTestServer(func(response http.ResponseWriter, request *http.Request) {
		preventResend(response, request)
		_, _ = response.Write(make([]byte, slowResponseSize))
	})
	server.options.TLS = &tls.Config{Certificates: certificateSource.TLS.Certificates, MinVersion: tls.VersionTLS12}
	server.options.HeaderTimeout, server.options.DrainDelay, server.options.MemoryLimit = time.Minute, 0, testMemoryLimit
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	download := &slowDownload{served: make(chan error, 1)}
	go func() { download.served <- server.Serve(ctx, listener) }()

	transport := certificateSource.Client().Transport.(*http.Transport).Clone()
	transport.TLSNextProto, transport.ForceAttemptHTTP2 = nil, true
	transport.DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
		connection, err := net.Dial(network, address)
		if err != nil {
			return nil, err
		}
		return throttledConnection{connection, readInterval, &download.receivedBytes}, connection.(*net.TCPConn).SetReadBuffer(16 << 10)
	}
	response, err := (&http.Client{Transport: transport}).Get("https://" + listener.Addr().String() + "/api/")
	require.NoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	require.Equal(t, 2, response.ProtoMajor)
	download.body = response.Body
	return download
}

func TestSlowClientReceivesTheResponseThatEndsAnHTTP2Connection(t *testing.T) {
	download := startSlowHTTP2Download(t.Context(), t, 20*time.Millisecond)
	t.Cleanup(func() { assert.NoError(t, <-download.served) })
	size, err := io.Copy(io.Discard, download.body)
	require.NoError(t, err)
	require.EqualValues(t, slowResponseSize, size)
}
