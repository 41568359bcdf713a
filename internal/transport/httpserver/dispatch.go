package httpserver

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strings"

	"github.com/veltrane/packlog/internal/process/growstack"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/transport/httperror"
	"github.com/veltrane/packlog/internal/transport/tracing"
)

const (
	requestIDHeader         = "X-Request-Id"
	idempotencyKeyHeader    = "Idempotency-Key"
	maxIdempotencyKeyLength = 255
	// operationOther labels health checks, metrics and unknown paths.
	operationOther      = "other"
	maxLoggedPathLength = 512
)

var requestIDSyntax = regexp.MustCompile(`^[A-Za-z0-9_=-]{1,64}$`)

// ServeHTTP routes one request, and then logs and counts it.
func (s *Server) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	s.ServeAfterPause(response, request, commit.Precondition{})
}

// ServeAfterPause is ServeHTTP for a request that may have waited unread. arrival holds its PausedAt and SentAt.
func (s *Server) ServeAfterPause(response http.ResponseWriter, request *http.Request, arrival commit.Precondition) {
	growstack.GrowForHandler()
	if request.ProtoMajor == 2 { // net/http keeps the request while the end of its response waits for flow control.
		defer func(original *http.Request) { original.Header = nil }(request)
	}
	requestID := getRequestID(request)
	ctx, recorded := trace.Start(request.Context(), requestID)
	response.Header().Set(requestIDHeader, requestID)
	if s.isDraining.Load() && request.ProtoMajor == 1 { // GOAWAY would discard the streams that a balancer has just opened.
		response.Header().Set("Connection", "close")
	}
	current := &exchange{
		ResponseWriter: response,
		controller:     http.NewResponseController(response),
		connection:     getGatheringConnection(ctx),
		idleTimeout:    s.options.IdleTimeout,
		operation:      operationOther,
		arrival:        arrival,
		access:         accessWatch{hasBody: request.ContentLength != 0},
	}
	if request.Header.Get(idempotencyKeyHeader) != "" {
		current.canceled = ctx.Done()
	}
	// net/http inspects the type of the original request's Body, so replace it in a copy.
	request = request.WithContext(ctx)
	body := &requestBody{ReadCloser: request.Body, exchange: current}
	request.Body = body

	// A handler that aborts a broken response does so with a panic.
	defer func() {
		current.access.stopWatching()
		// net/http now flushes the response and discards the rest of the request.
		current.setWriteDeadline()
		current.setReadDeadline()
		if !current.hasResponded() { // The handler has panicked.
			current.status, _ = httperror.Describe(current.err)
		}
		summary := recorded.Finish()
		s.options.OnRequest(current.getReportedOperation(), current.apiRoute, current.status, summary.GetDuration())
		s.logRequest(current, request, summary)
	}()
	s.routeLimitedRequest(current, request)
	current.status = cmp.Or(current.status, http.StatusOK)
	if current.isFullDuplex && !body.finish() {
		// net/http would parse the rest of this body as the connection's next request.
		panic(http.ErrAbortHandler)
	}
}

func (s *Server) routeRequest(current *exchange, request *http.Request) {
	if keys := request.Header[idempotencyKeyHeader]; len(keys) > 1 || len(keys) == 1 && (keys[0] == "" || len(keys[0]) > maxIdempotencyKeyLength) {
		http.Error(current, fmt.Sprintf("invalid %s: expected one header of 1 to %d bytes", idempotencyKeyHeader, maxIdempotencyKeyLength), http.StatusBadRequest)
		return
	}
	// Repository paths come first, so that no namespace is reserved.
	if repositoryPath, endpoint, found := splitRepositoryPath(request.URL.Path); found {
		s.options.Git.serve(current, request, repositoryPath, endpoint)
	} else if s.options.API != nil && strings.HasPrefix(request.URL.Path, "/api/") {
		current.operation = "api"
		s.options.API.ServeHTTP(current, request)
	} else {
		if path := strings.TrimRight(request.URL.Path, "/"); strings.Count(path, "/") == 1 && path != request.URL.Path { // Such as "/readyz/".
			request = request.Clone(request.Context())
			request.URL.Path, request.URL.RawPath = path, ""
		}
		chargeStream(current, request, operationalStreamBytes)
		s.endpoints.ServeHTTP(current, request)
	}
}

// getReportedOperation separates the API responses whose duration depends on the client from those that measure the server.
func (e *exchange) getReportedOperation() string {
	switch {
	case e.operation == "api" && e.Header().Get("Content-Type") == "text/event-stream":
		return "api_stream"
	case e.operation == "api" && e.Header().Get("Content-Disposition") != "":
		return "api_download"
	default:
		return e.operation
	}
}

// getRequestID returns the ID that a proxy or client assigned, or a new one.
func getRequestID(request *http.Request) string {
	if id := request.Header.Get(requestIDHeader); id != "" && requestIDSyntax.MatchString(id) {
		return id
	}
	return fmt.Sprintf("%016x", rand.Uint64())
}

// logRequest writes the access log record, and exports the same fields as a span. It omits the query and the headers,
// which can hold credentials.
func (s *Server) logRequest(current *exchange, request *http.Request, summary trace.Summary) {
	level, exporter := current.getLogLevel(), s.options.Traces
	if current.operation == operationOther {
		exporter = nil
	}
	if exporter == nil && !s.options.Logger.Enabled(request.Context(), level) {
		return
	}
	attributes := append(make([]slog.Attr, 0, 16),
		slog.String("request_id", trace.GetRequestID(request.Context())),
		slog.String("operation", current.getReportedOperation()),
		slog.String("method", request.Method),
		slog.String("path", request.URL.Path[:min(len(request.URL.Path), maxLoggedPathLength)]),
		slog.Int("status", current.status),
		slog.Int64("bytes_read", current.bytesRead.Load()),
		slog.Int64("bytes_written", current.bytesWritten),
		slog.String("remote_address", request.RemoteAddr),
	)
	if current.apiRoute != "" {
		attributes = append(attributes, slog.String("route", current.apiRoute))
	}
	if current.actor != "" {
		attributes = append(attributes, slog.String("repository", current.repository), slog.String("actor", current.actor))
	}
	if current.err != nil {
		attributes = append(attributes, slog.String("error", current.formatLoggedError(request)))
	}
	finished := tracing.Request{Name: cmp.Or(current.apiRoute, current.getReportedOperation()), Header: request.Header, Summary: summary, HasFailed: level >= slog.LevelWarn}
	s.options.Logger.LogAttrs(request.Context(), level, "request", exporter.ExportRequest(finished, append(attributes, summary.GetAttributes()...))...)
}

// formatLoggedError omits the messages that quote invalid or unknown values of the query. The client receives them.
func (e *exchange) formatLoggedError(request *http.Request) string {
	if e.operation == "api" && request.URL.RawQuery != "" && (e.status == http.StatusBadRequest || e.status == http.StatusNotFound) {
		return http.StatusText(e.status)
	}
	return e.err.Error()
}

func (e *exchange) getLogLevel() slog.Level {
	switch {
	case e.operation == operationOther:
		return slog.LevelDebug
	case e.status >= http.StatusInternalServerError:
		return slog.LevelError
	case e.err != nil && e.status == http.StatusOK:
		// The git protocol reported the failure inside the response.
		return slog.LevelWarn
	default:
		return slog.LevelInfo
	}
}
