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

// chooseFirstCopy returns the request that was stored first for requestID, which
// may be own. Its copies share its ID, so one push decides them all.
func (s *Service) chooseFirstCopy(ctx context.Context, target *target, requestID repostate.RequestID, own *repostate.MergeRequest) (*repostate.MergeRequest, error) {
	key := keys.GetDerivedKey(target.repo.Name, keys.FirstMergeRequest, fmt.Sprintf("%016x", requestID))
	// The read precedes the write, since a store may ignore the condition of Create.
	first, err := readRequest(ctx, s.store, key)
	if errors.Is(err, objstore.ErrNotFound) {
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
	return first, nil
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
