package merge

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// MergeForHolder merges the queue of lease.Ref if that has the pending request of lease.Holder. A write that has long waited for the
// lease calls it, because the holder's instance may be the only slow one. That instance renews the lease until its attempt ends, so
// isDecided tells the write that the log has the holder's outcome. checkCredential is that of a Request.
func (s *Service) MergeForHolder(
	ctx context.Context, repo *repository.Repository, lease repostate.RefLease, checkCredential CredentialCheck,
) (isDecided bool, _ error) {
	target := s.newTarget(ctx, repo, Request{Ref: lease.Ref, IsRefLimited: true, CheckCredential: checkCredential})
	if err := target.syncState(ctx); err != nil {
		return false, err
	}
	call := s.newQueuedCall(newRefHistory(target), &repostate.MergeRequest{}, nil)
	_, isDuplicate := s.takeovers.LoadOrStore(call.queue.prefix, struct{}{})
	if !isDuplicate {
		defer s.takeovers.Delete(call.queue.prefix)
	}
	isHolder := func(request *repostate.MergeRequest) bool { return request.ID == lease.Holder }
	for {
		if err := call.readOtherRequests(ctx); err != nil { // The history then covers every listed request.
			return false, err
		}
		requests, err := call.selectRequests(ctx)
		if err != nil || !slices.ContainsFunc(requests, isHolder) || isDuplicate {
			return call.history.isDecided(repostate.MergeRequestHeader{ID: lease.Holder}), err
		}
		target.actor = requests[slices.IndexFunc(requests, isHolder)].Actor // A batch that merges nothing has no other actor.
		merges, _, err := target.commitRequests(ctx, call.history, requests, ignoreLeases, nil)
		if err == nil {
			call.queue.deleteRequests(ctx, requests[:len(merges.Outcomes)]...)
		} else if code := getRefusal(err).Code; code != repostate.Stale && code != repostate.Superseded {
			return false, err
		}
		if err := target.syncState(ctx); err != nil {
			return false, err
		}
	}
}
