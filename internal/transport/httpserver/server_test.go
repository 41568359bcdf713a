package httpserver

import (
	"context"
	"io"
	"log/slog"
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

	"github.com/veltrane/packlog/internal/transport/auth"
)

const testIdleTimeout = time.Minute

// pipeListener is an in-memory network, on which synctest's clock governs deadlines.
type pipeListener struct {
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (*pipeListener) Addr() net.Addr { return &net.UnixAddr{} }

func (l *pipeListener) dial(context.Context, string, string) (net.Conn, error) {
	client, server := net.Pipe()
	select {
	case l.connections <- server:
		return client, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func newTestServer(api http.HandlerFunc) *Server {
	return New(Options{
		Git:           &GitHandler{Authenticator: auth.NewAuthenticator(nil, auth.ScopeNone)},
		API:           api,
		Metrics:       http.NotFoundHandler(),
		HeaderTimeout: time.Second,
		IdleTimeout:   testIdleTimeout,
		DrainDelay:    2 * time.Second,
		DrainTimeout:  time.Hour,
		Logger:        slog.New(slog.NewJSONHandler(io.Discard, nil)),
		OnRequest:     func(string, string, int, time.Duration) {},
	})
}

// startServer serves api under /api/. stop drains the server and returns the result of Serve.
func startServer(t *testing.T, api http.HandlerFunc) (client *http.Client, stop func() error) {
	listener := &pipeListener{connections: make(chan net.Conn), closed: make(chan struct{})}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- newTestServer(api).Serve(ctx, listener) }()
	stop = sync.OnceValue(func() error {
		cancel()
		return <-result
	})
	t.Cleanup(func() { _ = stop() })
	return &http.Client{Transport: &http.Transport{DialContext: listener.dial}}, stop
}

// slowReader pauses for just under the idle timeout before each read.
type slowReader struct {
	source   io.Reader
	readSize int
}

func (r slowReader) Read(buffer []byte) (int, error) {
	time.Sleep(testIdleTimeout - time.Second)
	count, err := io.ReadFull(r.source, buffer[:min(len(buffer), r.readSize)])
	if count > 0 {
		return count, nil
	}
	return 0, err
}

func TestNoTimeoutEndsATransferThatMakesProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const responseSize = 8 * maxWriteSize
		client, _ := startServer(t, func(response http.ResponseWriter, request *http.Request) {
			body, err := io.ReadAll(request.Body)
			assert.NoError(t, err)
			assert.Equal(t, "request", string(body))
			time.Sleep(10 * testIdleTimeout)
			assert.NoError(t, request.Context().Err())
			_, err = response.Write(make([]byte, responseSize))
			assert.NoError(t, err)
		})
		response, err := client.Post("http://server/api/", "text/plain", slowReader{strings.NewReader("request"), 1})
		require.NoError(t, err)
		defer response.Body.Close()
		const readSize = 2 * maxWriteSize
		size, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, slowReader{response.Body, readSize}, make([]byte, readSize))
		require.NoError(t, err)
		assert.EqualValues(t, responseSize, size)
	})
}

func TestDrainClosesConnectionsAndEndsAtItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, stop := startServer(t, func(response http.ResponseWriter, request *http.Request) {
			response.(http.Flusher).Flush()
			<-request.Context().Done()
		})
		endless, err := client.Get("http://server/api/")
		require.NoError(t, err)
		defer endless.Body.Close()
		start := time.Now()
		go func() { _ = stop() }()
		synctest.Wait()

		response, err := client.Get("http://server/livez")
		require.NoError(t, err)
		defer response.Body.Close()
		assert.True(t, response.Close)
		_, err = io.ReadAll(endless.Body)
		require.Error(t, err)
		assert.Equal(t, time.Hour+2*time.Second+acceptedConnectionDelay, time.Since(start))
		synctest.Wait()
		assert.ErrorContains(t, stop(), "drain timeout of 1h")
	})
}

// readOneByte stops before the end of the request, as the reader of a pack does.
func readOneByte(response http.ResponseWriter, request *http.Request) {
	_ = http.NewResponseController(response).EnableFullDuplex()
	_, _ = request.Body.Read(make([]byte, 1))
}

func TestConnectionAfterAnUnfinishedFullDuplexBody(t *testing.T) {
	for pause, expectedResponseCount := range map[time.Duration]int{time.Second: 2, testIdleTimeout + time.Second: 1} {
		synctest.Test(t, func(t *testing.T) {
			client, _ := startServer(t, readOneByte)
			connection, err := client.Transport.(*http.Transport).DialContext(t.Context(), "", "")
			require.NoError(t, err)
			responses := make(chan []byte, 1)
			go func() {
				data, _ := io.ReadAll(connection)
				responses <- data
			}()
			for _, part := range []string{
				"POST /api/ HTTP/1.1\r\nHost: server\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n",
				"0\r\n\r\n",
				"GET /livez HTTP/1.1\r\nHost: server\r\n\r\n",
			} {
				_, _ = io.WriteString(connection, part)
				time.Sleep(pause)
			}
			assert.Equal(t, expectedResponseCount, strings.Count(string(<-responses), "HTTP/1.1 "))
		})
	}
}

func TestHalfClosedRequestWithAKeyGetsNoResponse(t *testing.T) {
	server := httptest.NewServer(newTestServer(func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		<-request.Context().Done()
		http.Error(response, "canceled", http.StatusGatewayTimeout)
	}))
	defer server.Close()
	for headers, expectsResponse := range map[string]bool{
		"Idempotency-Key: a\r\nContent-Length: 1": false,
		"Idempotency-Key: a\r\nContent-Length: 2": true,
		"Content-Length: 1":                       true,
	} {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		_, err = io.WriteString(connection, "POST /api/ HTTP/1.1\r\nHost: server\r\n"+headers+"\r\n\r\nx")
		require.NoError(t, err)
		require.NoError(t, connection.(*net.TCPConn).CloseWrite())
		response, err := io.ReadAll(connection)
		require.NoError(t, err)
		assert.Equal(t, expectsResponse, len(response) > 0, headers)
		require.NoError(t, connection.Close())
	}
}

func TestNoNamespaceIsReserved(t *testing.T) {
	server := newTestServer(func(response http.ResponseWriter, _ *http.Request) { response.WriteHeader(http.StatusTeapot) })
	for path, expected := range map[string]int{
		"/api/v1/info/refs":                      http.StatusUnauthorized,
		"/debug/pprof/info/refs":                 http.StatusUnauthorized,
		"/api/v1/repos/acme/app/files/info/refs": http.StatusTeapot,
		"/acme/group/app/info/refs":              http.StatusNotFound,
	} {
		response := httptest.NewRecorder()
		server.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
		assert.Equal(t, expected, response.Code, path)
	}
}

func TestPanicBeforeTheResponseCountsAsAServerError(t *testing.T) {
	server, countedStatus := newTestServer(func(http.ResponseWriter, *http.Request) { panic("defect") }), 0
	server.options.OnRequest = func(_, _ string, status int, _ time.Duration) { countedStatus = status }
	require.Panics(t, func() { server.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/api/", nil)) })
	assert.Equal(t, http.StatusInternalServerError, countedStatus)
}

func TestIdempotencyKeyIsValidated(t *testing.T) {
	server := newTestServer(func(http.ResponseWriter, *http.Request) {})
	getStatus := func(keys ...string) int {
		request, response := httptest.NewRequest(http.MethodPost, "/api/", nil), httptest.NewRecorder()
		request.Header[idempotencyKeyHeader] = keys
		server.ServeHTTP(response, request)
		return response.Code
	}
	assert.Equal(t, http.StatusOK, getStatus(strings.Repeat("k", 255)))
	assert.Equal(t, http.StatusBadRequest, getStatus(strings.Repeat("k", 256)))
	assert.Equal(t, http.StatusBadRequest, getStatus(""))
	assert.Equal(t, http.StatusBadRequest, getStatus("a", "b"))
}

func TestAcceptsGzip(t *testing.T) {
	for header, expected := range map[string]bool{
		"": false, "deflate, gzip, br": true, "GZIP; q=0.5": true, "gzip;q=0": false, "gzip;q=0.0, br": false,
	} {
		assert.Equal(t, expected, acceptsGzip(&http.Request{Header: http.Header{"Accept-Encoding": {header}}}), header)
	}
}

func BenchmarkChallenge(b *testing.B) {
	server := newTestServer(nil)
	request := httptest.NewRequest(http.MethodGet, "/acme/app.git/info/refs?service=git-receive-pack", nil)
	for b.Loop() {
		server.ServeHTTP(httptest.NewRecorder(), request)
	}
}

// lateListener is a TCP listener as a process without CPU time sees it: Accept returns long after Close.
type lateListener struct {
	pipeListener
	closeCount atomic.Int32
}

func (l *lateListener) Accept() (net.Conn, error) {
	defer time.Sleep(10 * acceptedConnectionDelay)
	return l.pipeListener.Accept()
}

func (l *lateListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	if l.closeCount.Add(1) > 1 {
		return net.ErrClosed
	}
	return nil
}

func TestDrainSucceedsIfAcceptReturnsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		assert.NoError(t, newTestServer(nil).Serve(ctx, &lateListener{pipeListener: pipeListener{closed: make(chan struct{})}}))
	})
}
