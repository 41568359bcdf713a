package s3store

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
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
