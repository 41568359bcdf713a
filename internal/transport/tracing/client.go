package tracing

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/veltrane/packlog/internal/process/httpclient"
)

const (
	tracesPath    = "/v1/traces"
	exportTimeout = 10 * time.Second
	// maxDrainedSize is the size up to which a response is read, so that its connection can be reused.
	maxDrainedSize = 64 << 10
)

// collectorClient is the otlptrace.Client that posts each batch once. OpenTelemetry's otlptracehttp
// links gRPC, which costs every instance 7 MiB of memory, also without a collector. See journal/autoscaling.md.
type collectorClient struct {
	url    string
	header http.Header
	client *http.Client
}

// newCollectorClient returns nil unless baseURL or OpenTelemetry's variables name a collector. Its errors quote neither the URL nor a header.
func newCollectorClient(baseURL string) (*collectorClient, error) {
	address, isBase := os.Getenv("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT"), false
	if baseURL != "" || address == "" {
		address, isBase = cmp.Or(baseURL, os.Getenv("OTEL_EXPORTER_OTLP_ENDPOINT")), true
	}
	if address = strings.TrimSpace(address); address == "" {
		return nil, nil
	}
	parsed, err := url.Parse(address)
	if err != nil || parsed.Hostname() == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, errors.New("the collector's URL must start with http:// or https:// and a host")
	}
	if isBase {
		parsed.Path = strings.TrimSuffix(strings.TrimRight(parsed.Path, "/"), tracesPath) + tracesPath
	}
	header, err := parseHeaders(cmp.Or(os.Getenv("OTEL_EXPORTER_OTLP_TRACES_HEADERS"), os.Getenv("OTEL_EXPORTER_OTLP_HEADERS")))
	if err != nil {
		return nil, err
	}
	header.Set("Content-Type", "application/x-protobuf")
	return &collectorClient{url: parsed.String(), header: header, client: httpclient.New(exportTimeout, 1)}, nil
}

func parseHeaders(text string) (http.Header, error) {
	header := http.Header{}
	for pair := range strings.SplitSeq(text, ",") {
		name, encoded, hasValue := strings.Cut(pair, "=")
		value, err := url.PathUnescape(strings.TrimSpace(encoded))
		if name = strings.TrimSpace(name); name == "" && !hasValue {
			continue
		} else if err != nil || name == "" || !hasValue {
			return nil, errors.New("invalid OTEL_EXPORTER_OTLP_HEADERS: expected NAME=VALUE pairs, percent-encoded and separated by commas")
		}
		header.Add(name, value)
	}
	return header, nil
}

func (*collectorClient) Start(context.Context) error { return nil }

func (c *collectorClient) Stop(context.Context) error {
	c.client.CloseIdleConnections()
	return nil
}

func (c *collectorClient) UploadTraces(ctx context.Context, spans []*tracepb.ResourceSpans) error {
	body, err := proto.Marshal(&tracepb.TracesData{ResourceSpans: spans}) // It has the encoding of an ExportTraceServiceRequest.
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = c.header.Clone()
	response, err := c.client.Do(request)
	if err != nil {
		return errors.Unwrap(err) // The URL may hold a credential.
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxDrainedSize)
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the collector answered with status %d", response.StatusCode)
	}
	return nil
}
