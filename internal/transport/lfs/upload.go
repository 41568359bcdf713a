package lfs

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/writelimit"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/httperror"
)

// serveUpload verifies the content before it stores anything, so that a key
// only ever holds the bytes that its name promises.
func (h *Handler) serveUpload(response http.ResponseWriter, request Request, oid string) error {
	if err := request.Grant.Authorize(request.Repository.Name, auth.ScopeWrite); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	precondition := request.Repository.Committer.BindPrecondition(ctx, request.Arrival)
	body := precondition.WatchBody(request.Body) // It also covers the wait for the write rate.
	if err := h.options.WriteRates.AdmitUpload(ctx, request.Grant.GetWritePolicy()); err != nil {
		return err
	}
	if err := h.checkSize(request.Grant.Limits, oid, request.ContentLength); err != nil {
		return err
	}
	spool := pack.NewRequestSpool(request.Context(), h.options.SpoolDirectory)
	defer spool.Close()
	if err := h.copyVerified(spool, body, oid, request.Grant.Limits); err != nil {
		return err
	}
	storeObject := func() error {
		err := h.addObject(request, precondition, oid, spool.NewReader())
		h.recordRefusal(request, oid, err)
		return err
	}
	if request.URL.Query().Has(verifyAction) {
		return runWithKeepalive(response, request.Repository.HasAdmissionHook(), storeObject)
	}
	return storeObject()
}

func (h *Handler) checkSize(limits writelimit.Limits, oid string, size int64) error {
	if size > h.options.MaxObjectSize {
		return httperror.Errorf(http.StatusRequestEntityTooLarge, "the object exceeds the limit of %d bytes (max-lfs-object-size)", h.options.MaxObjectSize)
	}
	return limits.CheckLFSObjectSize(oid, size)
}

// copyVerified copies body to spool, and fails unless its SHA-256 is oid.
func (h *Handler) copyVerified(spool io.Writer, body io.Reader, oid string, limits writelimit.Limits) error {
	hash := sha256.New()
	size, err := io.Copy(io.MultiWriter(spool, hash), io.LimitReader(body, limits.LimitLFSObjectSize(h.options.MaxObjectSize)+1))
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return httperror.Errorf(http.StatusBadRequest, "the request body is truncated after %d bytes", size)
	} else if err != nil {
		return fmt.Errorf("spool the object: %w", err)
	}
	if err := h.checkSize(limits, oid, size); err != nil {
		return err
	}
	if actual := hex.EncodeToString(hash.Sum(nil)); actual != oid {
		// After status 422, git-lfs neither repeats an upload nor fails the push.
		return httperror.Errorf(http.StatusBadRequest, "the content has SHA-256 %s, expected %s", actual, oid)
	}
	return nil
}

// addObject stores the object and registers it in the log. It creates the repository if the name is free.
func (h *Handler) addObject(request Request, precondition commit.Precondition, oid string, content *io.SectionReader) error {
	ctx, repo := request.Context(), request.Repository
	turn, err := admission.Reserve(ctx, admission.LFSTransfers, 1)
	if err != nil {
		return err
	}
	defer turn.Release()
	state, err := syncState(request, OperationUpload)
	if err != nil {
		return err
	}
	write := repo.Committer.StartWrite(ctx, commit.Request{
		Actor: request.Grant.Subject, Precondition: precondition.WithFreshState(state),
		CheckAccess: func(ctx context.Context) error { return request.Revocations.FinishCheck(ctx, request.Grant) },
	})
	if state.DeletedSlot > write.GetObservedSlot() {
		return httperror.Errorf(http.StatusConflict, "%w", repository.ErrDeletedDuringWrite)
	}
	// A late upload must neither create the repository nor store bytes that a purge has removed.
	operation := newRegistration(request, state, oid, content.Size())
	if err := write.CheckOrder(ctx, &operation); err != nil {
		return err
	}
	if err := repo.AdmitLFSObject(ctx, request.Grant.Subject, oid, content); err != nil {
		return err
	}
	if state, err = createRepositoryIfAbsent(request, write, state); err != nil {
		return err
	}
	for {
		if err := h.storeAndRegister(request, write, state, oid, content); !errors.Is(err, repository.ErrLFSKeyFenced) {
			return err
		}
		state = repo.Log.NewCursor().State
	}
}

// storeAndRegister adds the object to the repository of state. After repository.ErrLFSKeyFenced, nothing is registered.
func (h *Handler) storeAndRegister(request Request, write *commit.Write, state *repostate.State, oid string, content *io.SectionReader) error {
	ctx := request.Context()
	if stored, _ := state.LFSObjects.Get(oid); state.HasUsableLFSObject(oid) && state.DeletedSlot <= write.GetObservedSlot() {
		return h.putObject(request, state.Slot, stored.GetStoreKey(), content) // The store may have lost or damaged its copy.
	}
	// A crash between the object and its registration leaves bytes that no request can read.
	var operation repostate.Operation
	result, err := write.Commit(ctx, func(_ context.Context, minState *repostate.State) (commit.Upload, error) {
		state = cmp.Or(minState, state)
		operation = newRegistration(request, state, oid, content.Size())
		operation.SetObservedSlot(write.GetObservedSlot())
		if err := cmp.Or(checkVerdict(state.EvaluateOperation(&operation)), checkNamespace(request, content.Size())); err != nil {
			return commit.Upload{}, err
		}
		return commit.Upload{Operation: operation}, h.putObject(request, state.Slot, operation.AddLFSObjects.Objects[0].GetStoreKey(), content)
	})
	if err == nil && !result.Verdict.IsAccepted() { // Collection deletes what remains after an error.
		_ = request.Repository.DeleteLateLFSObjects(ctx, h.options.Store, operation.ValidatedAt, operation.AddLFSObjects.Objects...)
	}
	return cmp.Or(err, checkVerdict(result.Verdict))
}

func newRegistration(request Request, state *repostate.State, oid string, size int64) repostate.Operation {
	added := state.NewLFSObject(request.Repository.Name, oid, size)
	return repostate.Operation{
		IsRefLimited: request.Grant.IsRefLimited(), ValidatedAt: state.Slot,
		AddLFSObjects: &repostate.AddLFSObjects{Objects: []repostate.LFSObject{added}},
	}
}

// createRepositoryIfAbsent returns state, or a later one in which this or a concurrent request has taken its free name.
func createRepositoryIfAbsent(request Request, write *commit.Write, state *repostate.State) (*repostate.State, error) {
	if state.Status != repostate.Absent && state.Status != repostate.Deleted {
		return state, nil
	}
	operation := repostate.Operation{
		IsRefLimited: request.Grant.IsRefLimited(), ValidatedAt: state.Slot,
		Create: &repostate.Create{Settings: repostate.Settings{FormatIsUndecided: true}},
	}
	if err := checkVerdict(state.EvaluateOperation(&operation)); err != nil {
		return nil, err
	}
	switch result, err := write.CommitOperation(request.Context(), operation); {
	case err != nil, result.Verdict.Code == repostate.AlreadyExists:
		return result.State, err
	case result.Verdict.Code == repostate.Invalid:
		return nil, httperror.Errorf(http.StatusBadRequest, "%s", result.Verdict.Message)
	default:
		return result.State, checkVerdict(result.Verdict)
	}
}

func checkVerdict(verdict repostate.Verdict) error {
	if verdict.IsAccepted() {
		return nil
	} else if verdict.Code == repostate.Restricted {
		return httperror.Errorf(http.StatusForbidden, "%s", verdict.Message)
	}
	return httperror.Errorf(http.StatusConflict, "%s", verdict.Message)
}

// putObject stores content under key, unless the repository of slot is deleted first.
func (h *Handler) putObject(request Request, slot uint64, key string, content *io.SectionReader) error {
	writer, err := request.Repository.OpenLFSObjectWriter(request.Context(), h.options.Store, slot)
	if err == nil {
		defer writer.Close(request.Context())
		err = writer.PutObject(request.Context(), key, content)
	}
	if errors.Is(err, repository.ErrDeletedDuringWrite) {
		return httperror.Errorf(http.StatusConflict, "%w", repository.ErrDeletedDuringWrite)
	}
	return err
}
