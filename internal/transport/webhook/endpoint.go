package webhook

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/process/httpclient"
)

const (
	requestTimeout     = 15 * time.Second
	maxConnectionCount = 256
	// maxDrainedSize is the size up to which a response is read, so that its connection can be reused.
	maxDrainedSize = 64 << 10
)

// Endpoint is the URL of a receiver, with the secrets of its messages.
type Endpoint struct {
	url    string
	signer Signer
	client *http.Client
}

// NewEndpoint returns the fleet's receiver at address. Each message is signed with every line of secrets.
func NewEndpoint(address, secrets string) (*Endpoint, error) {
	if parsed, err := url.Parse(address); err != nil || parsed.Hostname() == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, errors.New("the URL must start with http:// or https:// and a host")
	}
	signer, err := NewSigner(secrets)
	if err != nil {
		return nil, err
	}
	return &Endpoint{url: address, signer: signer, client: httpclient.New(requestTimeout, maxConnectionCount)}, nil
}

// postMessage makes one attempt. Its error omits the URL, which may hold a credential.
func (e *Endpoint) postMessage(ctx context.Context, posted *message, now time.Time) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, e.url, bytes.NewReader(posted.body))
	if err != nil {
		return err
	}
	if err := e.signer.SignRequest(request.Header, posted.id, now, posted.body); err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("User-Agent", "packlog")
	response, err := e.client.Do(request)
	if err != nil {
		return errors.Unwrap(err)
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxDrainedSize)
	if response.StatusCode/100 != 2 {
		return statusError(response.StatusCode)
	}
	return nil
}

// statusError is a response that does not acknowledge its message.
type statusError int

func (e statusError) Error() string {
	return fmt.Sprintf("the receiver answered with status %d", int(e))
}

// isRefusal reports whether err may concern only its message. Any other error suggests that the receiver is unavailable.
func isRefusal(err error) bool {
	status, found := errors.AsType[statusError](err)
	return found && !slices.Contains([]statusError{http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout}, status)
}
