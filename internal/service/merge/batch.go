package merge

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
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
	target   *target
	tip      object.ID
	head     mergeHead
	outcomes []repostate.MergeOutcome
	// newCommitIDs holds the results of appendCommit, also those that the tip no longer reaches.
	newCommitIDs []object.ID
	// patchHashes caches the results of hashPatches.
	patchHashes map[patchQuery]uint64
	sourcePaths sourcePaths
	// samplePaths holds the path of one changed file for each pair of patchHashes, or "".
	samplePaths map[treePair]string
	// basisSlot, unless 0, is the slot of the state on which a merge that the batch repeats was decided.
	basisSlot uint64
	// trustedBranches is nil until the denied paths of a merged source are checked.
	trustedBranches *repostate.TrustedBranches
}

func newBatch(ctx context.Context, merger *commitMerger, target *target, tip object.ID) (*batch, error) {
	b := &batch{commitMerger: merger, target: target, patchHashes: map[patchQuery]uint64{}, samplePaths: map[treePair]string{}}
	return b, b.moveTip(ctx, tip)
}

// runBatch lets build extend a batch on top of base, and writes the new objects to packOutput. It repeats build if that lacks memory.
func (t *target) runBatch(
	ctx context.Context, base object.ID, recentUpdates []repostate.RecentUpdate, requests []*repostate.MergeRequest,
	packOutput io.Writer, build func(context.Context, *batch) error,
) error {
	return runWithinBudget(ctx, t.repo.EstimateReadMemory(), maxBatchSize, func(ctx context.Context, memory *memoryAccount) error {
		objects := t.repo.OpenObjects(t.state)
		if len(recentUpdates) < 2 { // Otherwise most batches walk no history.
			objects.ReadAhead(ctx, t.state.GetHeadID())
		}
		merger := t.newMerger(ctx, objects, memory, base, recentUpdates)
		merger.prefetchSources(ctx, base, requests)
		built, err := newBatch(ctx, merger, t, base)
		if err == nil {
			err = build(ctx, built)
		}
		if err != nil {
			return err
		}
		return built.stage.WritePack(ctx, packOutput, built.tip)
	})
}

// isFull reports whether the batch takes no further request.
func (b *batch) isFull() bool { return b.stage.GetByteCount() >= maxBatchSize }

// addRequest refuses the whole request if a withdrawn source would change the ref.
func (b *batch) addRequest(ctx context.Context, request *repostate.MergeRequest, sources *sourceRefs) error {
	oldTip, oldHead := b.tip, b.head
	outcome := newOutcome(request, request.Refusal)
	if verdict := b.target.checkRefRules(request); !verdict.IsAccepted() { // The rule was set during the request.
		outcome.Refusal = verdict
		b.outcomes = append(b.outcomes, outcome)
		return nil
	}
	for _, source := range request.Sources {
		merged, err := b.addSource(ctx, request, source)
		if err == nil && merged.status == repostate.Merged {
			outcome.Refusal, err = sources.checkWithdrawal(ctx, request, source)
		}
		if err != nil {
			return fmt.Errorf("merge %s: %w", source.Commit, err)
		}
		if !outcome.Refusal.IsAccepted() {
			b.tip, b.head, outcome.Results, outcome.Sources = oldTip, oldHead, nil, nil
			break
		}
		outcome.Results = append(outcome.Results, repostate.MergeResult{Status: merged.status, Tip: b.tip})
		outcome.Sources = append(outcome.Sources, request.DescribeSource(source))
	}
	b.outcomes = append(b.outcomes, outcome)
	return nil
}

func (b *batch) addSource(ctx context.Context, request *repostate.MergeRequest, source repostate.MergeSource) (mergedTree, error) {
	if missing, err := b.target.listMissingChecks(ctx, source.Commit); len(missing) > 0 || err != nil {
		return mergedTree{status: repostate.Blocked, Conflict: Conflict{MissingChecks: missing}}, err
	}
	return b.applyWithinLimits(ctx, request, source)
}

func (b *batch) applyMethod(ctx context.Context, request *repostate.MergeRequest, source repostate.MergeSource) (mergedTree, error) {
	admission.Yield(ctx)
	commit, err := describeCommit(request, b.target.refName, source)
	switch {
	case err != nil:
		return mergedTree{}, err
	case request.Method == repostate.ByFastForward:
		return b.fastForward(ctx, source.Commit)
	case request.Method == repostate.ByRevert:
		return b.revertSource(ctx, request, source)
	case request.Method == repostate.ByRebase:
		return b.rebaseSource(ctx, source.Commit, commit.Committer)
	}
	merged, err := b.mergeIntoHead(ctx, b.head, source.Commit)
	switch commit.Tree = merged.tree; {
	case err != nil || merged.status != repostate.Merged:
	case request.Method == repostate.ByMergeCommit:
		b.appendCommit(commit, source.Commit)
	case merged.tree == b.head.tree:
		merged.status = repostate.UpToDate
	default:
		if source.Author == "" {
			commit.Author, err = readSquashAuthor(ctx, b.objects, source.Commit, commit.Committer)
		}
		b.appendCommit(commit, object.ID{})
	}
	return merged, err
}

// appendCommit sets the parents of commit, and makes it the tip. secondParent may be zero.
func (b *batch) appendCommit(commit object.Commit, secondParent object.ID) {
	commit.Parents = slices.DeleteFunc([]object.ID{b.tip, secondParent}, object.ID.IsZero)
	b.tip = b.stage.AddObject(object.TypeCommit, object.EncodeCommit(commit))
	b.newCommitIDs = append(b.newCommitIDs, b.tip)
	if secondParent.IsZero() {
		b.head.newChanges = append(b.head.newChanges, newCommitChange(commit, b.head.tree))
	}
	b.head.addCommit(commit.Tree, revwalk.UnstoredCommit{Time: commit.GetCommitTime(), SecondParent: secondParent})
}

// moveTip makes a stored commit the tip.
func (b *batch) moveTip(ctx context.Context, id object.ID) (err error) {
	b.tip = id
	b.head, err = b.readHead(ctx, id)
	return err
}
