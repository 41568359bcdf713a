package s3store

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/connpool"
	"github.com/veltrane/packlog/internal/process/hostdial"
	"github.com/veltrane/packlog/internal/process/rawsocket"
)

// maxIdleConnections covers the manifest reads of a combiner under sustained load.
const maxIdleConnections = 1024

// maxTLSRecordSize is the size up to which a request is one TLS record, which the store receives whole or not at all.
// MinIO locks the key of a conditional PUT while it waits for the rest of the body. See journal/bugs/minio-partial-slot.md.
const maxTLSRecordSize = 16 << 10

// The limits of discardResponse.
const (
	maxDiscardTime   = 500 * time.Millisecond
	maxDiscardedBody = 64 << 10
)

// requestWriters holds the write buffers, which a connection does not need while it waits.
var requestWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, maxTLSRecordSize) }}

// priorityTransport has a connection pool for each priority, so that clones
// do not take the idle connections that spare a push its handshakes.
type priorityTransport map[admission.Priority]http.RoundTripper

func (t priorityTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	return t[admission.GetPriority(request.Context())].RoundTrip(request)
}

// closeIdleConnections closes at least the connections of transport that have been idle since idleSince.
func closeIdleConnections(transport http.RoundTripper, idleSince time.Time) {
	switch transport := transport.(type) {
	case priorityTransport:
		for _, member := range transport {
			closeIdleConnections(member, idleSince)
		}
	case *directTransport:
		transport.connections.CloseIdleConnections(idleSince)
		transport.standard.CloseIdleConnections()
	case standardTransport:
		transport.CloseIdleConnections()
	}
}

// pooledBody is the body of a response whose connection would serve later requests.
type pooledBody interface{ discardConnection() }

// standardTransport is an http.Transport whose responses have a pooledBody.
type standardTransport struct{ *http.Transport }

func (t standardTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	var body standardBody
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { body.connection = info.Conn }}
	response, err := t.Transport.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	if err == nil {
		body.ReadCloser, response.Body = response.Body, &body
	}
	return response, err
}

type standardBody struct {
	io.ReadCloser
	connection net.Conn
}

// discardConnection may fail a request that has already taken the connection from the pool. That request is retried.
func (b *standardBody) discardConnection() { _ = b.connection.Close() }

// directTransport writes a request and reads its response on the calling
// goroutine. An http.Transport passes both through two more, and
// wakes a thread for each handover. See journal/server-cpu.md.
type directTransport struct {
	address string
	// tlsConfig is nil for plain HTTP.
	tlsConfig   *tls.Config
	connections *connpool.Dialer[*connection]
	// standard sends the large bodies, because the store may reject one before it has read it.
	standard standardTransport
}

// newPriorityTransport returns the transport for requests to the host of bucketURL, whose addresses lookUpHost returns.
func newPriorityTransport(awsConfig aws.Config, bucketURL *url.URL, lookUpHost hostdial.LookupFunc) priorityTransport {
	// The timeouts of requests and of idle connections are shorter than that of TCP's keepalive.
	dialer := hostdial.New(hostdial.Options{LookupNetIP: lookUpHost, DialContext: (&net.Dialer{KeepAlive: -1}).DialContext, Timeout: defaultStallTimeout})
	return priorityTransport{admission.High: newTransport(awsConfig, bucketURL, dialer), admission.Low: newTransport(awsConfig, bucketURL, dialer)}
}

func newTransport(awsConfig aws.Config, bucketURL *url.URL, dialer *hostdial.Dialer) http.RoundTripper {
	tlsConfig := &tls.Config{}
	if sdkClient, found := awsConfig.HTTPClient.(*awshttp.BuildableClient); found { // Honors AWS_CA_BUNDLE.
		tlsConfig = sdkClient.GetTransport().TLSClientConfig.Clone()
	}
	tlsConfig.NextProtos = nil // Both transports speak only HTTP/1.1.
	standard := standardTransport{&http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         dialer.DialContext,
		TLSClientConfig:     tlsConfig,
		TLSHandshakeTimeout: defaultStallTimeout,
		MaxIdleConnsPerHost: maxIdleConnections,
		IdleConnTimeout:     connpool.MaxIdleTime,
		DisableCompression:  true,
	}}
	if proxyURL, err := standard.Proxy(&http.Request{URL: bucketURL}); proxyURL != nil || err != nil {
		return standard
	}
	direct := &directTransport{standard: standard}
	if bucketURL.Scheme == "https" {
		direct.tlsConfig = tlsConfig.Clone()
		direct.tlsConfig.ServerName = bucketURL.Hostname()
		direct.tlsConfig.DynamicRecordSizingDisabled = true // The first records of a connection would have the size of one TCP segment.
	}
	direct.address = net.JoinHostPort(bucketURL.Hostname(), cmp.Or(bucketURL.Port(), getDefaultPort(bucketURL)))
	direct.connections = connpool.NewDialer(direct.dialConnection)
	return direct
}

func getDefaultPort(target *url.URL) string {
	if target.Scheme == "https" {
		return "443"
	}
	return "80"
}

// RoundTrip implements http.RoundTripper. Only the request's context limits its duration.
func (t *directTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.ContentLength > maxBufferedBody {
		return t.standard.RoundTrip(request)
	}
	ctx := request.Context()
	used, err := t.connections.AcquireConnection(ctx)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	used.socket.isHighPriority = admission.GetPriority(ctx) == admission.High
	interrupted := make(chan struct{})
	stopWatching := context.AfterFunc(ctx, func() {
		used.interruptExchange()
		close(interrupted)
	})
	response, err := used.exchangeMessages(request)
	if errors.Is(err, errAbandoned) {
		<-interrupted
		go t.discardResponse(used)
	} else if err != nil {
		used.Close()
	}
	if err != nil {
		stopWatching()
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	used.socket.unreadBodySize = response.ContentLength
	response.Body = &responseBody{ctx: ctx, source: response.Body, socket: used.socket, release: func(isReusable bool) {
		if stopWatching() && isReusable && !response.Close {
			t.connections.ReleaseConnection(used)
		} else {
			used.Close()
		}
	}}
	return response, nil
}

// discardResponse saves the connection of a canceled probe or hedge, if its response is prompt and cheaper than a handshake.
func (t *directTransport) discardResponse(used *connection) {
	_ = used.socket.SetReadDeadline(time.Now().Add(maxDiscardTime)) // The read reports a closed socket.
	response, err := http.ReadResponse(used.reader, nil)            //nolint:bodyclose // Close would read a body of any size.
	isReusable := err == nil && !response.Close && response.ContentLength <= maxDiscardedBody &&
		(response.StatusCode/100 == 2 || response.StatusCode == http.StatusNotFound)
	if isReusable { // S3 sends errors and listings in chunks, without a length.
		_, err = io.CopyN(io.Discard, response.Body, maxDiscardedBody+1)
	}
	if isReusable && errors.Is(err, io.EOF) && used.socket.SetReadDeadline(time.Time{}) == nil {
		t.connections.ReleaseConnection(used)
	} else {
		used.Close()
	}
}

func (t *directTransport) dialConnection() (*connection, error) {
	ctx, cancel := context.WithTimeout(context.Background(), defaultStallTimeout)
	defer cancel()
	dialed, err := t.standard.DialContext(ctx, "tcp", t.address)
	if err != nil {
		return nil, err
	}
	socket := &batchingSocket{TCPConn: dialed.(*net.TCPConn)}
	socket.raw = rawsocket.NewStream(socket.TCPConn)
	var stream net.Conn = socket
	if t.tlsConfig != nil {
		encrypted := tls.Client(socket, t.tlsConfig)
		if err := encrypted.HandshakeContext(ctx); err != nil {
			_ = socket.Close()
			return nil, err
		}
		stream = encrypted
	}
	return &connection{socket: socket, reader: bufio.NewReader(stream), writer: stream}, nil
}

// connection is a socket with its streams, which may be encrypted.
type connection struct {
	socket *batchingSocket
	reader *bufio.Reader
	writer io.Writer
	// awaitsRead is set from the end of a GET request until the first byte of its response, or its cancellation.
	awaitsRead atomic.Bool
}

// errAbandoned reports a canceled GET whose response is still wholly unread.
var errAbandoned = errors.New("request abandoned")

func (c *connection) interruptExchange() {
	if c.awaitsRead.Swap(false) {
		_ = c.socket.SetReadDeadline(time.Unix(0, 0)) // It fails only for a closed socket.
	} else {
		c.Close()
	}
}

func (c *connection) writeRequest(request *http.Request) error {
	buffered := requestWriters.Get().(*bufio.Writer)
	defer requestWriters.Put(buffered)
	buffered.Reset(c.writer)
	return cmp.Or(request.Write(buffered), buffered.Flush())
}

func (c *connection) exchangeMessages(request *http.Request) (*http.Response, error) {
	writeErr := c.writeRequest(request)
	if writeErr == nil && request.Method == http.MethodGet {
		c.socket.setBatchSize(0) // A later change would replace the deadline of interruptExchange.
		c.awaitsRead.Store(true)
		_, err := c.reader.Peek(1)
		if !c.awaitsRead.Swap(false) {
			return nil, errAbandoned
		} else if err != nil {
			return nil, err
		}
	}
	// A store that rejects a request may close the connection before it has read the body.
	response, err := http.ReadResponse(c.reader, request)
	for err == nil && response.StatusCode < http.StatusOK { // The final response follows an informational one.
		response, err = http.ReadResponse(c.reader, request)
	}
	if err != nil {
		return nil, cmp.Or(writeErr, err)
	}
	response.Close = response.Close || writeErr != nil
	return response, nil
}

// IsReusable implements connpool.Connection.
func (c *connection) IsReusable() bool {
	return c.reader.Buffered() == 0 && c.socket.raw.IsIdle()
}

// Close implements connpool.Connection. It interrupts a read or write in progress.
func (c *connection) Close() { _ = c.socket.Close() }

// responseBody releases its connection when it is closed, which must happen once.
type responseBody struct {
	ctx     context.Context
	source  io.Reader
	socket  *batchingSocket
	release func(isReusable bool)
	// isComplete is set once source has returned io.EOF.
	isComplete  bool
	isDiscarded bool
}

func (b *responseBody) discardConnection() { b.isDiscarded = true }

func (b *responseBody) Read(buffer []byte) (int, error) {
	length, err := b.source.Read(buffer)
	b.socket.unreadBodySize -= int64(length)
	b.isComplete = errors.Is(err, io.EOF)
	if err != nil && !b.isComplete {
		err = cmp.Or(context.Cause(b.ctx), err)
	}
	return length, err
}

func (b *responseBody) Close() error {
	b.release(!b.isDiscarded && (b.isComplete || b.source == http.NoBody))
	return nil
}
