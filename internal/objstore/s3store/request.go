package s3store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/smithy-go/encoding/httpbinding"
	"github.com/maypok86/otter/v2"

	"github.com/veltrane/packlog/internal/objstore"
)

const (
	// maxBufferedBody is the size up to which a body is read once, into memory.
	maxBufferedBody = 256 << 10
	emptyBodyHash   = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
)

// client implements objstore.Store with one attempt per call. Only the requests
// of a multipart upload are retried here, so that a failure costs one part.
type client struct {
	bucketURL        url.URL
	keyPrefix        string
	region           string
	userAgent        []string
	encryptionHeader http.Header
	credentials      aws.CredentialsProvider
	signer           requestSigner
	transport        http.RoundTripper
	stallTimeout     time.Duration
	clock            *objstore.Clock
	congestion       congestionDetector
	retrier          objstore.Retrier
	profile          profileResolver
	confirmedObjects *otter.Cache[confirmedObject, struct{}]
	// guard is nil with Options.DisableGuard.
	guard *objstore.Guard
	// hadCredentials means that a failure of the provider is no error of configuration.
	hadCredentials atomic.Bool
	// hasTemporaryCredentials is true if the last retrieved credentials expire.
	hasTemporaryCredentials atomic.Bool
	// initialRefusalCount counts the responses that refused credentials before wasAuthenticated was set.
	initialRefusalCount atomic.Int64
	wasAuthenticated    atomic.Bool
}

type request struct {
	method string
	// key excludes the client's keyPrefix. An empty key addresses the bucket.
	key    string
	query  url.Values
	header http.Header
	body   *io.SectionReader
	// processingTime extends the timeout of a request that the store is slow to execute.
	processingTime time.Duration
	confirm        confirmFunc
}

type response struct {
	status int
	header http.Header
	body   []byte
	// mayBeTruncated is set if only the end of the connection delimited body.
	mayBeTruncated bool
	// err is the failure that the response reports, or nil.
	err error
}

// send makes one attempt of r. A response is an error unless its status is 2xx and r.confirm accepts it.
func (c *client) send(ctx context.Context, r request) (response, error) {
	connection, err := objstore.AcquirePartConnection(ctx)
	if err != nil {
		return response{}, c.describeError(r, err)
	}
	defer connection.Release()
	attemptContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	httpRequest, err := c.buildSignedRequest(attemptContext, r)
	if err == nil && r.method != http.MethodDelete { // The abort of a multipart upload must follow a failed check.
		err = objstore.RunWriteCheck(ctx)
	}
	if err != nil {
		return response{}, c.describeError(r, err)
	}
	result, err := c.exchangeWithTimeout(r, httpRequest, cancel)
	switch {
	case err != nil && ctx.Err() != nil:
		err = ctx.Err()
	case errors.Is(err, errStalled) && c.congestion.isCongested():
		err = fmt.Errorf("%w: %w", objstore.ErrCongested, err)
	case err != nil:
		err = classifyTransportError(err)
	default:
		err = result.err
	}
	if err != nil {
		return result, c.describeError(r, err)
	}
	return result, nil
}

func (c *client) describeError(r request, err error) error {
	if r.key == "" {
		return fmt.Errorf("%s bucket: %w", r.method, err)
	}
	return fmt.Errorf("%s %s%s: %w", r.method, c.keyPrefix, r.key, err)
}

func (c *client) exchangeWithTimeout(r request, httpRequest *http.Request, cancel context.CancelCauseFunc) (response, error) {
	timeout := c.stallTimeout + r.processingTime
	requestTimeout := timeout + getDrainTime(httpRequest.ContentLength)
	sentAt, timer := time.Now(), time.AfterFunc(requestTimeout, func() { cancel(errStalled) })
	defer timer.Stop()
	if httpRequest.ContentLength > maxBufferedBody {
		// With GetBody, net/http takes another connection if it could write no byte to one that discardConnection has closed.
		httpRequest.GetBody = func() (io.ReadCloser, error) {
			return progressReader{io.NopCloser(io.NewSectionReader(r.body, 0, r.body.Size())), func() { timer.Reset(requestTimeout) }}, nil
		}
		httpRequest.Body, _ = httpRequest.GetBody()
	}
	httpResponse, err := c.transport.RoundTrip(httpRequest)
	if errors.Is(err, errStalled) && !c.congestion.isCongested() {
		// A gateway may have dropped every connection without a reset. Each retry would then wait for another of them.
		closeIdleConnections(c.transport, sentAt)
	}
	if err != nil {
		return response{}, err
	}
	defer httpResponse.Body.Close()
	c.profile.observeResponse(httpResponse.Header)
	if storeTime, err := http.ParseTime(httpResponse.Header.Get("Date")); err == nil {
		c.clock.AddSample(storeTime, sentAt)
	}
	recordProgress := func() {
		timer.Reset(timeout)
		c.congestion.recordProgress(sentAt)
	}
	recordProgress()
	if httpResponse.StatusCode < http.StatusMultipleChoices && !objstore.ClaimTransfer(httpRequest.Context(), httpResponse.ContentLength) {
		return response{err: context.Canceled}, nil
	}
	result, err := readResponse(httpResponse, progressReader{httpResponse.Body, recordProgress})
	if err != nil {
		return result, err
	}
	result.err = c.checkResponse(r, result)
	if result.err == nil || errors.Is(result.err, objstore.ErrNotFound) {
		c.wasAuthenticated.Store(true)
	}
	if body, isPooled := httpResponse.Body.(pooledBody); isPooled && result.mayDependOnConnection() {
		body.discardConnection()
	}
	return result, nil
}

// mayDependOnConnection reports a failure that another front end of the store might not
// have. Throttling and conflicts concern the key, and a handshake per retry would add to the load.
func (r response) mayDependOnConnection() bool {
	return errors.Is(r.err, objstore.ErrTransient) && !errors.Is(r.err, objstore.ErrThrottled) && !errors.Is(r.err, objstore.ErrConflict)
}

func readResponse(httpResponse *http.Response, body io.Reader) (result response, err error) {
	result = response{status: httpResponse.StatusCode, header: httpResponse.Header}
	if httpResponse.ContentLength < 0 {
		result.mayBeTruncated = len(httpResponse.TransferEncoding) == 0
		result.body, err = io.ReadAll(body)
		return result, err
	}
	result.body = make([]byte, httpResponse.ContentLength)
	_, err = io.ReadFull(body, result.body)
	return result, err
}

func (c *client) buildSignedRequest(ctx context.Context, r request) (*http.Request, error) {
	target := c.bucketURL
	if r.key != "" {
		target.Path += "/" + c.keyPrefix + r.key
	} else if target.Path == "" {
		target.Path = "/"
	}
	target.RawPath = httpbinding.EscapePath(target.Path, false)
	target.RawQuery = strings.ReplaceAll(r.query.Encode(), "+", "%20")
	header := r.header.Clone()
	if header == nil {
		header = make(http.Header)
	}
	host := strings.TrimSuffix(target.Host, ":"+getDefaultPort(&target))
	httpRequest := (&http.Request{Method: r.method, URL: &target, Host: host, Header: header}).WithContext(ctx)
	bodyHash, err := attachBody(httpRequest, r.body)
	if err != nil {
		return nil, fmt.Errorf("read the request body: %w", err)
	}
	credentials, err := c.retrieveCredentials(ctx, c.getRenewalTimeout())
	if err != nil {
		return nil, fmt.Errorf("get AWS credentials: %w", err)
	}
	header["X-Amz-Content-Sha256"] = []string{bodyHash}
	header["User-Agent"] = c.userAgent
	c.signer.signRequest(httpRequest, credentials, c.region, bodyHash, c.clock.ReadTime())
	return httpRequest, nil
}

// attachBody returns the SHA-256 of body, which the store verifies: a slot that
// was corrupted in transit could never be rewritten.
func attachBody(httpRequest *http.Request, body *io.SectionReader) (string, error) {
	if body == nil || body.Size() == 0 {
		return emptyBodyHash, nil
	}
	httpRequest.ContentLength = body.Size()
	reader, hash := io.NewSectionReader(body, 0, body.Size()), sha256.New()
	if body.Size() > maxBufferedBody {
		httpRequest.Body = io.NopCloser(io.NewSectionReader(body, 0, body.Size()))
		_, err := io.CopyN(hash, reader, body.Size())
		return hex.EncodeToString(hash.Sum(nil)), err
	}
	data := make([]byte, body.Size())
	_, err := io.ReadFull(reader, data)
	hash.Write(data)
	httpRequest.Body = io.NopCloser(bytes.NewReader(data))
	return hex.EncodeToString(hash.Sum(nil)), err
}
