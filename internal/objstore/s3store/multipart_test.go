package s3store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/frame"
)

func TestAbortMultipartUploadsOnAStoreThatTakesAPrefixForAnExactKey(t *testing.T) {
	store := newTestClient(t, func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodDelete {
			assert.Equal(t, "/bucket/git/uploads/a", request.URL.Path)
			response.WriteHeader(http.StatusNoContent)
			return
		}
		fmt.Fprint(response, "<ListMultipartUploadsResult>")
		for _, key := range []string{"git/packs/a", "git/uploads/a", "other/uploads/a", "uploads/a"} {
			if prefix := request.URL.Query().Get("prefix"); prefix == "" || prefix == key {
				fmt.Fprintf(response, "<Upload><Key>%s</Key><UploadId>id</UploadId><Initiated>2020-01-01T00:00:00Z</Initiated></Upload>", key)
			}
		}
		fmt.Fprint(response, "</ListMultipartUploadsResult>")
	})
	count, err := store.AbortMultipartUploads(t.Context(), "uploads/", objstore.SelectAllUploads)
	require.NoError(t, err)
	assert.Equal(t, 1, count)
}

// restartedMinIO stores objects, and lists none of its multipart uploads.
type restartedMinIO struct {
	objects sync.Map
	// isCrashed fails the parts and the abort of an upload, as if its writer had crashed.
	isCrashed, hasUpload atomic.Bool
}

func (m *restartedMinIO) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	query, key := request.URL.Query(), strings.TrimPrefix(request.URL.Path, "/bucket/")
	response.Header().Set("Server", "MinIO")
	response.Header().Set("ETag", "etag")
	switch {
	case query.Has("uploads") && request.Method == http.MethodPost:
		m.hasUpload.Store(true)
		fmt.Fprint(response, "<InitiateMultipartUploadResult><UploadId>id</UploadId></InitiateMultipartUploadResult>")
	case query.Has("uploads"):
		fmt.Fprint(response, "<ListMultipartUploadsResult></ListMultipartUploadsResult>")
	case query.Has("uploadId") && m.isCrashed.Load():
		response.WriteHeader(http.StatusBadRequest)
	case query.Has("uploadId"):
		m.hasUpload.CompareAndSwap(true, request.Method == http.MethodPut)
		fmt.Fprint(response, "<CompleteMultipartUploadResult></CompleteMultipartUploadResult>")
	case query.Has("delete"):
		m.objects.Delete(findText(body, "Key"))
		fmt.Fprint(response, "<DeleteResult></DeleteResult>")
	case query.Has("list-type"):
		fmt.Fprint(response, "<ListBucketResult><IsTruncated>false</IsTruncated>")
		compareKeys := func(left, right any) int { return strings.Compare(fmt.Sprint(left), fmt.Sprint(right)) }
		for _, key := range slices.SortedFunc(maps.Keys(maps.Collect(m.objects.Range)), compareKeys) {
			fmt.Fprintf(response, "<Contents><Key>%s</Key><Size>1</Size><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>", key)
		}
		fmt.Fprint(response, "</ListBucketResult>")
	case request.Method == http.MethodPut:
		m.objects.Store(key, string(body))
	default:
		content, _ := m.objects.Load(key)
		fmt.Fprint(response, content)
	}
}

func TestAbortMultipartUploadsFindsThoseThatMinIOHasForgotten(t *testing.T) {
	server, body := &restartedMinIO{}, objstore.NewBody(make([]byte, multipartThreshold+1))
	server.objects.Store("git/multipart/foreign", "id\nuploads/foreign")
	store := newTestClient(t, server.ServeHTTP)
	require.NoError(t, store.Put(t.Context(), "uploads/complete", body))
	server.isCrashed.Store(true)
	require.Error(t, store.Put(t.Context(), "uploads/crashed", body))
	server.isCrashed.Store(false)

	count, err := store.AbortMultipartUploads(t.Context(), "packs/", objstore.SelectAllUploads)
	require.NoError(t, err)
	assert.Zero(t, count)
	count, err = store.AbortMultipartUploads(t.Context(), "uploads/", objstore.SelectAllUploads)
	require.NoError(t, err)
	assert.Equal(t, 1, count)
	assert.False(t, server.hasUpload.Load())
	assert.Equal(t, map[any]any{"git/multipart/foreign": "id\nuploads/foreign"}, maps.Collect(server.objects.Range))
}

func TestUnreadableUploadRecordDoesNotHideTheOthers(t *testing.T) {
	const unframed = "id\nuploads/crashed"
	unreadableKey := fmt.Sprintf("multipart/%064d.upload", 0)
	for content, expected := range map[string]error{"": frame.ErrDamaged, "id\nuploads/other": frame.ErrDamaged, string(frame.Encode("PLMU", 99, nil)): frame.ErrUnknownVersion} {
		server := &restartedMinIO{}
		server.hasUpload.Store(true)
		server.objects.Store("git/"+unreadableKey, content)
		server.objects.Store(fmt.Sprintf("git/multipart/%x.upload", sha256.Sum256([]byte(unframed))), unframed)
		count, err := newTestClient(t, server.ServeHTTP).AbortMultipartUploads(t.Context(), "uploads/", objstore.SelectAllUploads)
		require.ErrorIs(t, err, objstore.ErrUnreadableUploadRecord)
		require.ErrorIs(t, err, expected)
		require.ErrorContains(t, err, unreadableKey)
		assert.Equal(t, 1, count)
		assert.False(t, server.hasUpload.Load())
	}
}

func TestAbortMultipartUploadsFindsAForgottenOneOfAnEarlierRelease(t *testing.T) {
	server := &restartedMinIO{}
	server.hasUpload.Store(true)
	_, err := newTestClient(t, server.ServeHTTP).AbortMultipartUploads(t.Context(), "uploads/", objstore.SelectAllUploads)
	require.NoError(t, err)
	var violation error
	if server.hasUpload.Load() {
		violation = errors.New("the upload without a record remains")
	}
	knownbug.ExpectFailure(t, violation, "without a record remains")
}
