package s3store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
)

// processProvider bounds the retrievals of a chain with a credential_process. At its own timeout the SDK kills only the shell, and then waits for every
// descendant that holds the output pipe. All later retrievals from that chain join this wait. An aws.CredentialsCache must serialize the calls of Retrieve.
type processProvider struct {
	aws.CredentialProviderSource
	timeout    time.Duration
	loadConfig func(context.Context) (aws.Config, error)
	// chain is nil after a timeout.
	chain aws.CredentialsProvider
}

func hasCredentialProcess(provider aws.CredentialsProvider) bool {
	source, found := provider.(aws.CredentialProviderSource)
	return found && slices.Contains(source.ProviderSources(), aws.CredentialSourceProcess)
}

// loadWithProcessTimeout calls loadConfig, and calls it again after each retrieval from a credential_process that exceeds timeout.
func loadWithProcessTimeout(ctx context.Context, loadConfig func(context.Context) (aws.Config, error), timeout time.Duration) (aws.Config, error) {
	awsConfig, err := loadConfig(ctx)
	if source, found := awsConfig.Credentials.(aws.CredentialProviderSource); found && hasCredentialProcess(awsConfig.Credentials) {
		awsConfig.Credentials = aws.NewCredentialsCache(&processProvider{source, timeout, loadConfig, awsConfig.Credentials})
	}
	return awsConfig, err
}

func (p *processProvider) Retrieve(ctx context.Context) (aws.Credentials, error) {
	ctx, cancel := context.WithTimeout(ctx, p.timeout)
	defer cancel()
	if p.chain == nil {
		awsConfig, err := p.loadConfig(ctx)
		if err != nil {
			return aws.Credentials{}, fmt.Errorf("reload the AWS configuration: %w", err)
		}
		p.chain = awsConfig.Credentials
	}
	if cache, found := p.chain.(*aws.CredentialsCache); found {
		cache.Invalidate() // The store may have rejected credentials before their expiry.
	}
	credentials, err := p.chain.Retrieve(ctx)
	if err != nil && ctx.Err() != nil {
		p.chain, err = nil, fmt.Errorf("credential_process exceeded its timeout of %s", p.timeout)
	}
	return credentials, err
}
