package merge

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/veltrane/packlog/internal/git/object"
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
		stored := *own
		stored.Message = "" // The key outlives a purge, and every copy has the message.
		if err := s.store.Create(ctx, key, wrapIfDecided(&stored, target.state.Format).Encode()); !errors.Is(err, objstore.ErrExists) {
			return own, err
		}
		first, err = readRequest(ctx, s.store, key)
	}
	if err != nil {
		return nil, err
	}
	first = cmp.Or(first.Decided, first)
	first.Message, first.Credential = own.Message, own.Credential
	return first, nil
}

// wrapIfDecided keeps release 0.2.0, which finds outcomes only in the log, from deciding a request with Results again. For that release
// the wrapper is never queued or stale, and its source is never stored, so the answer is an unknown outcome and nothing is applied.
func wrapIfDecided(request *repostate.MergeRequest, format object.Format) *repostate.MergeRequest {
	if len(request.Results) == 0 {
		return request
	}
	wrapper := &repostate.MergeRequest{MergeRequestHeader: request.MergeRequestHeader, Decided: request, RequiresUnchangedRef: true}
	wrapper.ObservedSlot, wrapper.Sources = math.MaxInt64, []repostate.MergeSource{{Commit: format.HashObject(object.TypeCommit, nil)}}
	return wrapper
}
