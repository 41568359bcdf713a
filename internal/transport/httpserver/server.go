// Package httpserver serves git's smart HTTP protocol and the operational
// endpoints, and mounts the JSON API and Git LFS beside them.
package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/process/pause"
	"github.com/veltrane/packlog/internal/transport/tracing"
)

const (
	maxHeaderBytes = 64 << 10
	// acceptedConnectionDelay lets a connection that was accepted just before
	// the listener closed deliver its request. Shutdown would drop that request.
	acceptedConnectionDelay = 100 * time.Millisecond
)

// Options configures a Server.
type Options struct {
	// Git serves the paths of repositories.
	Git *GitHandler
	// API, if not nil, serves the other paths under /api/.
	API http.Handler
	// Metrics serves /metrics.
	Metrics http.Handler
	// StoreMonitor serves /storez.
	StoreMonitor *objstore.Monitor
	// CheckSlowness, unless nil, reports for /storez whether the instance is much slower than others.
	CheckSlowness func() bool
	// EnableProfiling serves /debug/pprof/, without authentication.
	EnableProfiling bool
	// TLS, if not nil, enables HTTPS and HTTP/2.
	TLS *tls.Config

	// MemoryLimit is that of the process, and bounds the connections without a running request. 0 means no limit.
	MemoryLimit int64

	// HeaderTimeout limits the TLS handshake and the receipt of a request's header.
	HeaderTimeout time.Duration
	// IdleTimeout limits each wait for the client to send or accept bytes.
	IdleTimeout time.Duration
	// DrainDelay is how long a stopping server still accepts requests while
	// /readyz fails, so that load balancers can remove it.
	DrainDelay time.Duration
	// DrainTimeout limits the subsequent wait for requests in flight.
	DrainTimeout time.Duration

	Logger *slog.Logger
	// OnRequest is called after each response. operation and route are each one of a few fixed strings.
	OnRequest func(operation, route string, status int, duration time.Duration)
	// Traces may be nil.
	Traces *tracing.Exporter
}

// Server is an HTTP server that stops without failing a request.
type Server struct {
	options    Options
	endpoints  *http.ServeMux
	isDraining atomic.Bool
}

// New returns a Server that is not yet listening.
func New(options Options) *Server {
	server := &Server{options: options}
	server.endpoints = server.newOperationalEndpoints()
	return server
}

// Serve answers requests on listener until ctx is canceled, and then drains:
// it returns nil once every request in flight has its response. The requests use the admission.Budget of ctx.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	detector, stopDetector := pause.StartDetector(ctx)
	defer stopDetector()
	pauses := &pauseTracker{detector: detector}
	var newConnections newConnectionSet
	server := &http.Server{
		Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			s.ServeAfterPause(response, request, pauses.getArrival(request))
		}),
		BaseContext: func(net.Listener) context.Context { return context.WithoutCancel(ctx) },
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return withConnection(ctx, connection, pauses)
		},
		ConnState: func(connection net.Conn, state http.ConnState) {
			newConnections.recordState(connection, state)
			trackConnectionState(connection, state)
		},
		TLSConfig:         s.options.TLS,
		ReadHeaderTimeout: s.options.HeaderTimeout,
		IdleTimeout:       s.options.IdleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelWarn),
		// The write deadline of a stream only queues a reset behind the blocked write to the socket.
		HTTP2: &http.HTTP2Config{WriteByteTimeout: s.options.IdleTimeout, MaxReadFrameSize: maxHTTP2FrameBytes},
	}
	lingering := newLingeringListener(listener, s.options.IdleTimeout)
	served := make(chan error, 1)
	go func() {
		if s.options.TLS != nil {
			served <- server.ServeTLS(s.limitConnections(lingering), "", "")
		} else {
			served <- server.Serve(s.limitConnections(gatheringListener{listener}))
		}
	}()
	select {
	case err := <-served:
		return fmt.Errorf("serve HTTP: %w", errors.Join(err, server.Close()))
	case <-ctx.Done():
	}

	// Closing an idle connection races with the client's next request on it.
	// So first ask clients to close theirs, in every response (see ServeHTTP).
	s.isDraining.Store(true)
	s.options.Logger.Info("draining", "delay", s.options.DrainDelay.String())
	time.Sleep(s.options.DrainDelay)
	_ = listener.Close()
	// Until the accept loop ends, Shutdown would close the listener again and return that error.
	<-served //nolint:errcheck // It reports the closed listener.
	time.Sleep(acceptedConnectionDelay)

	drainContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), s.options.DrainTimeout)
	defer cancel()
	if newConnections.expectsRequest() && waitWhile(drainContext, newConnections.expectsRequest) == nil {
		ctxtime.Sleep(drainContext, acceptedConnectionDelay) // net/http reports a request before it checks for a shutdown.
	}
	if server.Shutdown(drainContext) != nil || waitWhile(drainContext, lingering.hasUndeliveredOutput) != nil {
		_ = server.Close()
		return fmt.Errorf("HTTP requests were still in flight after the drain timeout of %s", s.options.DrainTimeout)
	}
	return nil
}
