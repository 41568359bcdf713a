package s3store

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestWriteWithAnyVersionIDShowsVersioning(t *testing.T) {
	for versionID, expected := range map[string]bool{"": false, "null": true, "3HL4kqtJ": true} {
		store := newTestClient(t, func(response http.ResponseWriter, _ *http.Request) {
			response.Header().Set("ETag", "d41d8cd98f00b204e9800998ecf8427e")
			response.Header().Set("X-Amz-Version-Id", versionID)
		})
		ctx, isVersioned := objstore.DetectVersioning(t.Context())
		require.NoError(t, store.Put(ctx, "key", objstore.NewBody(nil)))
		assert.Equal(t, expected, isVersioned.Load(), versionID)
	}
}
