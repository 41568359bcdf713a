package merge

import (
	"cmp"
	"context"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

const deniedPathReason = "the merge would add a commit that changes paths which the credential's limit deny-path forbids"

// hasDeniedPaths reports whether the results of request depend on the default branch and the protected refs.
func hasDeniedPaths(request *repostate.MergeRequest) bool { return len(request.DeniedPaths) > 0 }

// applyWithinLimits is applyMethod, but skips a source whose result the credential of request could not push.
func (b *batch) applyWithinLimits(ctx context.Context, request *repostate.MergeRequest, source repostate.MergeSource) (mergedTree, error) {
	oldTip, oldHead := b.tip, b.head
	merged, err := b.applyMethod(ctx, request, source)
	if err != nil || merged.status != repostate.Merged {
		return merged, err
	}
	conflict, err := b.findCleanMergeConflict(ctx, request, oldTip, source.Commit)
	if len(conflict.Paths) > 0 {
		b.tip, b.head = oldTip, oldHead
		merged = mergedTree{status: repostate.Conflict, Conflict: conflict}
	}
	return merged, err
}

// findCleanMergeConflict checks the merge of source, which has moved the tip from oldTip, against the target's state. The result has no paths if that is allowed.
func (b *batch) findCleanMergeConflict(ctx context.Context, request *repostate.MergeRequest, oldTip, source object.ID) (Conflict, error) {
	conflict, err := b.findLimitConflict(ctx, writelimit.Limits{DeniedPaths: request.DeniedPaths, MaxBlobSize: request.MaxBlobSize}, oldTip)
	if err != nil || len(conflict.Paths) > 0 {
		return conflict, err
	}
	return b.findPointerConflict(ctx, oldTip, source)
}

// findLimitConflict checks the update from oldTip to the tip. The result has no paths if limits allow it.
func (b *batch) findLimitConflict(ctx context.Context, limits writelimit.Limits, oldTip object.ID) (Conflict, error) {
	if limits.IsZero() {
		return Conflict{}, nil
	}
	commits, err := b.readStagedCommits(ctx, b.tip, func(id object.ID) bool { return id == oldTip })
	if err != nil {
		return Conflict{}, err
	}
	if paths, err := b.listDeniedChanges(ctx, limits, oldTip, commits); err != nil || len(paths) > 0 {
		return Conflict{Paths: paths, Reason: deniedPathReason}, err
	}
	return b.findOversizedBlob(ctx, limits, commits)
}

// stagedCommit is a commit that the batch has created.
type stagedCommit struct {
	id object.ID
	object.Commit
}

// readStagedCommits follows first parents from tip, until a commit is not staged or isExcluded.
func (b *batch) readStagedCommits(ctx context.Context, tip object.ID, isExcluded func(object.ID) bool) (commits []stagedCommit, _ error) {
	for b.stage.IsAdded(tip) && !isExcluded(tip) {
		commit, err := b.readCommit(ctx, tip)
		if err != nil {
			return nil, err
		}
		commits, tip = append(commits, stagedCommit{tip, commit}), commit.Parents[0]
	}
	return commits, nil
}

func (b *batch) readCommit(ctx context.Context, id object.ID) (object.Commit, error) {
	_, content, err := b.stage.ReadObject(ctx, id)
	if err != nil {
		return object.Commit{}, err
	}
	return object.ParseCommit(b.objects.GetFormat(), content)
}

func (b *batch) listDeniedChanges(ctx context.Context, limits writelimit.Limits, oldTip object.ID, commits []stagedCommit) ([]string, error) {
	if len(limits.DeniedPaths) == 0 {
		return nil, nil
	}
	earlierCommits, err := b.readStagedCommits(ctx, oldTip, b.walker.HasReadCommit)
	if err != nil {
		return nil, err
	}
	for _, commit := range earlierCommits {
		b.walker.AddUnstoredCommit(commit.id, commit.Commit)
	}
	update := ingest.MergedUpdate{
		RefUpdate: repostate.RefUpdate{Name: b.target.refName, Old: oldTip, New: b.tip}, NewCommits: map[object.ID][]object.ID{},
		ReadObject: b.stage.ReadObject, Walker: b.walker, // The comparison retains no object, and has its own limits.
	}
	if b.trustedBranches == nil {
		b.trustedBranches = b.target.state.NewTrustedBranches(update.RefUpdate)
	}
	update.TrustedBranches = b.trustedBranches
	for _, commit := range commits {
		update.NewCommits[commit.id] = commit.Parents
	}
	paths, err := ingest.ListDeniedChanges(ctx, b.target.repo, b.target.state, limits, update)
	return paths, cmp.Or(err, b.chargeCommitGraph())
}
