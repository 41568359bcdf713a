package s3store

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestOnlyListingsOfMinIOMayOmitKeys(t *testing.T) {
	for server, expected := range map[string]bool{"MinIO": true, "nginx": true, "AmazonS3": false} {
		page, err := newTestClient(t, func(response http.ResponseWriter, _ *http.Request) {
			response.Header().Set("Server", server)
			if server == "nginx" {
				response.Header().Set("X-Amz-Id-2", fmt.Sprintf("%064x", 0xab))
			}
			fmt.Fprint(response, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")
		}).List(t.Context(), objstore.ListQuery{})
		require.NoError(t, err)
		assert.Equal(t, expected, page.MayOmitKeys, server)
	}
}

func TestUnreadableObjectIsAServerFailure(t *testing.T) {
	_, err := newTestClient(t, func(response http.ResponseWriter, _ *http.Request) {
		response.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprint(response, "<Error><Code>SlowDownRead</Code></Error>")
	}).Get(t.Context(), "key", objstore.Range{})
	require.ErrorIs(t, err, objstore.ErrServerFailure)
}

func TestListingsIdentifyStoresThatMayIgnoreConditions(t *testing.T) {
	for server, expected := range map[string]bool{"MinIO": true, "VERSITYGW": true, "AmazonS3": false} {
		page, err := newTestClient(t, func(response http.ResponseWriter, _ *http.Request) {
			response.Header().Set("Server", server)
			fmt.Fprint(response, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")
		}).List(t.Context(), objstore.ListQuery{})
		require.NoError(t, err)
		assert.Equal(t, expected, page.MayIgnoreConditions, server)
	}
}
