package s3store

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go/encoding/httpbinding"
)

// minCredentialLifetime is the least time that a client gets to use a URL, which ends with the credentials that signed it.
const minCredentialLifetime = 2 * time.Minute

// URLSigner makes URLs with which anybody can read one object of a store.
type URLSigner struct{ client *client }

// NewURLSigner returns a signer for options.Endpoint, to which it never sends a request.
func NewURLSigner(ctx context.Context, options Options) (*URLSigner, error) {
	client, err := newClient(ctx, options)
	if err != nil {
		return nil, err
	}
	client.hadCredentials.Store(true) // Every wait of a signer has a timeout, since a clone can do without a URL.
	return &URLSigner{client}, nil
}

// GetCredentials returns the signer's cache of credentials. Only a store learns that they
// have expired early, so the store whose keys are signed must have it as Options.Credentials.
func (s *URLSigner) GetCredentials() aws.CredentialsProvider { return s.client.credentials }

// SignURL returns a URL that allows GET of key for lifetime.
func (s *URLSigner) SignURL(ctx context.Context, key string, lifetime time.Duration) (string, error) {
	c, now := s.client, s.client.clock.ReadTime()
	credentials, err := c.retrieveCredentials(ctx, c.stallTimeout)
	if err != nil {
		return "", fmt.Errorf("get AWS credentials: %w", err)
	}
	if credentials.CanExpire && credentials.Expires.Sub(now) < minCredentialLifetime {
		return "", fmt.Errorf("the AWS credentials expire within %s", minCredentialLifetime)
	}
	target := c.bucketURL
	target.Path += "/" + c.keyPrefix + key
	target.RawPath = httpbinding.EscapePath(target.Path, false)
	target.RawQuery = url.Values{"X-Amz-Expires": {strconv.Itoa(int(lifetime.Seconds()))}}.Encode()
	request := &http.Request{Method: http.MethodGet, URL: &target, Header: make(http.Header)}
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	signed, _, err := signer.PresignHTTP(ctx, credentials, request, "UNSIGNED-PAYLOAD", "s3", c.region, now)
	return signed, err
}

// GetScheme returns the scheme of the signed URLs: "http" or "https".
func (s *URLSigner) GetScheme() string { return s.client.bucketURL.Scheme }
