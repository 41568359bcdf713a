package s3store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestUnknownKeyIsRenewedOnlyIfItIsTemporary(t *testing.T) {
	for _, code := range []string{"InvalidAccessKeyId", "InvalidTokenId"} {
		for _, canExpire := range []bool{false, true} {
			server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				response.Header().Set("ETag", `"etag"`)
				if strings.Contains(request.Header.Get("Authorization"), "Credential=key-1/") {
					writeError(response, http.StatusForbidden, code)
				}
			}))
			t.Cleanup(server.Close)
			var renewalCount atomic.Int64
			options := getTestOptions(server.URL)
			options.Credentials = aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
				return aws.Credentials{
					AccessKeyID: fmt.Sprint("key-", renewalCount.Add(1)), SecretAccessKey: "secret", CanExpire: canExpire, Expires: time.Now().Add(time.Hour),
				}, nil
			})
			testClient, err := newClient(t.Context(), options)
			require.NoError(t, err)
			err = new(objstore.Retrier).Wrap(testClient).Create(t.Context(), "key", []byte("data"))
			assert.Equal(t, canExpire, err == nil, "code %s, canExpire %t: %v", code, canExpire, err)
		}
	}
}

func TestRefusedCredentialsAreAnOutageOnlyAfterTheStoreHasAcceptedSome(t *testing.T) {
	for _, code := range []string{"InvalidAccessKeyId", "ExpiredToken"} {
		for _, wasAccepted := range []bool{false, true} {
			server := httptest.NewServer(withETag(func(response http.ResponseWriter, request *http.Request) {
				if !strings.HasSuffix(request.URL.Path, "/accepted") {
					writeError(response, http.StatusForbidden, code)
				}
			}))
			t.Cleanup(server.Close)
			options := getTestOptions(server.URL)
			options.Credentials = aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
				return aws.Credentials{AccessKeyID: "key", SecretAccessKey: "secret", CanExpire: true, Expires: time.Now().Add(time.Hour)}, nil
			})
			testClient, err := newClient(t.Context(), options)
			require.NoError(t, err)
			if wasAccepted {
				require.NoError(t, testClient.Create(t.Context(), "accepted", nil))
			}
			for range 2 * maxInitialRefusalCount {
				err = testClient.Create(t.Context(), "refused", nil)
			}
			require.ErrorContains(t, err, code)
			assert.Equal(t, wasAccepted, errors.Is(err, objstore.ErrTransient), "code %s: %v", code, err)
		}
	}
}
