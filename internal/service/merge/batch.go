package merge

import (
	"context"
	"fmt"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
	"github.com/veltrane/packlog/internal/service/commitbuilder"
)

const (
	// maxBatchSize is the size of the new objects from which a batch takes no further request.
	maxBatchSize = 32 << 20
	// maxRequestSize is the size of the new objects, or of the trees that one source reads, at which a request fails.
	maxRequestSize = 128 << 20
)

var errTooLarge = fmt.Errorf("merged trees and files exceed the limit of %d bytes; send fewer sources per request", maxRequestSize)

// batch is a chain of new commits on top of a ref, one for each merged source.
type batch struct {
	*commitMerger
	refName  string
	tip      object.ID
	head     mergeHead
	outcomes []repostate.MergeOutcome
	// mergeSlotByCommit is that of the refHistory.
	mergeSlotByCommit map[object.ID]uint64
}

func newBatch(ctx context.Context, merger *commitMerger, ref repostate.Ref) (*batch, error) {
	head, err := merger.readHead(ctx, ref.ID)
	return &batch{commitMerger: merger, refName: ref.Name, tip: ref.ID, head: head}, err
}

// buildBatch merges the first request into tip, and as many further ones as fit.
func buildBatch(ctx context.Context, merger *commitMerger, history *refHistory, requests []*repostate.MergeRequest) (b *batch, err error) {
	ref := history.target.ref
	merger.prefetchSources(ctx, ref.ID, requests)
	if b, err = newBatch(ctx, merger, ref); err != nil {
		return nil, err
	}
	b.mergeSlotByCommit = history.mergeSlotByCommit
	for index := 0; err == nil && index < len(requests) && b.stage.GetByteCount() < maxBatchSize; index++ {
		err = b.addRequest(ctx, requests[index])
	}
	return b, err
}

func (b *batch) addRequest(ctx context.Context, request *repostate.MergeRequest) error {
	outcome := repostate.MergeOutcome{RequestID: request.ID, Actor: request.Actor, Refusal: request.Refusal}
	for _, source := range request.Sources {
		status, err := b.addSource(ctx, request, source)
		if err != nil {
			return fmt.Errorf("merge %s: %w", source.Commit, err)
		}
		outcome.Results = append(outcome.Results, repostate.MergeResult{Status: status, Tip: b.tip})
		outcome.Sources = append(outcome.Sources, repostate.MergedSource{Commit: source.Commit, Ref: source.Ref})
	}
	b.outcomes = append(b.outcomes, outcome)
	return nil
}

func (b *batch) addSource(ctx context.Context, request *repostate.MergeRequest, source repostate.MergeSource) (repostate.MergeStatus, error) {
	if b.mergeSlotByCommit[source.Commit] > request.ObservedSlot { // Merging it again could undo the revert of a squash.
		return repostate.UpToDate, nil
	}
	admission.Yield(ctx)
	merged, err := b.mergeIntoHead(ctx, b.head, source.Commit)
	if err != nil || merged.status != repostate.Merged {
		return merged.status, err
	}
	if request.IsSquash && merged.tree == b.head.tree {
		return repostate.UpToDate, nil
	}
	commit, err := commitbuilder.NewCommitHeaders(describeCommit(request, b.refName, source))
	if err != nil {
		return 0, err
	}
	commit.Tree, commit.Parents = merged.tree, []object.ID{b.tip}
	unstored := revwalk.UnstoredCommit{Time: commit.GetCommitTime()}
	if !request.IsSquash {
		commit.Parents, unstored.SecondParent = append(commit.Parents, source.Commit), source.Commit
	}
	b.tip = b.stage.AddObject(object.TypeCommit, object.EncodeCommit(commit))
	b.head.addCommit(merged.tree, unstored)
	return repostate.Merged, nil
}
