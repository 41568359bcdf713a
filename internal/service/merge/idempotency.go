package merge

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// chooseFirstCopy returns the request that was stored first for requestID, which
// may be own. Its copies share its ID, so one push decides them all.
func (s *Service) chooseFirstCopy(ctx context.Context, name reponame.Name, requestID repostate.RequestID, own *repostate.MergeRequest) (*repostate.MergeRequest, error) {
	key := keys.GetDerivedKey(name, keys.FirstMergeRequest, fmt.Sprintf("%016x", requestID))
	stored := *own
	stored.Message = "" // The key outlives a purge, and every copy has the message.
	if err := s.store.Create(ctx, key, stored.Encode()); !errors.Is(err, objstore.ErrExists) {
		return own, err
	}
	first, err := readRequest(ctx, s.store, key)
	if err != nil {
		return nil, err
	}
	first.Message, first.Credential = own.Message, own.Credential
	return first, nil
}
