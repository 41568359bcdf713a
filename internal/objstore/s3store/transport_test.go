package s3store

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
)

func withETag(handler http.HandlerFunc) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("ETag", `"0"`)
		handler(response, request)
	})
}

// startTLSStore returns a client that trusts a new server, and that server's connection count.
func startTLSStore(t *testing.T, handler http.HandlerFunc) (*client, *atomic.Int64) {
	server, connectionCount := httptest.NewUnstartedServer(withETag(withKeyDigest(handler))), new(atomic.Int64)
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	bundlePath := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(bundlePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	t.Setenv("AWS_CA_BUNDLE", bundlePath)
	store, err := newClient(t.Context(), getTestOptions(server.URL))
	require.NoError(t, err)
	return store, connectionCount
}

func TestCompleteResponsesShareOneConnection(t *testing.T) {
	store, connectionCount := startTLSStore(t, func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		switch filepath.Base(request.URL.Path) {
		case "absent":
			writeError(response, http.StatusNotFound, "NoSuchKey")
		case "chunked":
			_, _ = io.WriteString(response, strings.Repeat("x", 100<<10))
		case "small":
			response.WriteHeader(http.StatusContinue)
			_, _ = io.WriteString(response, "x")
		}
	})
	for range 2 {
		require.NoError(t, store.Create(t.Context(), "empty", make([]byte, maxBufferedBody)))
		_, err := store.Get(t.Context(), "absent", objstore.Range{})
		require.ErrorIs(t, err, objstore.ErrNotFound)
		for key, expectedLength := range map[string]int{"empty": 0, "small": 1, "chunked": 100 << 10} {
			data, err := store.Get(t.Context(), key, objstore.Range{})
			require.NoError(t, err)
			require.Len(t, data, expectedLength)
		}
	}
	require.EqualValues(t, 1, connectionCount.Load())
}

func TestResponseToACanceledRequestNeverReachesAnother(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	isCanceled := make(chan struct{})
	store, _ := startTLSStore(t, func(response http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "first") {
			cancel()
			<-isCanceled
		}
		_, _ = io.WriteString(response, filepath.Base(request.URL.Path))
	})
	_, err := store.Get(ctx, "first", objstore.Range{})
	close(isCanceled)
	require.ErrorIs(t, err, context.Canceled)
	data, err := store.Get(t.Context(), "second", objstore.Range{})
	require.NoError(t, err)
	require.Equal(t, "second", string(data))
}

func TestCanceledRequestKeepsItsConnectionAfterASmallResponse(t *testing.T) {
	for response, isKept := range map[string]bool{
		"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nxx":                                                                         true,
		"HTTP/1.1 404 Not Found\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nxx\r\n0\r\n\r\n":                                       true,
		"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nxx\r\n":                                                       false,
		"HTTP/1.1 200 OK\r\n\r\nxx":                                                                                              false,
		"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n" + strings.Repeat("1\r\nx\r\n", maxDiscardedBody+1) + "0\r\n\r\n": false,
	} {
		store, _ := startTLSStore(t, func(http.ResponseWriter, *http.Request) {})
		transport := store.transport.(priorityTransport)[admission.High].(*directTransport)
		used, err := transport.connections.AcquireConnection(t.Context())
		require.NoError(t, err)
		used.reader.Reset(strings.NewReader(response))
		transport.discardResponse(used)
		next, err := transport.connections.AcquireConnection(t.Context())
		require.NoError(t, err)
		require.Equal(t, isKept, next == used, "%.80q", response)
		next.Close()
	}
}

func TestBothPrioritiesAndLargeBodiesShareOneLookup(t *testing.T) {
	store := newTestClient(t, func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		response.Header().Set("ETag", "tag")
		response.Header().Set("Connection", "close")
	})
	var lookupCount atomic.Int64
	serverAddress := netip.MustParseAddrPort(store.bucketURL.Host)
	store.bucketURL.Host = "localhost:" + store.bucketURL.Port()
	store.transport = newPriorityTransport(aws.Config{}, &store.bucketURL, func(context.Context, string, string) ([]netip.Addr, error) {
		lookupCount.Add(1)
		return []netip.Addr{serverAddress.Addr()}, nil
	})
	start := time.Now()
	for _, priority := range []admission.Priority{admission.High, admission.Low} {
		for _, bodySize := range []int{0, 0, maxBufferedBody + 1} {
			require.NoError(t, store.Create(admission.WithPriority(t.Context(), priority), "key", make([]byte, bodySize)))
		}
	}
	refreshCount := int64(time.Since(start) / time.Second)
	require.InDelta(t, 1, lookupCount.Load(), float64(refreshCount))
}

func TestIdleConnectionThatTheStoreClosedIsNotUsed(t *testing.T) {
	server := httptest.NewServer(withETag(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	store, err := newClient(t.Context(), getTestOptions(server.URL))
	require.NoError(t, err)
	require.NoError(t, store.Create(t.Context(), "first", nil))
	connections := store.transport.(priorityTransport)[admission.High].(*directTransport).connections
	used, err := connections.AcquireConnection(t.Context())
	require.NoError(t, err)
	server.CloseClientConnections()
	_, err = used.reader.Peek(1) // It waits until the closure has arrived.
	require.Error(t, err)
	connections.ReleaseConnection(used)
	require.NoError(t, store.Create(t.Context(), "second", nil))
}

func TestPartOfABatchReachesTheReaderOfALargeBody(t *testing.T) {
	const bodySize, partSize, partCount = 4 * maxBatchSize, 100, 3
	requested := make(chan struct{}, partCount+1)
	store, _ := startTLSStore(t, func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Length", strconv.Itoa(bodySize))
		for range partCount {
			response.(http.Flusher).Flush()
			<-requested
			_, _ = response.Write(make([]byte, partSize))
		}
		_, _ = response.Write(make([]byte, bodySize-partCount*partSize))
	})
	defer close(requested)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	signed, err := store.buildSignedRequest(ctx, request{method: http.MethodGet, key: "large"})
	require.NoError(t, err)
	response, err := store.transport.RoundTrip(signed)
	require.NoError(t, err)
	defer response.Body.Close()
	for range partCount {
		requested <- struct{}{}
		_, err := io.ReadFull(response.Body, make([]byte, partSize))
		require.NoError(t, err)
	}
	rest, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Len(t, rest, bodySize-partCount*partSize)
}

func TestUntrustedCertificateIsNotRetried(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	store, err := newClient(t.Context(), getTestOptions(server.URL))
	require.NoError(t, err)
	for _, bodySize := range []int{0, maxBufferedBody, maxBufferedBody + 1} {
		err = store.Create(t.Context(), "key", make([]byte, bodySize))
		require.ErrorAs(t, err, new(*tls.CertificateVerificationError), "body size %d", bodySize)
		require.NotErrorIs(t, err, objstore.ErrTransient)
	}
}
