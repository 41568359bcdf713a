package lfs

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/writelimit"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/httperror"
)

const (
	// git-lfs sends 100 objects in a batch by default.
	maxBatchObjects = 1000
	maxBatchBytes   = 1 << 20
	basicTransfer   = "basic"
	hashAlgorithm   = "sha256"
	// maxConcurrentChecks bounds the store requests of one batch.
	maxConcurrentChecks = 100
)

// The operations of a batch request and of git-lfs-authenticate.
const (
	OperationDownload = "download"
	OperationUpload   = "upload"
)

type pointer struct {
	OID  string `json:"oid"`
	Size int64  `json:"size"`
}

type batchRequest struct {
	Operation     string    `json:"operation"`
	Transfers     []string  `json:"transfers"`
	Objects       []pointer `json:"objects"`
	HashAlgorithm string    `json:"hash_algo"`
}

type batchResponse struct {
	Transfer      string        `json:"transfer"`
	Objects       []batchObject `json:"objects"`
	HashAlgorithm string        `json:"hash_algo"`
}

type batchObject struct {
	pointer
	Authenticated bool              `json:"authenticated,omitempty"`
	Actions       map[string]Action `json:"actions,omitempty"`
	Error         *objectError      `json:"error,omitempty"`
}

type objectError struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
}

func (h *Handler) serveBatch(response http.ResponseWriter, request Request) error {
	batch, err := h.readBatchRequest(request.Request)
	if err != nil {
		return err
	}
	state, err := authorizeAndSync(request, batch.Operation)
	// git-lfs uses the remote's URL even after git has followed a redirect, and would add its extra headers again to a redirected request.
	if target, isRenamed := repository.GetRenameTarget(err); isRenamed {
		request.Repository = request.OpenRepository(target)
		state, err = syncRenameTarget(request, batch.Operation)
	}
	if err != nil {
		return err
	}
	result := batchResponse{Transfer: basicTransfer, HashAlgorithm: hashAlgorithm, Objects: make([]batchObject, len(batch.Objects))}
	refusals := h.listRefusals(request, batch.Operation)
	var checks errgroup.Group
	checks.SetLimit(maxConcurrentChecks)
	for index, requested := range batch.Objects {
		answer := &result.Objects[index]
		answer.pointer = requested
		needsTransfer, err := h.checkObject(state, batch.Operation, requested, request.Grant.Limits)
		if err == nil && needsTransfer && batch.Operation == OperationUpload {
			err = checkNamespace(request, requested.Size)
		}
		if err != nil {
			answer.Error = &objectError{}
			answer.Error.Code, answer.Error.Message = httperror.Describe(err)
			continue
		}
		checks.Go(panicguard.Wrap(func() (err error) {
			if answer.Error = refusals.takeRefusal(request.Context(), requested.OID); answer.Error != nil {
				return nil
			}
			if !needsTransfer {
				needsTransfer, err = h.isLost(request.Context(), state, requested.OID)
			}
			if needsTransfer {
				answer.Actions, answer.Authenticated, err = h.describeTransfer(request, batch.Operation, requested.OID)
			}
			return err
		}))
	}
	if err := checks.Wait(); err != nil {
		return err
	}
	return writeJSON(response, http.StatusOK, result)
}

// syncRenameTarget first authorizes and admits the request, as the transport has done for the former name.
func syncRenameTarget(request Request, operation string) (*repostate.State, error) {
	if err := request.Grant.Authorize(request.Repository.Name, auth.ScopeRead); err != nil {
		return nil, err
	}
	release, err := request.Repository.Account.AdmitRead(request.Context())
	if err != nil {
		return nil, err
	}
	defer release()
	return authorizeAndSync(request, operation)
}

func getRequiredScope(operation string) auth.Scope {
	if operation == OperationUpload {
		return auth.ScopeWrite
	}
	return auth.ScopeRead
}

func authorizeAndSync(request Request, operation string) (*repostate.State, error) {
	if err := request.Grant.Authorize(request.Repository.Name, getRequiredScope(operation)); err != nil {
		return nil, err
	}
	return syncState(request, operation)
}

func (h *Handler) readBatchRequest(request *http.Request) (*batchRequest, error) {
	var batch batchRequest
	err := h.decodeBody(request, &batch, func(err error) error {
		return httperror.Errorf(http.StatusUnprocessableEntity, "invalid batch request: %w", err)
	})
	switch {
	case len(batch.Objects) > maxBatchObjects:
		return nil, errBatchTooLarge
	case err != nil:
		return nil, err
	case batch.Operation != OperationDownload && batch.Operation != OperationUpload:
		return nil, httperror.Errorf(http.StatusUnprocessableEntity, "invalid operation %.40q: expected download or upload", batch.Operation)
	case len(batch.Transfers) > 0 && !slices.Contains(batch.Transfers, basicTransfer):
		return nil, httperror.Errorf(http.StatusUnprocessableEntity, "only the transfer adapter %q is supported", basicTransfer)
	case batch.HashAlgorithm != "" && batch.HashAlgorithm != hashAlgorithm:
		return nil, httperror.Errorf(http.StatusConflict, "only the hash algorithm %q is supported", hashAlgorithm)
	}
	return &batch, nil
}

// syncState returns the fresh state of the request's repository, unless its grant is revoked.
// An upload may precede the push that creates the repository.
func syncState(request Request, operation string) (*repostate.State, error) {
	if err := request.Revocations.FinishCheck(request.Context(), request.Grant); err != nil {
		return nil, err
	}
	if operation == OperationDownload {
		state, err := request.Repository.SyncExisting(request.Context())
		if state != nil && state.IsImporting && state.LFSObjects.Len() > 0 { // Their uploads were confirmed.
			return state, nil
		}
		return state, err
	}
	state, err := request.Repository.SyncCreatable(request.Context())
	if err == nil && (!state.Exists() || state.IsImporting) {
		err = request.Grant.Limits.CheckCreation(string(request.Repository.Name))
	}
	if err == nil && state.LFSObjects.Len() > 0 { // A registration in state confirms the upload, without a verdict of its own.
		err = request.Repository.Log.Verdicts.AwaitFinalSlot(request.Context(), state.Slot, state.Stamp)
	}
	return state, err
}

func (h *Handler) checkObject(state *repostate.State, operation string, requested pointer, limits writelimit.Limits) (needsTransfer bool, err error) {
	stored, exists := state.LFSObjects.Get(requested.OID)
	switch {
	case !oidSyntax.MatchString(requested.OID) || requested.Size < 0:
		return false, httperror.Errorf(http.StatusUnprocessableEntity, "expected an oid of 64 lower-case hexadecimal digits and a size of at least 0")
	case exists && stored.Size != requested.Size:
		return false, httperror.Errorf(http.StatusUnprocessableEntity, "the object has size %d, not %d", stored.Size, requested.Size)
	case exists:
		return operation == OperationDownload || state.IsLFSObjectCondemned(requested.OID), nil
	case operation == OperationDownload:
		return false, errObjectNotFound
	default:
		return true, h.checkSize(limits, requested.OID, requested.Size)
	}
}

// isLost reports whether the store lacks the end of the object oid, which state registers.
func (h *Handler) isLost(ctx context.Context, state *repostate.State, oid string) (bool, error) {
	stored, _ := state.LFSObjects.Get(oid)
	lastByte, err := h.options.Store.Get(ctx, stored.LFSPrefix+oid, objstore.Range{Offset: max(stored.Size-1, 0), Length: min(stored.Size, 1)})
	if errors.Is(err, objstore.ErrNotFound) || err == nil && stored.Size > 0 && len(lastByte) == 0 {
		return true, nil
	}
	return false, err
}
