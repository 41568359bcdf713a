package merge

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxClaimAge separates the claims of a key from those of its earlier use, whose first copy was kept for an hour.
const maxClaimAge = 45 * time.Minute

// copyGroupID is the prefix of a MergeRequestID. Copies of a keyed request share it, even if the store let each of them be the first.
type copyGroupID uint64

func getCopyGroupID(id repostate.MergeRequestID) copyGroupID {
	return copyGroupID(binary.BigEndian.Uint64(id[:]))
}

func newMergeRequestID(requestID repostate.RequestID) (id repostate.MergeRequestID) {
	_, _ = rand.Read(id[:]) // It never returns an error.
	if requestID != 0 {
		binary.BigEndian.PutUint64(id[:], uint64(requestID))
	}
	return id
}

// chooseRequest returns the request that was stored first for the idempotency key of request, which may be own. Its copies
// share its ID, so one push decides them all. Every answer to a keyed request, a refusal too, follows from that first copy.
// failure, unless nil, means that own is incomplete. It is returned if there is no first copy.
func (s *Service) chooseRequest(ctx context.Context, target *target, request Request, own *repostate.MergeRequest, failure error) (*repostate.MergeRequest, error) {
	if request.ID == 0 {
		return own, failure
	}
	key := getFirstCopyKey(target.repo.Name, request.ID)
	// The read precedes the write, since a store may ignore the condition of Create.
	first, err := readRequest(ctx, s.store, key)
	if errors.Is(err, objstore.ErrNotFound) {
		if failure != nil {
			return nil, failure
		}
		if err := s.createFirstCopy(ctx, key, *own); !errors.Is(err, objstore.ErrExists) && !errors.Is(err, objstore.ErrOverwritten) {
			return own, err
		}
		first, err = readRequest(ctx, s.store, key)
	}
	if err != nil {
		return nil, err
	}
	first = cmp.Or(first.Decided, first)
	first.Method, first.Message, first.Credential = own.Method, own.Message, own.Credential
	for index := range first.Sources {
		first.Sources[index].Message, first.Sources[index].Author = request.Sources[index].Message, request.Sources[index].Author
	}
	return first, nil
}

// claimFirstCopy fails if the store has let another request be the first copy too, and a call may answer by that one.
// Each call writes its claim before it lists, so of two calls with different requests at least one sees the other's.
func (s *Service) claimFirstCopy(ctx context.Context, target *target, first *repostate.MergeRequest) error {
	if !s.store.GetProfile().MayOverwrite {
		return nil
	}
	prefix := keys.GetDerivedKey(target.repo.Name, keys.FirstMergeRequest, fmt.Sprintf("claims/%016x/", getCopyGroupID(first.ID)))
	ownKey := fmt.Sprintf("%s%012x-%x", prefix, int64(first.CreatedAt), first.ID)
	if err := s.store.Put(ctx, ownKey, objstore.NewBody(nil)); err != nil {
		return err
	}
	oldest := repostate.NewTimestamp(first.CreatedAt.ToTime().Add(-maxClaimAge))
	for info, err := range objstore.ListAll(ctx, s.store, objstore.ListQuery{Prefix: prefix, StartAfter: fmt.Sprintf("%s%012x", prefix, int64(oldest))}) {
		if err != nil {
			return err
		}
		if info.Key != ownKey {
			return markOutcomeUnknown(errors.New("the store has overwritten the first copy of the request"))
		}
	}
	return nil
}

func (s *Service) createFirstCopy(ctx context.Context, key string, request repostate.MergeRequest) error {
	// The key outlives a purge, and every copy has the messages and authors.
	request.Message, request.Sources = "", slices.Clone(request.Sources)
	for index := range request.Sources {
		request.Sources[index].Message, request.Sources[index].Author = "", ""
	}
	data, startedAt := request.Encode(), time.Now()
	if err := s.store.Create(ctx, key, data); err != nil {
		return err
	}
	return objstore.ConfirmCreate(ctx, s.store, key, data, 2*time.Since(startedAt))
}
