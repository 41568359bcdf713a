package lfs

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/httperror"
)

// serveUpload verifies the content before it stores anything, so that a key
// only ever holds the bytes that its name promises.
func (h *Handler) serveUpload(response http.ResponseWriter, request Request, oid string) error {
	if err := request.Grant.Authorize(request.Repository.Name, auth.ScopeWrite); err != nil {
		return err
	}
	if err := h.checkSize(request.ContentLength); err != nil {
		return err
	}
	ctx, body := request.Repository.Log.WatchBody(request.Context(), request.Body)
	request.Request = request.WithContext(ctx)
	spool := pack.NewRequestSpool(request.Context(), h.options.SpoolDirectory)
	defer spool.Close()
	if err := h.copyVerified(spool, body, oid); err != nil {
		return err
	}
	storeObject := func() error { return h.addObject(request, oid, spool.NewReader()) }
	if request.URL.Query().Has(verifyAction) {
		return runWithKeepalive(response, storeObject)
	}
	return storeObject()
}

func (h *Handler) checkSize(size int64) error {
	if size > h.options.MaxObjectSize {
		return httperror.Errorf(http.StatusRequestEntityTooLarge, "the object exceeds the limit of %d bytes (max-lfs-object-size)", h.options.MaxObjectSize)
	}
	return nil
}

// copyVerified copies body to spool, and fails unless its SHA-256 is oid.
func (h *Handler) copyVerified(spool io.Writer, body io.Reader, oid string) error {
	hash := sha256.New()
	size, err := io.Copy(io.MultiWriter(spool, hash), io.LimitReader(body, h.options.MaxObjectSize+1))
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return httperror.Errorf(http.StatusBadRequest, "the request body is truncated after %d bytes", size)
	} else if err != nil {
		return fmt.Errorf("spool the object: %w", err)
	}
	if err := h.checkSize(size); err != nil {
		return err
	}
	if actual := hex.EncodeToString(hash.Sum(nil)); actual != oid {
		// After status 422, git-lfs neither repeats an upload nor fails the push.
		return httperror.Errorf(http.StatusBadRequest, "the content has SHA-256 %s, expected %s", actual, oid)
	}
	return nil
}

// addObject submits operations until the log registers the object. Each round
// that repeats follows a committed change: the repository's creation, or a step of pruning.
func (h *Handler) addObject(request Request, oid string, content *io.SectionReader) error {
	turn, err := admission.Reserve(request.Context(), admission.LFSTransfers, 1)
	if err != nil {
		return err
	}
	defer turn.Release()
	state, err := syncState(request, OperationUpload)
	if err != nil {
		return err
	}
	if state.DeletedSlot > request.Repository.Log.GetMaxObservedSlot(request.Context()) {
		return httperror.Errorf(http.StatusConflict, "repository was deleted or renamed during the request")
	}
	if verdict, err := request.Repository.Log.CheckNameIsListed(request.Context()); err != nil || !verdict.IsAccepted() {
		return cmp.Or(err, httperror.Errorf(http.StatusBadRequest, "%s", verdict.Message))
	}
	for observedSlot := state.Slot; ; {
		if stored, exists := state.LargeObjects.Get(oid); exists { // The store may have lost or damaged its copy.
			return h.putObject(request, state.Slot, stored.LFSPrefix+oid, content)
		}
		operation, err := h.prepareOperation(request, state, observedSlot, oid, content)
		if err != nil {
			return err
		}
		result, err := request.Repository.Log.Submit(request.Context(), operation, nil)
		if err != nil {
			return err
		}
		state = result.State
		switch code := result.Verdict.Code; {
		case code == repostate.Accepted && operation.AddLargeObjects != nil:
			return nil
		case code == repostate.Accepted, code == repostate.AlreadyExists, code == repostate.Revalidate:
		default:
			if added := operation.AddLargeObjects; added != nil { // Collection deletes what remains after an error.
				_ = request.Repository.DeleteLateLargeObjects(request.Context(), h.options.Store, operation.ValidatedAt, added.Objects...)
			}
			return httperror.Errorf(http.StatusConflict, "%s", result.Verdict.Message)
		}
	}
}

// prepareOperation returns the next step: the creation of the repository, or
// the registration of the object, which it stores first. A crash after that
// leaves an unregistered object, which no request can read.
func (h *Handler) prepareOperation(request Request, state *repostate.State, observedSlot uint64, oid string, content *io.SectionReader) (repostate.Operation, error) {
	operation := repostate.Operation{Actor: request.Grant.Subject, IsRefLimited: request.Grant.IsRefLimited(), ValidatedAt: state.Slot}
	operation.SetObservedSlot(observedSlot)
	added := repostate.LargeObject{OID: oid, Size: content.Size(), LFSPrefix: keys.GetLFSPrefix(request.Repository.Name, state.CreatedSlot)}
	if state.Status == repostate.Absent || state.Status == repostate.Deleted {
		operation.Create = &repostate.Create{Settings: repostate.Settings{FormatIsUndecided: true}}
	} else {
		operation.AddLargeObjects = &repostate.AddLargeObjects{Objects: []repostate.LargeObject{added}}
	}
	if verdict := state.EvaluateOperation(&operation); !verdict.IsAccepted() {
		return operation, httperror.Errorf(http.StatusConflict, "%s", verdict.Message)
	}
	if operation.Create != nil {
		return operation, nil
	}
	return operation, h.putObject(request, state.Slot, added.LFSPrefix+oid, content)
}

// putObject stores content under key, unless the repository of slot is deleted first.
func (h *Handler) putObject(request Request, slot uint64, key string, content *io.SectionReader) error {
	writer, err := request.Repository.OpenLargeObjectWriter(request.Context(), h.options.Store, slot)
	if err == nil {
		defer writer.Close(request.Context())
		err = writer.PutObject(request.Context(), key, content)
	}
	if errors.Is(err, repository.ErrDeletedDuringWrite) {
		return httperror.Errorf(http.StatusConflict, "%w", repository.ErrDeletedDuringWrite)
	}
	return err
}
