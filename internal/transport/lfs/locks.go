package lfs

import (
	"cmp"
	"net/http"

	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/httperror"
)

const verifyLocksPath = PathPrefix + "/locks/verify"

var errUnsupportedEndpoint = httperror.Errorf(http.StatusNotFound, "only the batch API is supported, without file locking")

// serveVerifyLocks records that the client keeps its objects in this repository, and not on the server of an lfs.url. git-lfs
// sends this request before a push even if it uploads nothing, and after status 404 never again for that URL.
func serveVerifyLocks(request Request) error {
	if err := request.Grant.Authorize(request.Repository.Name, auth.ScopeWrite); err != nil {
		return err
	}
	if request.Repository.Log.NewCursor().State.LargeObjects.Len() > 0 { // Every push is checked.
		return errUnsupportedEndpoint
	}
	return cmp.Or(request.Repository.Log.MarkLFSClient(request.Context(), request.Grant.Subject, false), errUnsupportedEndpoint)
}
