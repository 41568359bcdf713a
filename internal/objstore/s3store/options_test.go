package s3store

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestEveryNewObjectHasTheEncryptionHeader(t *testing.T) {
	for _, test := range []struct{ encryption, keyID, expected string }{
		{"", "", ""}, {"SSE-S3", "", "AES256"}, {"sse-kms", "", "aws:kms"}, {"", "alias/git", "aws:kms"},
	} {
		client := newTestClient(t, func(response http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			algorithm := request.Header.Get("X-Amz-Server-Side-Encryption")
			if request.URL.Query().Has("uploadId") {
				assert.Empty(t, algorithm, request.URL)
			} else {
				assert.Equal(t, test.expected, algorithm, request.URL)
				assert.Equal(t, test.keyID, request.Header.Get("X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id"))
			}
			response.Header().Set("ETag", `"opaque"`)
			if request.URL.Query().Has("uploads") {
				fmt.Fprint(response, "<InitiateMultipartUploadResult><UploadId>id</UploadId></InitiateMultipartUploadResult>")
			} else if request.Method == http.MethodPost {
				fmt.Fprint(response, "<CompleteMultipartUploadResult></CompleteMultipartUploadResult>")
			}
		})
		var err error
		client.encryptionHeader, err = buildEncryptionHeader(test.encryption, test.keyID)
		require.NoError(t, err)
		require.NoError(t, client.Create(t.Context(), "slot", nil))
		require.NoError(t, client.Put(t.Context(), "small", objstore.NewBody(nil)))
		require.NoError(t, client.Put(t.Context(), "large", objstore.NewBody(make([]byte, multipartThreshold+1))))
	}
}

func TestInvalidOptionsAreNamed(t *testing.T) {
	for expected, modify := range map[string]func(*Options){
		"unknown S3 encryption":        func(options *Options) { options.Encryption = "sse-c" },
		"needs the encryption sse-kms": func(options *Options) { options.Encryption, options.KMSKeyID = "sse-s3", "key" },
		"control character":            func(options *Options) { options.KMSKeyID = "two\nlines" },
		"unknown S3 addressing":        func(options *Options) { options.Addressing = "dns" },
		"has an IP address":            func(options *Options) { options.Addressing = "virtual-hosted" },
	} {
		options := getTestOptions("http://127.0.0.1:1")
		modify(&options)
		_, err := Open(t.Context(), options)
		assert.ErrorContains(t, err, expected)
	}
}

func TestVirtualHostedRequestsAndURLsNameTheBucketInTheHost(t *testing.T) {
	pathStyle := newTestClient(t, func(response http.ResponseWriter, request *http.Request) {
		assert.Equal(t, "bucket.store.test:9000/git/key", request.Host+request.URL.Path)
		response.Header().Set("ETag", `"opaque"`)
	})
	options := getTestOptions("http://store.test:9000/")
	options.URL, options.Addressing = "s3://bucket/git", "virtual-hosted"
	signer, err := NewURLSigner(t.Context(), options)
	require.NoError(t, err)
	signer.client.transport = pathStyle.transport // It connects to the test server, whatever the host.
	require.NoError(t, signer.client.Create(t.Context(), "key", nil))
	signedURL, err := signer.SignURL(t.Context(), "key", minCredentialLifetime)
	require.NoError(t, err)
	assert.Contains(t, signedURL, "http://bucket.store.test:9000/git/key?")
}

func TestRetryAvoidsTheFailedConnection(t *testing.T) {
	for _, test := range []struct {
		status   int
		code     string
		expected error
	}{
		{500, "InternalError", nil},
		{503, "ServiceUnavailable", nil},
		{400, "RequestTimeout", nil},
		{200, "InternalError", nil},
		{503, "SlowDown", objstore.ErrThrottled},
		{400, "KMS.ThrottlingException", objstore.ErrThrottled},
		{400, "ThrottlingException", objstore.ErrThrottled},
	} {
		for _, size := range []int{1, maxBufferedBody + 1} {
			var firstRequest sync.Once
			var failingAddress string
			client := newTestClient(t, func(response http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				response.Header().Set("ETag", `"opaque"`)
				if firstRequest.Do(func() { failingAddress = request.RemoteAddr }); request.RemoteAddr == failingAddress {
					writeError(response, test.status, test.code)
				}
			})
			require.ErrorIs(t, client.Create(t.Context(), "key", make([]byte, size)), objstore.ErrTransient)
			require.ErrorIs(t, client.Create(t.Context(), "key", make([]byte, size)), test.expected, "%s, %d bytes", test.code, size)
		}
	}
}
