package merge

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// chooseFirstCopy returns the request that was stored first for the idempotency key and the
// fields of request, which may be own. Its copies share its ID, so one push decides them all.
func (s *Service) chooseFirstCopy(ctx context.Context, name reponame.Name, request Request, own *repostate.MergeRequest) (*repostate.MergeRequest, error) {
	commands := [][]byte{[]byte(request.Ref), []byte(request.Message), request.Old.Bytes(), strconv.AppendBool(nil, request.IsSquash)}
	for _, source := range request.Sources {
		commands = append(commands, []byte(source.Repository.Name), []byte(source.Revision))
	}
	requestID := repostate.NewRequestID(request.Actor, request.IdempotencyKey, commands...)
	key := keys.GetDerivedKey(name, keys.MergeRequest, fmt.Sprintf("first/%016x", requestID))
	if err := s.store.Create(ctx, key, own.Encode()); !errors.Is(err, objstore.ErrExists) {
		return own, err
	}
	return readRequest(ctx, s.store, key)
}
