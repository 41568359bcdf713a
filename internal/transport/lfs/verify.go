package lfs

import (
	"io"
	"net/http"
	"time"

	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/transport/httperror"
)

// verifyAction names the request with which a client confirms an upload. It is
// also the query parameter that marks an upload which will be confirmed.
const verifyAction = "verify"

const maxStatusDelay = 20 * time.Second

// runWithKeepalive keeps the connection active during work, since git-lfs
// abandons one that is silent for 30 s. The first keepalive sends status 200.
// git-lfs ignores a failure after that, and learns it from serveVerify.
// So delaysStatus sends none for maxStatusDelay, which lets the message of a refusal reach the user.
func runWithKeepalive(response http.ResponseWriter, delaysStatus bool, work func() error) error {
	// nginx would otherwise buffer keepalives.
	response.Header().Set("X-Accel-Buffering", "no")
	hasResponded, startedAt := false, time.Now()
	stopKeepalive := protocol.StartKeepalive(protocol.DefaultKeepaliveInterval, func() error {
		if delaysStatus && time.Since(startedAt) < maxStatusDelay {
			return nil
		}
		hasResponded = true
		if _, err := io.WriteString(response, "\n"); err != nil {
			return err
		}
		return protocol.FlushOutput(response)
	})
	defer stopKeepalive() // Also if work panics.
	err := work()
	stopKeepalive()
	if err != nil && hasResponded {
		httperror.Record(response, err)
		panic(http.ErrAbortHandler)
	}
	return err
}

// serveVerify succeeds only if the repository's log registers the object, and the store has it.
func (h *Handler) serveVerify(request Request) error {
	// git-lfs would take status 422 for success.
	describeInvalid := func(err error) error {
		return httperror.Errorf(http.StatusBadRequest, "invalid verify request: %s", err.Error())
	}
	var uploaded pointer
	if err := h.decodeBody(request.Request, &uploaded, describeInvalid); err != nil {
		return err
	}
	if oid := request.Grant.TransferOID; oid != "" && oid != uploaded.OID {
		return errOtherTransfer
	}
	state, err := syncState(request, OperationUpload)
	if target, isRenamed := repository.GetRenameTarget(err); isRenamed { // git-lfs does not repeat the batch request after a failed verification.
		request.Repository, request.Grant = request.OpenRepository(target), request.Grant.WithTokenRepositories()
		state, err = syncRenameTarget(request, OperationDownload)
	}
	if err != nil {
		return err
	}
	needsUpload, err := h.checkObject(state, OperationUpload, uploaded, request.Grant.Limits)
	if err != nil {
		return describeInvalid(err)
	}
	if !needsUpload {
		needsUpload, err = h.isLost(request.Context(), state, uploaded.OID)
	}
	if needsUpload {
		return httperror.Errorf(http.StatusNotFound, "the upload of object %s did not complete; push again", uploaded.OID)
	}
	return err
}
