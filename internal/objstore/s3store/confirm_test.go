package s3store

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

const (
	initiateResult = "<InitiateMultipartUploadResult><UploadId>id</UploadId></InitiateMultipartUploadResult>"
	completeResult = "<?xml version=\"1.0\"?>\n  <CompleteMultipartUploadResult><ETag>tag</ETag></CompleteMultipartUploadResult>"
	// internalError has the elements that a successful response has, as the errors InvalidPart and NoSuchUpload do.
	internalError = "<Error><Code>InternalError</Code><UploadId>other</UploadId><ETag>tag</ETag></Error>"
)

var unconfirmedBodies = []string{internalError, internalError[:20], "", "<html>Service unavailable</html>", "<DeleteResult><Error><Key>git/k"}

func TestStatus200WithoutProofOfSuccessIsTransient(t *testing.T) {
	for _, body := range unconfirmedBodies {
		store := newTestClient(t, func(response http.ResponseWriter, _ *http.Request) { fmt.Fprint(response, body) })
		_, getErr := store.Get(t.Context(), "key", objstore.Range{})
		_, listErr := store.List(t.Context(), objstore.ListQuery{})
		_, abortErr := store.AbortMultipartUploads(t.Context(), "", objstore.SelectAllUploads)
		for name, err := range map[string]error{
			"Get": getErr, "List": listErr, "AbortMultipartUploads": abortErr,
			"Put":    store.Put(t.Context(), "key", objstore.NewBody([]byte("data"))),
			"Create": store.Create(t.Context(), "key", []byte("data")),
			"Delete": store.Delete(t.Context(), "key"),
		} {
			assert.ErrorIs(t, err, objstore.ErrTransient, "%s answered with %q", name, body)
		}
	}
}

func TestErrorDocumentWithETagFailsWritesButIsValidContent(t *testing.T) {
	store := newTestClient(t, func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("ETag", "tag")
		fmt.Fprint(response, internalError)
	})
	require.ErrorIs(t, store.Create(t.Context(), "key", []byte("data")), objstore.ErrTransient)
	require.ErrorIs(t, store.abortUpload(t.Context(), "key", "id"), objstore.ErrTransient)
	data, err := store.Get(t.Context(), "key", objstore.Range{})
	require.NoError(t, err)
	assert.Equal(t, internalError, string(data))
}

func TestMultipartUploadRepeatsEachStepThatFailsInsideStatus200(t *testing.T) {
	steps := map[string]*atomic.Int64{"uploads=": {}, "partNumber=2&uploadId=id": {}, "uploadId=id": {}}
	store := newTestClient(t, func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		if requestCount := steps[request.URL.RawQuery]; requestCount != nil {
			requestCount.Add(1)
			if requestCount.Load() == 1 {
				fmt.Fprint(response, internalError)
				return
			}
		}
		response.Header().Set("ETag", "tag")
		fmt.Fprint(response, map[string]string{"uploads=": initiateResult, "uploadId=id": completeResult}[request.URL.RawQuery])
	})
	require.NoError(t, store.Put(t.Context(), "key", objstore.NewBody(make([]byte, multipartThreshold+1))))
	for query, requestCount := range steps {
		assert.EqualValues(t, 2, requestCount.Load(), query)
	}
}

func TestDeleteAcceptsAnEmptyResult(t *testing.T) {
	for _, body := range []string{`<?xml version="1.0"?><DeleteResult xmlns="a/b/"/>`, `<DeleteResult xmlns="a/b/"></DeleteResult>`} {
		store := newTestClient(t, func(response http.ResponseWriter, _ *http.Request) { fmt.Fprint(response, body) })
		assert.NoError(t, store.Delete(t.Context(), "key"), body)
	}
}

func TestListingMustStateThatItIsComplete(t *testing.T) {
	_, err := parseListing([]byte("<ListBucketResult></ListBucketResult>"), "git/")
	assert.ErrorContains(t, err, "IsTruncated")
}

func TestGetReturnsOnlyTheRequestedRange(t *testing.T) {
	const transient = "transient"
	for _, test := range []struct {
		byteRange                    objstore.Range
		status                       int
		contentRange, body, expected string
	}{
		{objstore.Range{Offset: 2, Length: 3}, 206, "bytes 2-4/10", "234", "234"},
		{objstore.Range{Offset: 2, Length: 3}, 200, "bytes 2-4/10", "234", "234"},
		{objstore.Range{Offset: 2, Length: 3}, 200, "", "0123456789", "234"},
		{objstore.Range{Offset: 2, Length: 3}, 206, "bytes 0-7/10", "01234567", "234"},
		{objstore.Range{Offset: 8, Length: 5}, 206, "bytes 8-9/10", "89", "89"},
		{objstore.Range{Offset: -4, Length: 2}, 206, "bytes 6-9/10", "6789", "67"},
		{objstore.Range{Offset: 10}, 416, "bytes */10", "", ""},
		{objstore.Range{Offset: 2, Length: 3}, 206, "bytes 3-5/10", "345", transient},
		{objstore.Range{Offset: 2, Length: 3}, 206, "bytes 2-3/10", "23", transient},
		{objstore.Range{Offset: 2, Length: 3}, 206, "bytes 2-4/10", "23", transient},
		{objstore.Range{Offset: 2, Length: 3}, 206, "", "234", transient},
		{objstore.Range{Offset: -4}, 206, "bytes 0-3/10", "0123", transient},
		{objstore.Range{}, 206, "bytes 0-3/10", "0123", transient},
		{objstore.Range{}, 204, "", "", transient},
	} {
		store := newTestClient(t, func(response http.ResponseWriter, _ *http.Request) {
			response.Header().Set("ETag", "tag")
			response.Header().Set("Server", EmbeddedServerName)
			response.Header().Set("Content-Range", test.contentRange)
			response.WriteHeader(test.status)
			fmt.Fprint(response, test.body)
		})
		data, err := store.Get(t.Context(), "key", test.byteRange)
		if test.expected == transient {
			require.ErrorIs(t, err, objstore.ErrTransient, "%+v", test)
			continue
		}
		require.NoError(t, err, "%+v", test)
		assert.Equal(t, test.expected, string(data), "%+v", test)
	}
}

func TestObjectThatEndsWithItsConnectionIsTransient(t *testing.T) {
	store := newTestClient(t, func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("ETag", "tag")
		response.Header().Set("Transfer-Encoding", "identity")
		fmt.Fprint(response, strings.Repeat("x", 64<<10))
	})
	_, err := store.Get(t.Context(), "key", objstore.Range{})
	assert.ErrorIs(t, err, objstore.ErrTransient)
}
