package lfs

import (
	"cmp"
	"net/http"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/httperror"
)

const verifyLocksPath = PathPrefix + "/locks/verify"

var errUnsupportedEndpoint = httperror.Errorf(http.StatusNotFound, "only the batch API is supported, without file locking")

// serveVerifyLocks records that the client keeps its objects in this repository, and not on the server of an lfs.url. git-lfs
// sends this request for each ref of a push even if it uploads nothing, and after status 404 in no later push to that URL.
func (h *Handler) serveVerifyLocks(request Request) error {
	if err := request.Grant.Authorize(request.Repository.Name, auth.ScopeWrite); err != nil {
		return err
	}
	if request.Repository.Log.NewCursor().State.LargeObjects.Len() > 0 { // Every push is checked.
		return errUnsupportedEndpoint
	}
	var body struct {
		Ref struct {
			Name string `json:"name"`
		} `json:"ref"`
	}
	if err := h.decodeBody(request.Request, &body, func(error) error { return errUnsupportedEndpoint }); err != nil {
		return err
	}
	state, err := syncState(request, OperationUpload)
	if target, isRenamed := repository.GetRenameTarget(err); isRenamed {
		request.Repository = request.OpenRepository(target)
		state, err = syncRenameTarget(request, OperationUpload)
	}
	if err != nil {
		return err
	}
	ctx, log := request.Context(), request.Repository.Log
	ref, err := log.GetRef(ctx, state, body.Ref.Name)
	if err == nil {
		err = log.MarkLFSClient(ctx, repolog.LFSPush{Subject: request.Grant.Subject, RefName: body.Ref.Name, OldID: ref.ID, Slot: state.Slot})
	}
	return cmp.Or(err, errUnsupportedEndpoint)
}
