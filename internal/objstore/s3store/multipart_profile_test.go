package s3store

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestNamedProfileFindsTheUploadsThatMinIOHasForgottenBehindAProxy(t *testing.T) {
	server := &restartedMinIO{}
	proxy := httptest.NewServer(withKeyDigest(func(response http.ResponseWriter, request *http.Request) {
		recorder := httptest.NewRecorder()
		server.ServeHTTP(recorder, request)
		response.Header().Set("ETag", "etag")
		response.WriteHeader(recorder.Code)
		_, _ = recorder.Body.WriteTo(response)
	}))
	defer proxy.Close()
	for _, profile := range []objstore.Profile{objstore.MinIOProfile, objstore.PatchedMinIOProfile} {
		options := getTestOptions(proxy.URL)
		options.ProfileName = profile.Name
		store, err := newClient(t.Context(), options)
		require.NoError(t, err)
		server.isCrashed.Store(true)
		require.Error(t, store.Put(t.Context(), "uploads/crashed", objstore.NewBody(make([]byte, multipartThreshold+1))))
		server.isCrashed.Store(false)

		_, err = store.AbortMultipartUploads(t.Context(), "uploads/", objstore.SelectAllUploads)

		require.NoError(t, err)
		assert.False(t, server.hasUpload.Load(), profile.Name)
	}
}
