package gitremote

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/process/httpclient"
)

const (
	maxRedirectCount = 10
	// userAgent starts with "git/", because some servers select the smart protocol by that prefix.
	userAgent = "git/2.0 (packlog)"
)

var errIdleTimeout = fmt.Errorf("no bytes were transferred for %s", idleTimeout)

// origin is the scheme, host and port of a URL.
type origin struct {
	scheme string
	host   httpclient.Host
}

func getOrigin(target *url.URL) origin {
	host, _ := httpclient.GetHost(target) // The transport refuses an invalid URL.
	return origin{scheme: target.Scheme, host: host}
}

// statusError is the status of a response that is not 2xx. The body is omitted, since the host need not be a git server.
type statusError int

func (e statusError) Error() string {
	text := fmt.Sprintf("status %d %s", int(e), http.StatusText(int(e)))
	if e == http.StatusUnauthorized || e == http.StatusForbidden || e == http.StatusNotFound {
		text += "; check the URL and the authorization"
	}
	return text
}

// request describes one HTTP request and its redirects.
type request struct {
	method string
	target *url.URL
	// accept and contentType may be empty.
	accept, contentType string
	// action holds headers that only the origin of target receives.
	action *lfsAction
	// openBody is nil without a body. A redirect calls it again.
	openBody func() io.Reader
	bodySize int64
}

// response is the body of a response with status 2xx. Its read errors are of type *Error.
type response struct {
	io.ReadCloser
	remote      *Remote
	contentType string
	finalURL    *url.URL
	idleTimer   *time.Timer
	cancel      context.CancelCauseFunc
}

// Read runs the idle timer only while it waits, so the time that the caller spends between reads does not count.
func (r *response) Read(buffer []byte) (int, error) {
	r.idleTimer.Reset(idleTimeout)
	defer r.idleTimer.Stop()
	count, err := r.ReadCloser.Read(buffer)
	if !errors.Is(err, io.EOF) {
		err = r.remote.wrapError("read the response", err)
	}
	return count, err
}

func (r *response) Close() error {
	defer r.cancel(nil)
	return r.ReadCloser.Close()
}

// progressReader restarts idleTimer whenever the transport reads more of a request's body.
type progressReader struct {
	source    io.Reader
	idleTimer *time.Timer
}

func (r progressReader) Read(buffer []byte) (int, error) {
	r.idleTimer.Stop()
	defer r.idleTimer.Reset(idleTimeout)
	return r.source.Read(buffer)
}

// sendRequest follows redirects. The caller closes the result, and passes an error to wrapError.
func (r *Remote) sendRequest(ctx context.Context, planned request) (_ *response, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	idleTimer := time.AfterFunc(idleTimeout, func() { cancel(errIdleTimeout) })
	defer func() {
		if idleTimer.Stop(); err != nil {
			cancel(nil)
		}
	}()
	sent, err := http.NewRequestWithContext(ctx, planned.method, planned.target.String(), nil)
	if err != nil {
		return nil, err
	}
	if planned.openBody != nil {
		sent.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(progressReader{planned.openBody(), idleTimer}), nil }
		sent.Body, _ = sent.GetBody()
		sent.ContentLength = planned.bodySize
	}
	sent.Header = r.buildHeader(&planned, planned.target)
	client := *r.client.http
	client.CheckRedirect = func(next *http.Request, earlier []*http.Request) error {
		if len(earlier) > maxRedirectCount || next.Method != planned.method {
			return http.ErrUseLastResponse
		}
		next.Header = r.buildHeader(&planned, next.URL)
		return nil
	}
	received, err := client.Do(sent)
	if err != nil {
		return nil, err
	}
	if received.StatusCode/100 != 2 {
		_ = received.Body.Close()
		return nil, statusError(received.StatusCode)
	}
	return &response{
		ReadCloser: received.Body, remote: r, contentType: received.Header.Get("Content-Type"), finalURL: received.Request.URL,
		idleTimer: idleTimer, cancel: cancel,
	}, nil
}

// buildHeader returns the header with which planned is sent to target. No other function adds a credential to a request.
func (r *Remote) buildHeader(planned *request, target *url.URL) http.Header {
	header, isOrigin := http.Header{"User-Agent": {userAgent}}, getOrigin(target) == r.origin
	if planned.accept != "" {
		header.Set("Accept", planned.accept)
	}
	if planned.contentType != "" {
		header.Set("Content-Type", planned.contentType)
	}
	if isOrigin && r.authorization != "" && (planned.action == nil || !planned.action.isAuthenticated) {
		header.Set("Authorization", r.authorization)
	}
	if planned.action != nil && getOrigin(target) == getOrigin(planned.target) {
		for name, value := range planned.action.Header { // Some servers copy the credential of the batch request into each action.
			if isOrigin || !slices.ContainsFunc(r.secrets, func(secret string) bool { return strings.Contains(value, secret) }) {
				header.Set(name, value)
			}
		}
	}
	return header
}

// postToService sends the concatenation of commands and, unless it is nil, pack to git-upload-pack or git-receive-pack.
func (r *Remote) postToService(ctx context.Context, service Service, commands []byte, pack *io.SectionReader) (*response, error) {
	if pack == nil {
		pack = io.NewSectionReader(strings.NewReader(""), 0, 0)
	}
	return r.sendRequest(ctx, request{
		method: http.MethodPost, target: r.baseURL.JoinPath(string(service)),
		accept: "application/x-" + string(service) + "-result", contentType: "application/x-" + string(service) + "-request",
		openBody: func() io.Reader {
			return io.MultiReader(bytes.NewReader(commands), io.NewSectionReader(pack, 0, pack.Size()))
		},
		bodySize: int64(len(commands)) + pack.Size(),
	})
}
