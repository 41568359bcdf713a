package s3store

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestFirstResponseResolvesTheProfile(t *testing.T) {
	for server, expected := range map[string]objstore.Profile{
		"MinIO":            objstore.MinIOProfile,
		"nginx":            objstore.MinIOProfile,
		"VERSITYGW":        objstore.VersityProfile,
		"AmazonS3":         objstore.UnknownProfile,
		"":                 objstore.CephProfile,
		EmbeddedServerName: objstore.GenericProfile,
	} {
		client := newTestClient(t, func(response http.ResponseWriter, _ *http.Request) {
			response.Header().Set("Server", server)
			switch server {
			case "nginx":
				response.Header().Set("X-Amz-Id-2", fmt.Sprintf("%064x", 0xab))
			case "":
				response.Header().Set("X-Amz-Request-Id", "tx00000a1b2c3d4e5f6a7b8-0063f5c1d2-1f2e-default")
			}
			fmt.Fprint(response, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")
		})
		_, err := client.List(t.Context(), objstore.ListQuery{})
		require.NoError(t, err)
		assert.Equal(t, expected, client.GetProfile(), server)
	}
}

func TestNameAndHostPrecedeResponseHeaders(t *testing.T) {
	for _, test := range []struct{ name, host, expected string }{
		{"", "bucket.s3.eu-west-1.amazonaws.com", "aws"},
		{"auto", "s3.cn-north-1.amazonaws.com.cn", "aws"},
		{"", "bucket.vpce-1a2b.s3.us-east-1.vpce.amazonaws.com", "aws"},
		{"", "s3-123.us-east-1.elb.amazonaws.com", "minio"},
		{"", "account.r2.cloudflarestorage.com", "r2"},
		{"MinIO-Patched", "localhost", "minio-patched"},
		{"generic", "s3.amazonaws.com", "generic"},
	} {
		var c client
		require.NoError(t, c.profile.configure(test.name, test.host))
		c.profile.observeResponse(http.Header{"Server": {"MinIO"}})
		assert.Equal(t, test.expected, c.GetProfile().Name, test)
	}
	assert.ErrorContains(t, new(profileResolver).configure("mino", ""), `unknown store profile "mino", expected one of aws, ceph, generic`)
}
