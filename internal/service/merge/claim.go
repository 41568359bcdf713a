package merge

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxClaimAge separates the claims of a key from those of its earlier use, whose first copy was kept for an hour.
const maxClaimAge = 45 * time.Minute

// confirmationSuffix follows the key of a claim that a listing has shown alone. That key holds the claimed request.
const confirmationSuffix = ".confirmed"

// claimFirstCopy returns the request by which all copies of request answer: first, unless the store has lost or overwritten another first copy.
// Each call writes its claim before it lists, so at most one claim is ever listed alone. No call answers before that one is confirmed.
func (s *Service) claimFirstCopy(ctx context.Context, target *target, request Request, first *repostate.MergeRequest) (*repostate.MergeRequest, error) {
	if profile := s.store.GetProfile(); !profile.MayOverwrite && !profile.MayLoseWrites {
		return first, nil
	}
	prefix := keys.GetDerivedKey(target.repo.Name, keys.FirstMergeRequest, fmt.Sprintf("claims/%016x/", getCopyGroupID(first.ID)))
	ownKey := fmt.Sprintf("%s%012x-%x", prefix, int64(first.CreatedAt), first.ID)
	if err := s.store.Put(ctx, ownKey, objstore.NewBody(nil)); err != nil {
		return nil, err
	}
	oldest, hasOtherClaim := repostate.NewTimestamp(first.CreatedAt.ToTime().Add(-maxClaimAge)), false
	for info, err := range objstore.ListAll(ctx, s.store, objstore.ListQuery{Prefix: prefix, StartAfter: fmt.Sprintf("%s%012x", prefix, int64(oldest))}) {
		switch {
		case err != nil:
			return nil, err
		case info.Key == ownKey+confirmationSuffix:
			return first, nil
		case strings.HasSuffix(info.Key, confirmationSuffix):
			confirmed, err := readRequest(ctx, s.store, info.Key)
			if err != nil {
				return nil, markOutcomeUnknown(err)
			}
			return restoreFirstCopy(confirmed, first, request), nil
		}
		hasOtherClaim = hasOtherClaim || info.Key != ownKey
	}
	if hasOtherClaim {
		return nil, markOutcomeUnknown(errors.New("the store has overwritten the first copy of the request"))
	}
	return first, s.store.Put(ctx, ownKey+confirmationSuffix, objstore.NewBody(encodeFirstCopy(*first)))
}
