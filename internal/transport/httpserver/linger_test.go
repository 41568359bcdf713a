package httpserver

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// throttledConnection receives at most 100 KB a second.
type throttledConnection struct{ net.Conn }

func (c throttledConnection) Read(buffer []byte) (int, error) {
	time.Sleep(20 * time.Millisecond)
	return c.Conn.Read(buffer[:min(len(buffer), 2000)])
}

func TestSlowClientReceivesTheResponseThatEndsAnHTTP2Connection(t *testing.T) {
	const responseSize = 200_000
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	server := newTestServer(func(response http.ResponseWriter, _ *http.Request) {
		preventResend(response)
		_, _ = response.Write(make([]byte, responseSize))
	})
	server.options.TLS = &tls.Config{Certificates: certificateSource.TLS.Certificates, MinVersion: tls.VersionTLS12}
	server.options.HeaderTimeout, server.options.DrainDelay, server.options.MemoryLimit = time.Minute, 0, testMemoryLimit
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	served := make(chan error, 1)
	go func() { served <- server.Serve(t.Context(), listener) }()
	t.Cleanup(func() { assert.NoError(t, <-served) })

	transport := certificateSource.Client().Transport.(*http.Transport).Clone()
	transport.TLSNextProto, transport.ForceAttemptHTTP2 = nil, true
	transport.DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
		connection, err := net.Dial(network, address)
		if err != nil {
			return nil, err
		}
		return throttledConnection{connection}, connection.(*net.TCPConn).SetReadBuffer(16 << 10)
	}
	response, err := (&http.Client{Transport: transport}).Get("https://" + listener.Addr().String() + "/api/")
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, 2, response.ProtoMajor)
	size, err := io.Copy(io.Discard, response.Body)
	require.NoError(t, err)
	require.EqualValues(t, responseSize, size)
}
