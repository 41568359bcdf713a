package s3store

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestDeleteMarkerOfMinIOProvesAbsenceOnlyIfItIsListed(t *testing.T) {
	const ownMarker = "<DeleteMarker><Key>git/a&amp;b</Key></DeleteMarker>"
	for name, test := range map[string]struct {
		serverName, versions string
		hasMarker            bool
		listingStatus        int
		expected             error
	}{
		"deleted key":         {"MinIO", ownMarker, true, http.StatusOK, objstore.ErrNotFound},
		"unreadable key":      {"MinIO", "", true, http.StatusOK, objstore.ErrServerFailure},
		"behind a proxy":      {"proxy", "", true, http.StatusOK, objstore.ErrServerFailure},
		"key that is read":    {"MinIO", "<Version><Key>git/a&amp;b</Key></Version>", true, http.StatusOK, objstore.ErrServerFailure},
		"marker of next key":  {"MinIO", "<DeleteMarker><Key>git/a&amp;bc</Key></DeleteMarker>", true, http.StatusOK, objstore.ErrServerFailure},
		"failed listing":      {"MinIO", "", true, http.StatusServiceUnavailable, objstore.ErrTransient},
		"denied listing":      {"proxy", "", true, http.StatusForbidden, objstore.ErrNotFound},
		"key without marker":  {"MinIO", "", false, http.StatusServiceUnavailable, objstore.ErrNotFound},
		"store without fault": {EmbeddedServerName, "", true, http.StatusServiceUnavailable, objstore.ErrNotFound},
	} {
		store := newTestClient(t, func(response http.ResponseWriter, request *http.Request) {
			response.Header().Set("Server", test.serverName)
			if !request.URL.Query().Has("versions") {
				if test.hasMarker {
					response.Header().Set("X-Amz-Delete-Marker", "true")
				}
				response.WriteHeader(http.StatusNotFound)
				fmt.Fprint(response, "<Error><Code>NoSuchKey</Code></Error>")
				return
			}
			response.WriteHeader(test.listingStatus)
			switch test.listingStatus {
			case http.StatusOK:
				fmt.Fprintf(response, "<ListVersionsResult>%s</ListVersionsResult>", test.versions)
			case http.StatusForbidden:
				fmt.Fprint(response, "<Error><Code>AccessDenied</Code></Error>")
			}
		})
		_, err := store.Get(t.Context(), "a&b", objstore.Range{})
		assert.ErrorIs(t, err, test.expected, name)
	}
}
