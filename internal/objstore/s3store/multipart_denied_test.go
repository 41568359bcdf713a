package s3store

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestDeniedListingOrAbortOfUploadsNamesThePermissions(t *testing.T) {
	for _, deniedMethod := range []string{http.MethodGet, http.MethodDelete} {
		store := newTestClient(t, func(response http.ResponseWriter, request *http.Request) {
			if request.Method == deniedMethod {
				writeError(response, http.StatusForbidden, "AccessDenied")
				return
			}
			_, _ = io.WriteString(response, "<ListMultipartUploadsResult><Upload><Key>git/key</Key><UploadId>1</UploadId>"+
				"<Initiated>2020-01-01T00:00:00Z</Initiated></Upload></ListMultipartUploadsResult>")
		})
		_, err := store.AbortMultipartUploads(t.Context(), "", func(string, time.Time) bool { return true })
		require.ErrorIs(t, err, objstore.ErrMultipartCleanupDenied, deniedMethod)
	}
}
