package merge

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func getFirstCopyKey(name reponame.Name, requestID repostate.RequestID) string {
	return keys.GetDerivedKey(name, keys.FirstMergeRequest, fmt.Sprintf("%016x", requestID))
}

// HasFirstCopy reports whether a copy of the request with requestID is stored, and so decides every later one.
func (s *Service) HasFirstCopy(ctx context.Context, repo *repository.Repository, requestID repostate.RequestID) (bool, error) {
	return hasFirstCopy(ctx, s.store, repo.Name, requestID)
}

func hasFirstCopy(ctx context.Context, store objstore.Store, name reponame.Name, requestID repostate.RequestID) (bool, error) {
	_, err := readRequest(ctx, store, getFirstCopyKey(name, requestID))
	if errors.Is(err, objstore.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// checkNoFirstCopy keeps the copy of a keyed request from storing objects of a fork that the first copy has not asked for,
// possibly in a later repository of the name. chooseRequest returns its error only if the first copy has expired by then.
func (t *target) checkNoFirstCopy(ctx context.Context, request Request) error {
	if request.ID == 0 || request.IsDryRun {
		return nil
	}
	isCopy, err := hasFirstCopy(ctx, t.store, t.repo.Name, request.ID)
	if isCopy {
		return markOutcomeUnknown(errors.New("the first copy of the request has expired"))
	}
	return err
}
