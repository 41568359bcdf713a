package merge

import (
	"cmp"
	"context"
	"io"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// Branch gives a merge queue the steps of a merge call, on one state of one branch. It is not safe for concurrent use.
type Branch struct {
	service *Service
	target  *target
}

// OpenBranch returns the branch request.Ref in state. Its pushes have the actor and the access check of request.
func (s *Service) OpenBranch(ctx context.Context, repo *repository.Repository, state *repostate.State, request Request) (*Branch, error) {
	branch := &Branch{service: s, target: s.newTarget(ctx, repo, request)}
	return branch, branch.target.setState(ctx, state)
}

// GetState returns the state on which the pushes of b depend. ResolveRequest may advance it.
func (b *Branch) GetState() *repostate.State { return b.target.state }

// ResolveRequest resolves the sources of request, copies those of forks, and applies the checks that precede a merge. write is that of request.
func (b *Branch) ResolveRequest(ctx context.Context, write *commit.Write, request Request) (*repostate.MergeRequest, error) {
	resolved, err := b.service.newStoredRequest(b.target, request, write.GetObservedSlot())
	if err != nil {
		return nil, err
	}
	if request.ID != 0 {
		if err := b.target.admitRequestKey(ctx); err != nil {
			return nil, err
		}
	}
	err = b.target.resolveRequest(ctx, write, request, resolved)
	return resolved, cmp.Or(err, repoadmin.CheckVerdict(b.target.repo.Name, resolved.Refusal), authorizeDeletions(resolved.Sources, request.AuthorizeDeletion))
}

// Chain holds the results of consecutive merges, which no ref reaches yet.
type Chain struct {
	// Results has one element for each of the leading requests that fit one pack.
	Results []Result
	// TrustedBranches is nil unless denied paths were checked.
	TrustedBranches *repostate.TrustedBranches
}

// BuildChain merges the only source of each request, the first into base, and writes the new objects to packOutput.
// maxPathBytes bounds the paths of each conflict.
func (b *Branch) BuildChain(ctx context.Context, base object.ID, requests []*repostate.MergeRequest, maxPathBytes int, packOutput io.Writer) (chain Chain, _ error) {
	err := b.target.runBatch(ctx, base, nil, requests, packOutput, func(ctx context.Context, built *batch) error {
		chain = Chain{}
		for index := 0; index < len(requests) && !built.isFull(); index++ {
			merged, err := built.applyWithinLimits(ctx, requests[index], requests[index].Sources[0])
			if err != nil {
				return err
			}
			result := repostate.MergeResult{Status: merged.status, Tip: built.tip}
			chain.Results = append(chain.Results, Result{MergeResult: result, Conflict: merged.truncateConflict(new(maxPathBytes))})
		}
		chain.TrustedBranches = built.trustedBranches
		return nil
	})
	return chain, err
}

// ListWithdrawals returns a verdict for the only source of each request. It rejects one that was deleted or rewritten.
func (b *Branch) ListWithdrawals(ctx context.Context, requests []*repostate.MergeRequest) ([]repostate.Verdict, error) {
	sources, err := readSourceRefs(ctx, newRefHistory(b.target), requests)
	if err != nil {
		return nil, err
	}
	return sources.listWithdrawals(ctx, requests)
}

func (s *sourceRefs) listWithdrawals(ctx context.Context, requests []*repostate.MergeRequest) (verdicts []repostate.Verdict, err error) {
	verdicts = make([]repostate.Verdict, len(requests))
	for index := 0; err == nil && index < len(requests); index++ {
		verdicts[index], err = s.checkWithdrawal(ctx, requests[index], requests[index].Sources[0])
	}
	return verdicts, err
}

// CommitMerges commits the push that planPush returns for the result of ListWithdrawals. If that push
// has Merges, the log rejects it once one of the merged sources is withdrawn, also in another repository.
func (b *Branch) CommitMerges(ctx context.Context, requests []*repostate.MergeRequest, planPush func(withdrawals []repostate.Verdict) (ingest.Request, error)) (err error) {
	sources, noticeKeys, err := b.target.readSourcesAfterNotices(ctx, newRefHistory(b.target), requests)
	defer func() { b.target.deleteNotices(ctx, noticeKeys, err) }()
	if err != nil {
		return err
	}
	withdrawals, err := sources.listWithdrawals(ctx, requests)
	if err != nil {
		return err
	}
	push, err := planPush(withdrawals)
	if err != nil {
		return err
	}
	if push.Merges != nil {
		push.Merges.RequiredRefs = sources.listRequiredRefs(push.Merges.Outcomes)
	}
	_, err = b.CommitPush(ctx, push)
	return err
}

// CommitPush commits request if its refs have not changed since the state of b. A rejection is a *repoadmin.RejectionError.
func (b *Branch) CommitPush(ctx context.Context, request ingest.Request) (repolog.Result, error) {
	request.SelectLeases = ignoreLeases
	return b.target.commitPush(ctx, request)
}

// MayDeleteSource reports whether the branch of source may be deleted after its merge. observedSlot is that of its request.
func (b *Branch) MayDeleteSource(ctx context.Context, source repostate.MergeSource, observedSlot uint64) (bool, error) {
	if !isLocalBranch(source) {
		return false, nil
	}
	ref, err := b.target.repo.Log.Refs.GetRef(ctx, b.target.state, source.Ref)
	return b.target.mayDeleteSource(source, ref, observedSlot), err
}

// GetRefusal returns the rejection that err, from a method of a Branch, stands for. It returns the zero Verdict for a fault.
func GetRefusal(err error) repostate.Verdict { return getRefusal(err) }
