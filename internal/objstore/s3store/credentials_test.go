package s3store

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials/processcreds"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestErrorsOmitOutputOfCredentialProcess(t *testing.T) {
	for _, output := range []string{
		`notice {"Version": 1, "AccessKeyId": "access", "SecretAccessKey": "secret-value"}`,
		`{"Version": "1", "AccessKeyId": "access", "SecretAccessKey": "secret-value"}`,
		`{"Version": 1, "AccessKeyId": "access", "SecretAccessKey": "secret-value", "Expiration": "secret-value"}`,
	} {
		options := getTestOptions("http://store.invalid")
		options.Credentials = processcreds.NewProvider("echo '" + output + "'")
		signer, err := NewURLSigner(t.Context(), options)
		require.NoError(t, err)
		signer.client.stallTimeout = time.Hour
		_, signErr := signer.SignURL(t.Context(), "key", time.Minute)
		_, getErr := signer.client.Get(t.Context(), "key", objstore.Range{})
		for _, err := range []error{signErr, getErr} {
			require.ErrorContains(t, err, "credential_process")
			assert.NotContains(t, err.Error(), "secret-value")
		}
	}
}

func TestWaitForStalledRenewalTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options, expiresAt := getTestOptions("http://store.invalid"), time.Now().Add(time.Hour)
		options.Credentials = aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			if time.Now().After(expiresAt) {
				time.Sleep(time.Minute)
			}
			return aws.Credentials{AccessKeyID: "access", SecretAccessKey: "secret", CanExpire: true, Expires: time.Now().Add(time.Hour)}, nil
		})
		defer time.Sleep(time.Minute) // A renewal outlives its callers.
		store, err := newClient(t.Context(), options)
		require.NoError(t, err)
		store.transport = absentKeyTransport(func() {})
		signer, err := NewURLSigner(t.Context(), options)
		require.NoError(t, err)
		_, err = store.Get(t.Context(), "key", objstore.Range{})
		require.ErrorIs(t, err, objstore.ErrNotFound)
		time.Sleep(2 * time.Hour)

		start := time.Now()
		_, err = store.Get(t.Context(), "key", objstore.Range{})
		require.ErrorIs(t, err, objstore.ErrTransient)
		_, err = signer.SignURL(t.Context(), "key", time.Minute)
		require.ErrorIs(t, err, errStalled)
		assert.Equal(t, 2*defaultStallTimeout, time.Since(start))
	})
}

func TestStalledSTSRequestIsRetried(t *testing.T) {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		if requestCount.Add(1) == 1 {
			<-request.Context().Done()
			return
		}
		fmt.Fprint(response, "<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials><AccessKeyId>access</AccessKeyId>"+
			"<SecretAccessKey>secret</SecretAccessKey><SessionToken>session</SessionToken><Expiration>2999-01-01T00:00:00Z</Expiration>"+
			"</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>")
	}))
	defer server.Close()
	defer server.CloseClientConnections()
	tokenPath := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte("token"), 0o600))
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "", "AWS_ACCESS_KEY": "", "AWS_PROFILE": "", "AWS_CONFIG_FILE": os.DevNull, "AWS_EC2_METADATA_DISABLED": "true", "AWS_MAX_ATTEMPTS": "10",
		"AWS_WEB_IDENTITY_TOKEN_FILE": tokenPath, "AWS_ROLE_ARN": "arn:aws:iam::123456789012:role/packlog", "AWS_ENDPOINT_URL_STS": server.URL,
	} {
		t.Setenv(name, value)
	}
	awsConfig, err := loadAWSConfig(t.Context(), Options{Region: "test"}, time.Second)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 55*time.Second) // The SDK's own timeout is one minute.
	defer cancel()
	_, err = awsConfig.Credentials.Retrieve(ctx)
	require.NoError(t, err)
}

// slowProvider has the credential sources of a real provider, and takes duration for each retrieval.
type slowProvider struct {
	aws.CredentialProviderSource
	duration time.Duration
}

func (p slowProvider) Retrieve(context.Context) (aws.Credentials, error) {
	time.Sleep(p.duration)
	return aws.Credentials{AccessKeyID: "access", SecretAccessKey: "secret", CanExpire: true, Expires: time.Now().Add(time.Hour)}, nil
}

func TestRequestWaitsForSlowCredentialProcess(t *testing.T) {
	configPath := filepath.Join(t.TempDir(), "config")
	require.NoError(t, os.WriteFile(configPath, []byte("[profile direct]\ncredential_process = false\n"+
		"[profile chained]\nsource_profile = direct\nrole_arn = arn:aws:iam::123456789012:role/packlog\n"), 0o600))
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "", "AWS_ACCESS_KEY": "", "AWS_WEB_IDENTITY_TOKEN_FILE": "",
		"AWS_CONFIG_FILE": configPath, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull, "AWS_EC2_METADATA_DISABLED": "true",
	} {
		t.Setenv(name, value)
	}
	for _, profile := range []string{"direct", "chained"} {
		t.Setenv("AWS_PROFILE", profile)
		awsConfig, err := loadAWSConfig(t.Context(), Options{Region: "test"}, time.Second)
		require.NoError(t, err)
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute) // A renewal outlives its callers.
			options := getTestOptions("http://store.invalid")
			options.Credentials = slowProvider{awsConfig.Credentials.(aws.CredentialProviderSource), 55 * time.Second}
			signer, err := NewURLSigner(t.Context(), options)
			require.NoError(t, err)
			options.Credentials = signer.GetCredentials()
			client, err := newClient(t.Context(), options)
			require.NoError(t, err)
			client.transport = absentKeyTransport(func() {})
			for range 2 {
				_, err = client.retrier.Wrap(client).Get(t.Context(), "key", objstore.Range{})
				require.ErrorIs(t, err, objstore.ErrNotFound, profile)
				time.Sleep(2 * time.Hour)
			}

			start := time.Now()
			_, err = signer.SignURL(t.Context(), "key", time.Minute)
			require.ErrorIs(t, err, errStalled)
			assert.Equal(t, defaultStallTimeout, time.Since(start), "the wait of a clone, which needs no URL")
		})
	}
}
