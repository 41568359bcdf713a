package lfs

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/transport/httperror"
)

// git-lfs repeats a failed upload 8 times whatever its status, and stops only at an error in the batch response that precedes each
// attempt. So the bucket holds a refusal by the admission service until one such response, from any instance, has reported it.
// Errors of the store are ignored: without the record, the service decides the upload again.

// refusalLifetime covers the time for which git-lfs may transfer other objects before it repeats an upload.
const refusalLifetime = 2 * time.Minute

// getRefusalPrefix separates subjects, because the service's decision may depend on the actor.
func getRefusalPrefix(request Request) string {
	return keys.GetDerivedKey(request.Repository.Name, keys.LFSRefusal, fmt.Sprintf("%x/", sha256.Sum256([]byte(request.Grant.Subject))))
}

// getRefusalKey hides oid, which is the hash of the refused content.
func getRefusalKey(prefix, oid string) string {
	return fmt.Sprintf("%s%x", prefix, sha256.Sum256([]byte(prefix+oid)))
}

// recordRefusal does nothing unless uploadErr is a refusal by the admission service.
func (h *Handler) recordRefusal(request Request, oid string, uploadErr error) {
	if refusal, found := errors.AsType[repository.AdmissionRefusalError](uploadErr); found {
		_ = h.options.Store.Put(request.Context(), getRefusalKey(getRefusalPrefix(request), oid), objstore.NewBody([]byte(refusal)))
	}
}

// refusalSet holds the recent refusals of one subject's uploads. The zero value is empty.
type refusalSet struct {
	store    objstore.Store
	prefix   string
	isListed map[string]bool
}

// listRefusals sends no request without an admission service.
func (h *Handler) listRefusals(request Request, operation string) refusalSet {
	if operation != OperationUpload || !request.Repository.HasAdmissionHook() {
		return refusalSet{}
	}
	refusals := refusalSet{store: h.options.Store, prefix: getRefusalPrefix(request), isListed: map[string]bool{}}
	page, _ := refusals.store.List(request.Context(), objstore.ListQuery{Prefix: refusals.prefix})
	for _, info := range page.Objects {
		refusals.isListed[info.Key] = request.Repository.Log.StoreClock.ReadTime().Sub(info.ModifiedAt) < refusalLifetime
	}
	return refusals
}

// takeRefusal returns the error for the upload of oid, or nil. It deletes the record, so that the service decides a later push itself.
func (s refusalSet) takeRefusal(ctx context.Context, oid string) *objectError {
	if len(s.isListed) == 0 || !s.isListed[getRefusalKey(s.prefix, oid)] {
		return nil
	}
	key := getRefusalKey(s.prefix, oid)
	message, err := s.store.Get(ctx, key, objstore.Range{})
	if err != nil {
		return nil
	}
	_ = s.store.Delete(ctx, key)
	var described objectError
	described.Code, described.Message = httperror.Describe(repository.AdmissionRefusalError(message))
	return &described
}
