package s3store

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials/processcreds"
	"github.com/stretchr/testify/require"
)

func TestHungChildOfCredentialProcessDoesNotBlockLaterRetrievals(t *testing.T) {
	directory := t.TempDir()
	// The subshell of the first run holds the output pipe until directory is removed.
	script := fmt.Sprintf(`if mkdir '%[1]s' 2>/dev/null; then (while [ -d '%[1]s' ]; do sleep 1; done) 2>/dev/null; fi
echo '{"Version": 1, "AccessKeyId": "access", "SecretAccessKey": "secret"}'`, filepath.Join(directory, "started"))
	awsConfig, err := loadWithProcessTimeout(t.Context(), func(context.Context) (aws.Config, error) {
		return aws.Config{Credentials: aws.NewCredentialsCache(processcreds.NewProvider(script, func(options *processcreds.Options) { options.Timeout = time.Second }))}, nil
	}, time.Second)
	require.NoError(t, err)
	for range 30 { // On a loaded machine, a run without the hang may time out too.
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		_, err = awsConfig.Credentials.Retrieve(ctx)
		if cancel(); err == nil {
			break
		}
	}
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(directory, "started")))
}

// countingProvider returns its number of retrievals as the access key ID.
type countingProvider struct {
	aws.CredentialProviderSource
	retrievalCount int
}

func (p *countingProvider) Retrieve(context.Context) (aws.Credentials, error) {
	p.retrievalCount++
	return aws.Credentials{AccessKeyID: strconv.Itoa(p.retrievalCount), SecretAccessKey: "secret", CanExpire: true, Expires: time.Now().Add(time.Hour)}, nil
}

func TestCredentialProcessRunsOnlyAfterExpiryOrInvalidation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		awsConfig, err := loadWithProcessTimeout(t.Context(), func(context.Context) (aws.Config, error) {
			return aws.Config{Credentials: aws.NewCredentialsCache(&countingProvider{CredentialProviderSource: processcreds.NewProvider("false")})}, nil
		}, time.Minute)
		require.NoError(t, err)
		requireAccessKeyID := func(expected string) {
			credentials, err := awsConfig.Credentials.Retrieve(t.Context())
			require.NoError(t, err)
			require.Equal(t, expected, credentials.AccessKeyID)
		}
		requireAccessKeyID("1")
		requireAccessKeyID("1")
		awsConfig.Credentials.(*aws.CredentialsCache).Invalidate()
		requireAccessKeyID("2")
		time.Sleep(2 * time.Hour)
		requireAccessKeyID("3")
	})
}
