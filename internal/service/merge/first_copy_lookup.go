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
	_, err := readRequest(ctx, s.store, getFirstCopyKey(repo.Name, requestID))
	if errors.Is(err, objstore.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}
