// Package gitclient is a smart HTTP client for load generation. It sends the
// same requests as stock git at a small fraction of its CPU cost, and keeps no
// repository. It supports SHA-1 repositories only.
package gitclient

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"

	"github.com/veltrane/packlog/internal/git/pktline"
)

const (
	userAgent          = "git/2.39.5 (packlog-bench)"
	agentCapability    = "agent=packlog-bench"
	uploadPackService  = "git-upload-pack"
	receivePackService = "git-receive-pack"
	maxIdleConnections = 4096
	maxErrorBodySize   = 512
	bodyBufferSize     = 256 << 10
	// inflatedBufferSize is small, so that a parser that stops early saves the rest of the inflation.
	inflatedBufferSize = 4 << 10
)

// Options configures a Client.
type Options struct {
	// URLs are the base URLs of the instances. Each HTTP request goes to a random one.
	URLs []string
	// Token is the HTTP Basic password. Like stock git, the client starts each
	// command with an unauthenticated request and sends Token after a 401.
	Token string
}

// Client runs git commands against a set of instances. It is safe for concurrent use.
type Client struct {
	transport *http.Transport
	hashes    *hashMemo
	listings  *listingMemo
	token     string
	pickURL   func() string
	// header is added to every request.
	header http.Header
}

// New returns a Client. options.URLs must not be empty.
func New(options Options) *Client {
	return &Client{
		transport: &http.Transport{MaxIdleConnsPerHost: maxIdleConnections, DisableCompression: true},
		hashes:    &hashMemo{},
		listings:  &listingMemo{},
		token:     options.Token,
		pickURL:   func() string { return options.URLs[rand.IntN(len(options.URLs))] },
	}
}

// WithRouter returns a client that shares c's connections and calls pickURL for
// the base URL of each HTTP request.
func (c *Client) WithRouter(pickURL func() string) *Client {
	client := *c
	client.pickURL = pickURL
	return &client
}

// WithURL returns a client that shares c's connections and sends every request to baseURL.
func (c *Client) WithURL(baseURL string) *Client {
	return c.WithRouter(func() string { return baseURL })
}

// WithToken returns a client that shares c's connections and authenticates with token.
func (c *Client) WithToken(token string) *Client {
	client := *c
	client.token = token
	return &client
}

// WithIdempotencyKey returns a client that shares c's connections and sends key with every request.
func (c *Client) WithIdempotencyKey(key string) *Client {
	client := *c
	client.header = http.Header{"Idempotency-Key": {key}}
	return &client
}

type requestIDKey struct{}

// WithRequestID returns a context whose git requests have id as their X-Request-Id, which packlog logs.
func WithRequestID(ctx context.Context, id string) context.Context {
	return context.WithValue(ctx, requestIDKey{}, id)
}

// Close closes the idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// StatusError reports an HTTP response with a status other than 200.
type StatusError struct {
	StatusCode int
	Body       string
}

func (e *StatusError) Error() string { return fmt.Sprintf("HTTP status %d: %s", e.StatusCode, e.Body) }

// exchange describes one HTTP request and the parser of its response.
type exchange struct {
	repository string
	service    string
	// body is the concatenated body of a POST, or nil for a GET of the advertisement.
	body       [][]byte
	compressed bool
	anonymous  bool
	parse      func(*pktline.Reader) error
}

// requestAdvertisement requests the advertisement that starts every git command.
func (c *Client) requestAdvertisement(ctx context.Context, repository, service string, parse func(*pktline.Reader) error) error {
	request := exchange{repository: repository, service: service, anonymous: true, parse: parse}
	err := c.sendRequest(ctx, request)
	if status, ok := errors.AsType[*StatusError](err); ok && status.StatusCode == http.StatusUnauthorized {
		request.anonymous = false
		return c.sendRequest(ctx, request)
	}
	return err
}

func (c *Client) sendRequest(ctx context.Context, request exchange) error {
	return c.sendAndRead(ctx, request, func(body io.Reader, isGzip bool) error { return readPackets(body, isGzip, request.parse) })
}

// bodyReader consumes the body of a response with status 200.
type bodyReader func(body io.Reader, isGzip bool) error

func (c *Client) sendAndRead(ctx context.Context, request exchange, read bodyReader) error {
	httpRequest, err := c.buildRequest(ctx, request)
	if err != nil {
		return err
	}
	response, err := c.transport.RoundTrip(httpRequest)
	if err == nil {
		defer response.Body.Close()
		err = readResponse(response, read)
	}
	if err != nil {
		return fmt.Errorf("%s %s: %w", httpRequest.Method, httpRequest.URL, err)
	}
	return nil
}

func (c *Client) buildRequest(ctx context.Context, request exchange) (*http.Request, error) {
	method, path := http.MethodPost, request.service
	if request.body == nil {
		method, path = http.MethodGet, "info/refs?service="+request.service
	}
	url := strings.TrimRight(c.pickURL(), "/") + "/" + request.repository + ".git/" + path
	httpRequest, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(bytes.Join(request.body, nil)))
	if err != nil {
		return nil, err
	}
	header := httpRequest.Header
	maps.Copy(header, c.header)
	if id, found := ctx.Value(requestIDKey{}).(string); found {
		header.Set("X-Request-Id", id)
	}
	header.Set("User-Agent", userAgent)
	header.Set("Accept-Encoding", "deflate, gzip")
	if request.service == uploadPackService {
		header.Set("Git-Protocol", "version=2")
	}
	if request.body != nil {
		header.Set("Content-Type", "application/x-"+request.service+"-request")
		header.Set("Accept", "application/x-"+request.service+"-result")
	}
	if request.compressed {
		header.Set("Content-Encoding", "gzip")
	}
	if !request.anonymous && c.token != "" {
		httpRequest.SetBasicAuth("git", c.token)
	}
	return httpRequest, nil
}

// responseDecoder holds the buffers that reading one response needs.
type responseDecoder struct {
	body, inflated *bufio.Reader
	gzip           gzip.Reader
}

var responseDecoders = sync.Pool{New: func() any {
	return &responseDecoder{
		body:     bufio.NewReaderSize(nil, bodyBufferSize),
		inflated: bufio.NewReaderSize(nil, inflatedBufferSize),
	}
}}

func readResponse(response *http.Response, read bodyReader) error {
	if response.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodySize))
		return &StatusError{StatusCode: response.StatusCode, Body: strings.TrimSpace(string(body))}
	}
	return read(response.Body, response.Header.Get("Content-Encoding") == "gzip")
}

// readPackets calls parse, then reads to the end so that the connection can be reused.
func readPackets(body io.Reader, isGzip bool, parse func(*pktline.Reader) error) error {
	decoder := responseDecoders.Get().(*responseDecoder)
	defer responseDecoders.Put(decoder)
	source := decoder.body
	source.Reset(body)
	if isGzip {
		if err := decoder.gzip.Reset(source); err != nil {
			return err
		}
		source = decoder.inflated
		source.Reset(&decoder.gzip)
	}
	if err := parse(pktline.NewReader(source)); err != nil {
		return err
	}
	// The answer is complete: an error in the remaining bytes only costs the connection.
	_, _ = decoder.body.WriteTo(io.Discard)
	return nil
}
