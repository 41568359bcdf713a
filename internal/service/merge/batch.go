package merge

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb"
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
}

// buildBatch merges the first request into tip, and as many further ones as fit.
func buildBatch(ctx context.Context, merger *commitMerger, ref repostate.Ref, requests []*repostate.MergeRequest) (b *batch, err error) {
	merger.prefetchSources(ctx, ref.ID, requests)
	b = &batch{commitMerger: merger, refName: ref.Name, tip: ref.ID}
	if b.head, err = b.readHead(ctx, ref.ID); err != nil {
		return nil, err
	}
	for index := 0; err == nil && index < len(requests) && b.stage.GetByteCount() < maxBatchSize; index++ {
		err = b.addRequest(ctx, requests[index])
	}
	return b, err
}

// prefetchSources merges each source by itself and at the same time. That loads
// nearly all that the merges read, which then run one after another.
func (m *commitMerger) prefetchSources(ctx context.Context, tip object.ID, requests []*repostate.MergeRequest) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentReads)
	for _, request := range requests {
		for _, source := range request.Sources {
			group.Go(func() error {
				merger := newCommitMerger(m.objects, m.stage.memory)
				merger.trees = blobPrefetcher{merger.stage, m.objects}
				_, err := merger.mergeIntoCommit(ctx, tip, source.Commit)
				m.stage.memory.refundMemory(merger.stage.chargedBytes)
				return err
			})
		}
	}
	_ = group.Wait() // The merge that needs a read which failed, or found no memory, repeats it.
}

// blobPrefetcher makes a merge load its blobs into the cache, and neither hold nor compare them.
type blobPrefetcher struct {
	*meteredStage
	objects *odb.Snapshot
}

func (p blobPrefetcher) ReadBlob(ctx context.Context, id object.ID, _ int64) (content []byte, isWithinLimit bool, err error) {
	return nil, true, p.objects.Prefetch(ctx, []object.ID{id})
}

func (b *batch) addRequest(ctx context.Context, request *repostate.MergeRequest) error {
	outcome := repostate.MergeOutcome{RequestID: request.ID, Actor: request.Actor, Refusal: request.Refusal}
	for _, source := range request.Sources {
		status, err := b.addSource(ctx, request, source)
		if err != nil {
			return fmt.Errorf("merge %s: %w", source.Commit, err)
		}
		outcome.Results = append(outcome.Results, repostate.MergeResult{Status: status, Tip: b.tip})
	}
	b.outcomes = append(b.outcomes, outcome)
	return nil
}

func (b *batch) addSource(ctx context.Context, request *repostate.MergeRequest, source repostate.MergeSource) (repostate.MergeStatus, error) {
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
