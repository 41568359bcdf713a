package webhook

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/veltrane/packlog/internal/process/httpclient"
)

const (
	requestTimeout     = 15 * time.Second
	maxConnectionCount = 256
	// maxDrainedSize is the size up to which a response is read, so that its connection can be reused.
	maxDrainedSize = 64 << 10
	// minSecretSize is the minimum of the Standard Webhooks specification, in bytes.
	minSecretSize = 24
)

// Endpoint is the receiver of all messages.
type Endpoint struct {
	url     string
	signers []*standardwebhooks.Webhook
	client  *http.Client
}

// NewEndpoint returns the receiver at address. Each message is signed with every line of secrets.
func NewEndpoint(address, secrets string) (*Endpoint, error) {
	if parsed, err := url.Parse(address); err != nil || parsed.Hostname() == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, errors.New("the URL must start with http:// or https:// and a host")
	}
	endpoint := &Endpoint{url: address, client: httpclient.New(requestTimeout, maxConnectionCount)}
	for index, secret := range strings.Fields(secrets) {
		key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(secret, "whsec_"))
		if err != nil || len(key) < minSecretSize {
			return nil, fmt.Errorf("secret %d must be whsec_ and the base64 of at least %d bytes; 'packlog webhook secret' prints one",
				index+1, minSecretSize)
		}
		signer, _ := standardwebhooks.NewWebhookRaw(key) // Only an empty key fails.
		endpoint.signers = append(endpoint.signers, signer)
	}
	if len(endpoint.signers) == 0 {
		return nil, errors.New("the secret file is empty")
	}
	return endpoint, nil
}

// postMessage makes one attempt. Its error omits the URL, which may hold a credential.
func (e *Endpoint) postMessage(ctx context.Context, posted *message, now time.Time) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, e.url, bytes.NewReader(posted.body))
	if err != nil {
		return err
	}
	signatures := make([]string, len(e.signers))
	for index, signer := range e.signers {
		if signatures[index], err = signer.Sign(posted.id, now, posted.body); err != nil {
			return err
		}
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("User-Agent", "packlog")
	request.Header.Set(standardwebhooks.HeaderWebhookID, posted.id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, strings.Join(signatures, " "))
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
