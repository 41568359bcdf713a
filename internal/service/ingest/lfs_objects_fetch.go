package ingest

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
)

// LFSFetcher adds to a repository those of the Git LFS objects in sizeByOID that it can obtain.
type LFSFetcher func(ctx context.Context, sizeByOID map[string]int64) error

// unfetchedLFSObjectsError ends the validation of a push with Request.stopsAtMissingLFSObjects.
type unfetchedLFSObjectsError struct{ sizeByOID map[string]int64 }

func (*unfetchedLFSObjectsError) Error() string {
	return "the pack has pointers to absent Git LFS objects"
}

// PushWithLFSObjects is Push for a pack from another server, whose sender uploads no Git LFS objects. If the otherwise valid pack has
// pointers to absent ones, it calls fetchObjects and starts again, so that it holds no memory meanwhile. request.Pack is nil or an *io.SectionReader.
// A nil fetchObjects makes it Push.
func (s *Service) PushWithLFSObjects(ctx context.Context, repo *repository.Repository, request Request, fetchObjects LFSFetcher) (repolog.Result, error) {
	request.stopsAtMissingLFSObjects = request.Pack != nil && fetchObjects != nil
	result, err := s.Push(ctx, repo, request)
	unfetched, found := errors.AsType[*unfetchedLFSObjectsError](err)
	if !found {
		return result, err
	}
	if err := fetchObjects(ctx, unfetched.sizeByOID); err != nil {
		return repolog.Result{}, err
	}
	request.stopsAtMissingLFSObjects = false
	return s.Push(ctx, repo, request)
}

// reportUnfetchedLFSObjects covers every received pointer at any path, because a later fetch does not receive it again.
func (c lfsObjectCheck) reportUnfetchedLFSObjects(ctx context.Context) error {
	pointers, err := c.findMissingPointers(ctx, func(_ context.Context, ids []object.ID) ([]object.ID, error) { return ids, nil })
	sizeByOID := map[string]int64{}
	for _, pointer := range pointers {
		if pointer.size > 0 {
			sizeByOID[pointer.oid] = pointer.size
		}
	}
	if err != nil || len(sizeByOID) == 0 {
		return err
	}
	return &unfetchedLFSObjectsError{sizeByOID}
}
