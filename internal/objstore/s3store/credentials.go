package s3store

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/endpointcreds"
	"github.com/aws/aws-sdk-go-v2/credentials/processcreds"

	"github.com/veltrane/packlog/internal/objstore"
)

// credentialSourceTimeout ends a connection attempt or a read on which STS or a container's endpoint is silent. The SDK then retries.
const credentialSourceTimeout = 10 * time.Second

// processOutputPrefix precedes the whole output of a credential_process in the SDK's error, which has no type of its own.
const processOutputPrefix = "parse failed of process output"

var errInvalidProcessOutput = errors.New("the output of credential_process is not one JSON object with the documented fields; it is omitted because it may hold secrets")

var canceledContext = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

func loadAWSConfig(ctx context.Context, options Options, sourceTimeout time.Duration) (aws.Config, error) {
	httpClient := awshttp.NewBuildableClient().WithReadTimeout(sourceTimeout).WithDialerOptions(func(dialer *net.Dialer) { dialer.Timeout = sourceTimeout })
	loadConfig := func(ctx context.Context) (aws.Config, error) {
		return config.LoadDefaultConfig(ctx, config.WithRegion(options.Region), config.WithCredentialsProvider(options.Credentials), config.WithHTTPClient(httpClient),
			config.WithSharedConfigProfile(options.AWSProfile),
			config.WithEndpointCredentialOptions(func(endpointOptions *endpointcreds.Options) { endpointOptions.HTTPClient = httpClient }))
	}
	if options.Credentials != nil { // A reload would return the same provider.
		return loadConfig(ctx)
	}
	return loadWithProcessTimeout(ctx, loadConfig, processcreds.DefaultTimeout)
}

// getRenewalTimeout returns how long an attempt waits for new credentials. A credential_process gets the SDK's
// whole timeout: unlike a stalled request to STS, it is not repeated, and it may need longer than the retry period.
func (c *client) getRenewalTimeout() time.Duration {
	if hasCredentialProcess(c.credentials) {
		return processcreds.DefaultTimeout
	}
	return c.stallTimeout
}

// retrieveCredentials waits at most renewalTimeout for a renewal, which then continues
// in the background. It marks a failed renewal as transient, as in an outage of STS.
func (c *client) retrieveCredentials(ctx context.Context, renewalTimeout time.Duration) (aws.Credentials, error) {
	waitContext, isRenewal := ctx, c.hadCredentials.Load()
	if cache, isCached := c.credentials.(*aws.CredentialsCache); isCached && isRenewal {
		if credentials, err := cache.Retrieve(canceledContext); err == nil { // Valid credentials need no timer.
			return credentials, nil
		}
	}
	if isRenewal {
		var cancel context.CancelFunc
		waitContext, cancel = context.WithTimeout(ctx, renewalTimeout)
		defer cancel()
	}
	credentials, err := c.credentials.Retrieve(waitContext)
	switch {
	case err == nil:
		c.hadCredentials.Store(true)
		c.hasTemporaryCredentials.Store(credentials.CanExpire)
		return credentials, nil
	case strings.Contains(err.Error(), processOutputPrefix):
		err = errInvalidProcessOutput
	case ctx.Err() == nil && waitContext.Err() != nil:
		err = errStalled
	}
	if ctx.Err() == nil && isRenewal {
		err = fmt.Errorf("%w: %w", objstore.ErrTransient, err)
	}
	return credentials, err
}
