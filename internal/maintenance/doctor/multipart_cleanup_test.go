package doctor

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/s3store"
)

func TestMultipartCleanupCheckAbortsAnUpload(t *testing.T) {
	for abortStatus, expected := range map[int]error{http.StatusNoContent: nil, http.StatusForbidden: objstore.ErrMultipartCleanupDenied} {
		var listedUpload atomic.Value
		listedUpload.Store("")
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			switch request.Method {
			case http.MethodPost:
				key := strings.TrimPrefix(request.URL.Path, "/bucket/")
				listedUpload.Store("<Upload><Key>" + key + "</Key><UploadId>1</UploadId><Initiated>2020-01-01T00:00:00Z</Initiated></Upload>")
				fmt.Fprint(response, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
			case http.MethodGet:
				fmt.Fprintf(response, "<ListMultipartUploadsResult>%s</ListMultipartUploadsResult>", listedUpload.Load())
			case http.MethodDelete:
				if response.WriteHeader(abortStatus); expected == nil {
					listedUpload.Store("")
				} else {
					fmt.Fprint(response, "<Error><Code>AccessDenied</Code></Error>")
				}
			default:
				t.Errorf("unexpected %s %s", request.Method, request.URL)
			}
		}))
		defer server.Close()
		store, err := s3store.Open(t.Context(), s3store.Options{
			URL: "s3://bucket", Endpoint: server.URL, Region: "test", Credentials: credentials.NewStaticCredentialsProvider("key", "secret", ""), DisableHedging: true,
		})
		require.NoError(t, err)
		_, err = (&examination{store: store, keyPrefix: objstore.NewProbeKeyPrefix()}).checkMultipartCleanup(t.Context())
		require.ErrorIs(t, err, expected)
		assert.Equal(t, expected == nil, listedUpload.Load() == "")
	}
}
