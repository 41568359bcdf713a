package httpserver

import (
	"cmp"
	"crypto/tls"
	"io"
	"net"
	"net/http"

	"github.com/veltrane/packlog/internal/transport/connlimit"
)

// maxHTTP2FrameBytes is the protocol's default. net/http allocates a whole frame when its header arrives.
const maxHTTP2FrameBytes = 16 << 10

// These approximate the memory of an HTTP/2 stream whose response waits for flow control.
const (
	successStreamBytes     = 16 << 10
	errorStreamBytes       = 32 << 10
	readStreamBytes        = 16 << 10
	runningStreamBytes     = 64 << 10
	operationalStreamBytes = 128 << 10
)

func (s *Server) limitConnections(listener net.Listener) net.Listener {
	return connlimit.NewListener(listener, s.options.MemoryLimit, s.options.HeaderTimeout)
}

// getLimitedConnection returns nil unless connection is a net.Conn from a connlimit.Listener.
func getLimitedConnection(connection any) *connlimit.Connection {
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		connection = encrypted.NetConn()
	}
	limited, _ := connection.(*connlimit.Connection)
	return limited
}

func trackConnectionState(connection net.Conn, state http.ConnState) {
	if encrypted, isTLS := connection.(*tls.Conn); isTLS && state == http.StateActive && encrypted.ConnectionState().NegotiatedProtocol == "h2" {
		getLimitedConnection(connection).LimitBacklog()
	}
	if state == http.StateIdle {
		getLimitedConnection(connection).MarkIdle()
	}
}

// routeLimitedRequest is routeRequest outside the pending state. Any client can get an error or an operational
// response, and then make net/http keep the header while it waits for the body, so those responses are not protected.
func (s *Server) routeLimitedRequest(current *exchange, request *http.Request) {
	connection := getLimitedConnection(request.Context().Value(connectionKey{}))
	defer func() {
		current.charge.tenantMeter.Close()
		connection.EndRequest(!current.charge.exceedsShare && current.operation != operationOther && current.status < http.StatusBadRequest)
	}()
	if connection.StartRequest() != nil { // The client may repeat this request on another connection.
		panic(http.ErrAbortHandler)
	}
	if request.ProtoMajor == 2 {
		request.Body = streamBody{request.Body, connection}
		current.charge.request = request
	}
	s.routeRequest(current, request)
	if current.startResponse(); current.charge.isRefused { // The handler may have written nothing.
		current.err = cmp.Or(current.err, errUnreadResponses)
		panic(http.ErrAbortHandler)
	}
}

// chargeStream resets an HTTP/2 stream whose response needs no token, if such streams exceed their share of the memory.
func chargeStream(current *exchange, request *http.Request, byteCount int64) {
	if request.ProtoMajor != 2 {
		return
	}
	if !getLimitedConnection(request.Context().Value(connectionKey{})).ChargeStream(byteCount+estimateURLBytes(request), watchStream(current)) {
		panic(http.ErrAbortHandler)
	}
}

// watchStream returns a function that waits until the HTTP/2 stream of current is closed.
func watchStream(current *exchange) (waitForClose func()) {
	closed := current.ResponseWriter.(http.CloseNotifier).CloseNotify() //nolint:staticcheck // The request's context ends before its stream.
	return func() { <-closed }
}

// estimateURLBytes covers the encoded and the decoded URL, in whole KiB. A shorter one is part of the charge for its stream.
func estimateURLBytes(request *http.Request) int64 {
	return int64(len(request.Host)+len(request.RequestURI)) / (1 << 10) * (2 << 10)
}

// streamBody is the body of an HTTP/2 request.
type streamBody struct {
	io.ReadCloser
	connection *connlimit.Connection
}

func (b streamBody) Read(buffer []byte) (int, error) {
	return b.connection.ReadPayload(b.ReadCloser, buffer)
}
