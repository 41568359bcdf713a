package merge

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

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
		if err := s.putClockMarker(ctx, target.repo.Name, request.ID); err != nil {
			return nil, err
		}
		if err := s.createFirstCopy(ctx, key, *own); !errors.Is(err, objstore.ErrExists) && !errors.Is(err, objstore.ErrOverwritten) {
			return own, err
		}
		first, err = readRequest(ctx, s.store, key)
	}
	if err != nil {
		return nil, err
	}
	return restoreFirstCopy(first, own, request), nil
}

// encodeFirstCopy omits the messages and authors, because the key outlives a purge, and every copy has them.
func encodeFirstCopy(request repostate.MergeRequest) []byte {
	request.Message, request.Sources = "", slices.Clone(request.Sources)
	for index := range request.Sources {
		request.Sources[index].Message, request.Sources[index].Author = "", ""
	}
	return request.Encode()
}

// restoreFirstCopy completes first, which was read from the store, with the fields of request and of own, its stored form.
func restoreFirstCopy(first, own *repostate.MergeRequest, request Request) *repostate.MergeRequest {
	first.Method, first.Message, first.Credential = own.Method, own.Message, own.Credential
	for index := range first.Sources {
		first.Sources[index].Message, first.Sources[index].Author = request.Sources[index].Message, request.Sources[index].Author
	}
	return first
}

// putClockMarker records that the store's clock may be behind, so that collection keeps a first copy of name after its correction.
func (s *Service) putClockMarker(ctx context.Context, name reponame.Name, requestID repostate.RequestID) error {
	latestTime := s.clock.ReadLatestTime()
	if latestTime.Sub(s.clock.ReadTime()) <= objstore.MaxClockSkew {
		return nil
	}
	return objstore.PutShared(ctx, s.store, keys.GetClockMarkerKey(name, latestTime, uint64(requestID)), objstore.NewBody(nil))
}

func (s *Service) createFirstCopy(ctx context.Context, key string, request repostate.MergeRequest) error {
	data, startedAt := encodeFirstCopy(request), time.Now()
	if err := s.store.Create(ctx, key, data); err != nil {
		return err
	}
	return objstore.ConfirmCreate(ctx, s.store, key, data, 2*time.Since(startedAt))
}
