package httpclient_test

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/process/httpclient"
)

const requestTimeout = 10 * time.Second

// pipeListener accepts the in-memory connections of dialPipe.
type pipeListener struct {
	net.Listener
	connections chan net.Conn
	closeOnce   sync.Once
	// droppedCount is the number of the earliest connections that discard what the client writes.
	dialCount, droppedCount atomic.Int32
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error {
	l.closeOnce.Do(func() { close(l.connections) })
	return nil
}

func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l *pipeListener) dialPipe(context.Context, string, string) (net.Conn, error) {
	clientEnd, serverEnd := net.Pipe()
	l.connections <- serverEnd
	return lossyConnection{clientEnd, l, l.dialCount.Add(1)}, nil
}

type lossyConnection struct {
	net.Conn
	listener *pipeListener
	number   int32
}

func (c lossyConnection) Write(data []byte) (int, error) {
	if c.number <= c.listener.droppedCount.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// startHTTP2Server returns a function that sends one request, which the server answers after responseDelay.
func startHTTP2Server(t *testing.T, responseDelay time.Duration) (listener *pipeListener, sendRequest func() error) {
	listener, protocols := &pipeListener{connections: make(chan net.Conn)}, new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{Protocols: protocols, Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(responseDelay) })}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	client := httpclient.New(requestTimeout, 1)
	transport := client.Transport.(*http.Transport)
	transport.Protocols, transport.DialContext, transport.Proxy = protocols, listener.dialPipe, nil
	return listener, func() error {
		response, err := client.Get("http://localhost/")
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
}

func TestClientReplacesASilentHTTP2Connection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, sendRequest := startHTTP2Server(t, 0)
		require.NoError(t, sendRequest())
		listener.droppedCount.Store(1)
		require.Error(t, sendRequest())
		time.Sleep(time.Second)
		require.NoError(t, sendRequest())
	})
}

func TestClientKeepsTheConnectionOfASlowResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, sendRequest := startHTTP2Server(t, requestTimeout-time.Second)
		require.NoError(t, sendRequest())
		require.NoError(t, sendRequest())
		require.EqualValues(t, 1, listener.dialCount.Load())
	})
}
