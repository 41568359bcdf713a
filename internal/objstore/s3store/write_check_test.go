package s3store

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestFailedWriteCheckAbortsAMultipartUpload(t *testing.T) {
	const partCount = 3
	var minio restartedMinIO
	var receivedPartCount atomic.Int64
	store := newTestClient(t, func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("partNumber") {
			receivedPartCount.Add(1)
		} else if request.URL.Query().Has("uploadId") {
			assert.Equal(t, http.MethodDelete, request.Method)
		}
		minio.ServeHTTP(response, request)
	})
	errRevoked := errors.New("the token is revoked")
	ctx := objstore.WithWriteCheck(t.Context(), func() error {
		if receivedPartCount.Load() == partCount {
			return errRevoked
		}
		return nil
	})
	require.ErrorIs(t, store.Put(ctx, "uploads/a", objstore.NewBody(make([]byte, partCount*minPartSize))), errRevoked)
	assert.False(t, minio.hasUpload.Load())
}
