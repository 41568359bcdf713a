// Package tracing exports finished requests and their phases with OpenTelemetry. It builds
// the spans from a trace.Summary after a request has ended, so no other package depends on it.
package tracing

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	oteltrace "go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"

	"github.com/veltrane/packlog/internal/process/trace"
)

// closeTimeout bounds the export of the last spans.
const closeTimeout = 3 * time.Second

// standardKeys maps fields of the request log to OpenTelemetry's semantic conventions. Every other field gets the prefix "packlog.".
var standardKeys = map[string]string{"method": "http.request.method", "path": "url.path", "status": "http.response.status_code", "route": "http.route"}

// Exporter sends spans in batches, and drops them while its queue is full. A nil *Exporter sends none.
type Exporter struct {
	provider *sdktrace.TracerProvider
	tracer   oteltrace.Tracer
}

// NewExporter returns nil unless endpoint or OpenTelemetry's variables name a collector. It sends no request. The caller closes the result.
func NewExporter(ctx context.Context, endpoint, version string, logger *slog.Logger) (*Exporter, error) {
	client, err := newCollectorClient(endpoint)
	if client == nil {
		return nil, err
	}
	failureLog := &rate.Sometimes{Interval: time.Minute}
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) {
		failureLog.Do(func() { logger.Warn("the export of traces failed", "error", err) })
	}))
	encoder, err := otlptrace.New(ctx, client)
	if err != nil {
		return nil, err
	}
	service, err := resource.New(ctx, resource.WithAttributes(attribute.String("service.name", "packlog"), attribute.String("service.version", version)),
		resource.WithHost(), resource.WithFromEnv())
	if err != nil {
		return nil, err
	}
	provider := sdktrace.NewTracerProvider(sdktrace.WithBatcher(encoder), sdktrace.WithResource(service))
	return &Exporter{provider: provider, tracer: provider.Tracer("packlog")}, nil
}

// Close sends the queued spans.
func (e *Exporter) Close() {
	if e != nil {
		ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
		defer cancel()
		_ = e.provider.Shutdown(ctx) // An unreachable collector must not fail the shutdown.
	}
}

// Request is a finished request.
type Request struct {
	Name string
	// Header may be nil. Its traceparent, if valid, is the parent of the request's span.
	Header    http.Header
	Summary   trace.Summary
	HasFailed bool
}

// ExportRequest returns fields, those of the request's log line, with its trace_id if it has one. It never blocks.
func (e *Exporter) ExportRequest(request Request, fields []slog.Attr) []slog.Attr {
	ctx := context.Background()
	if len(request.Header["Traceparent"]) > 0 {
		ctx = propagation.TraceContext{}.Extract(ctx, propagation.HeaderCarrier(request.Header))
	}
	if e != nil {
		ctx = e.recordSpans(ctx, request, fields)
	}
	if span := oteltrace.SpanContextFromContext(ctx); span.IsValid() {
		return append(fields, slog.String("trace_id", span.TraceID().String()))
	}
	return fields
}

// recordSpans gives a phase that repeats one span, from its first start to its last end, with the sum of its parts.
func (e *Exporter) recordSpans(ctx context.Context, request Request, fields []slog.Attr) context.Context {
	startedAt := request.Summary.GetStartTime()
	ctx, span := e.tracer.Start(ctx, request.Name, oteltrace.WithSpanKind(oteltrace.SpanKindServer), oteltrace.WithTimestamp(startedAt))
	defer span.End(oteltrace.WithTimestamp(startedAt.Add(request.Summary.GetDuration())))
	if !span.IsRecording() {
		return ctx
	}
	if span.SetAttributes(appendAttributes(nil, "packlog.", fields)...); request.HasFailed {
		span.SetStatus(codes.Error, "")
	}
	for _, phase := range request.Summary.ListPhases() {
		if phase.Phase != trace.PhaseOther {
			total := attribute.Float64("packlog.duration_ms", trace.FormatMilliseconds("", phase.Duration).Value.Float64())
			_, child := e.tracer.Start(ctx, string(phase.Phase), oteltrace.WithTimestamp(startedAt.Add(phase.FirstStart)), oteltrace.WithAttributes(total))
			child.End(oteltrace.WithTimestamp(startedAt.Add(phase.LastEnd)))
		}
	}
	return ctx
}

func appendAttributes(attributes []attribute.KeyValue, prefix string, fields []slog.Attr) []attribute.KeyValue {
	for _, field := range fields {
		switch key, value := cmp.Or(standardKeys[field.Key], prefix+field.Key), field.Value; value.Kind() {
		case slog.KindGroup:
			attributes = appendAttributes(attributes, key+".", value.Group())
		case slog.KindInt64:
			attributes = append(attributes, attribute.Int64(key, value.Int64()))
		case slog.KindUint64:
			attributes = append(attributes, attribute.Int64(key, int64(value.Uint64())))
		case slog.KindFloat64:
			attributes = append(attributes, attribute.Float64(key, value.Float64()))
		default: // One string that is not UTF-8 would fail the encoding of its whole batch.
			attributes = append(attributes, attribute.String(key, strings.ToValidUTF8(value.String(), "\uFFFD")))
		}
	}
	return attributes
}
