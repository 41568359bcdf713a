package merge

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
	"github.com/veltrane/packlog/internal/service/commitbuilder"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// A delayed request must not bring back what a rewind of its ref has removed. See journal/bug-stall-check-refuses-valid-writes.md.

// Above any of these limits for one rewind, a delayed request is refused without the comparison.
const (
	maxDiscardedCommitCount = 1000
	maxSourceCommitCount    = 1000
	maxTrialMergeCount      = 64
	maxComparedPathCount    = 10_000
)

// checkNotRewound fails if a slot that the request may not have observed deleted the repository, or undid a repetition of request.
func (t *target) checkNotRewound(ctx context.Context, write *commit.Write, request *repostate.MergeRequest) error {
	if !request.Refusal.IsAccepted() {
		return nil
	}
	verdict, err := write.CheckRecords(ctx, max(t.state.LastDiscardSlot, t.state.DeletedSlot), func(record *repostate.Record) (bool, error) {
		return slices.ContainsFunc(record.Decisions, func(decision repostate.Decision) bool {
			operation := decision.Operation
			isRewind := func(update repostate.RefUpdate) bool {
				return update.Name == t.refName && update.MayDiscardObjects() && t.checkNotDiscarded(ctx, request, []object.ID{update.Old}) != nil
			}
			return decision.Verdict.IsAccepted() && (operation.Delete != nil || operation.Push != nil && slices.ContainsFunc(operation.Push.Updates, isRewind))
		}), nil
	})
	return cmp.Or(err, repoadmin.CheckVerdict(t.repo.Name, verdict))
}

// checkNotDiscarded returns ErrUnorderedChange unless it can show that no rewind from discardedTips has undone a repetition of request.
func (t *target) checkNotDiscarded(ctx context.Context, request *repostate.MergeRequest, discardedTips []object.ID) error {
	if len(discardedTips) == 0 || !request.Refusal.IsAccepted() {
		return nil
	}
	err := runWithinBudget(ctx, t.repo.EstimateReadMemory(), 0, func(ctx context.Context, memory *memoryAccount) error {
		merger := newCommitMerger(t.repo.OpenObjects(t.state), memory)
		for _, tip := range discardedTips {
			if err := merger.checkTipLacksRequest(ctx, t.ref, tip, request); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil { // A pruning may have removed the discarded commits.
		return commit.ErrUnorderedChange
	}
	return nil
}

// checkTipLacksRequest fails if the commits that tip has beyond ref include a commit, the changes or a changed path of a source, or a message of request.
func (m *commitMerger) checkTipLacksRequest(ctx context.Context, ref repostate.Ref, tip object.ID, request *repostate.MergeRequest) error {
	discarded, err := m.walker.ListUnmergedCommits(ctx, ref.ID, []object.ID{tip})
	if err != nil || len(discarded) == 0 {
		return err
	}
	if len(discarded) > maxDiscardedCommitCount || len(request.Sources) > maxTrialMergeCount {
		return commit.ErrUnorderedChange
	}
	isOwnMessage := map[string]bool{}
	for _, source := range request.Sources {
		if err := m.checkTipLacksSource(ctx, tip, discarded, source.Commit); err != nil {
			return err
		}
		commit, err := commitbuilder.NewCommitHeaders(describeCommit(request, ref.Name, source))
		if err != nil {
			return err
		}
		isOwnMessage[string(commit.Message)] = true
	}
	if err := m.checkMessagesDiffer(ctx, discarded, isOwnMessage); err != nil {
		return err
	}
	isDiscardedPath, err := m.collectDiscardedPaths(ctx, tip, discarded)
	if err != nil {
		return err
	}
	if err := m.checkPathsDiffer(ctx, ref.ID, request, isDiscardedPath); err != nil {
		return err
	}
	return m.checkIntermediatePathsDiffer(ctx, ref.ID, request, isDiscardedPath)
}

// collectDiscardedPaths returns the paths that tip and its first-parent ancestors in discarded change, even if a later one reverts that change.
func (m *commitMerger) collectDiscardedPaths(ctx context.Context, tip object.ID, discarded []object.ID) (map[string]bool, error) {
	isDiscardedPath := map[string]bool{}
	for id := tip; slices.Contains(discarded, id); {
		chains, err := m.objects.ReadCommits(ctx, []object.ID{id}, 0)
		if err != nil {
			return nil, err
		}
		var parentID object.ID
		if parents := chains[0][0].Parents; len(parents) > 0 {
			parentID = parents[0]
		}
		changes, err := m.diffCommits(ctx, parentID, id, maxComparedPathCount-len(isDiscardedPath))
		if err != nil {
			return nil, err
		}
		for _, change := range changes {
			isDiscardedPath[change.Path] = true
		}
		id = parentID
	}
	return isDiscardedPath, nil
}

// checkPathsDiffer fails if a source of request changes a path of isDiscardedPath after a merge base with refID.
// A trial merge misses a rewind that removed only a part of the source's changes.
func (m *commitMerger) checkPathsDiffer(ctx context.Context, refID object.ID, request *repostate.MergeRequest, isDiscardedPath map[string]bool) error {
	for _, source := range request.Sources {
		bases, err := m.walker.FindMergeBases(ctx, revwalk.CommitChain{Base: refID}, source.Commit)
		if err != nil {
			return err
		}
		for _, base := range bases {
			changes, err := m.diffCommits(ctx, base, source.Commit, maxComparedPathCount)
			if err != nil {
				return err
			}
			if slices.ContainsFunc(changes, func(change revwalk.Change) bool { return isDiscardedPath[change.Path] }) {
				return commit.ErrUnorderedChange
			}
		}
	}
	return nil
}

// checkIntermediatePathsDiffer fails if a commit that the sources of request have beyond refID changes a path of isDiscardedPath.
// The diff from a merge base lacks a path that one commit added and a later one renamed.
func (m *commitMerger) checkIntermediatePathsDiffer(ctx context.Context, refID object.ID, request *repostate.MergeRequest, isDiscardedPath map[string]bool) error {
	var sourceIDs []object.ID
	for _, source := range request.Sources {
		sourceIDs = append(sourceIDs, source.Commit)
	}
	commitIDs, err := m.walker.ListUnmergedCommits(ctx, refID, sourceIDs)
	if err != nil || len(commitIDs) == 0 {
		return err
	}
	if len(commitIDs) > maxSourceCommitCount {
		return commit.ErrUnorderedChange
	}
	chains, err := m.objects.ReadCommits(ctx, commitIDs, 0)
	if err != nil {
		return err
	}
	for index, id := range commitIDs {
		parents := chains[index][0].Parents
		if len(parents) != 1 { // The diff of a merge commit can hold the ref's own changes.
			continue
		}
		changes, err := m.diffCommits(ctx, parents[0], id, maxComparedPathCount)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(changes, func(change revwalk.Change) bool { return isDiscardedPath[change.Path] }) {
			return commit.ErrUnorderedChange
		}
	}
	return nil
}

// diffCommits is Walker.DiffTrees for two stored commits. A zero ID stands for the empty tree.
func (m *commitMerger) diffCommits(ctx context.Context, oldID, newID object.ID, maxCount int) ([]revwalk.Change, error) {
	var trees [2]object.ID
	for index, id := range [...]object.ID{oldID, newID} {
		if id.IsZero() {
			continue
		}
		head, err := m.readHead(ctx, id)
		if err != nil {
			return nil, err
		}
		trees[index] = head.tree
	}
	return m.walker.DiffTrees(ctx, trees[0], trees[1], maxCount)
}

func (m *commitMerger) checkTipLacksSource(ctx context.Context, tip object.ID, discarded []object.ID, source object.ID) error {
	head, err := m.readHead(ctx, tip)
	if err != nil {
		return err
	}
	bases, err := m.walker.FindMergeBases(ctx, head.chain, source)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(bases, func(base object.ID) bool { return slices.Contains(discarded, base) }) {
		return commit.ErrUnorderedChange
	}
	merged, err := m.mergeIntoHead(ctx, head, source)
	// A squash of source conflicts with it once a later commit edits the same lines.
	if err == nil && (merged.status == repostate.Conflict || merged.status == repostate.Merged && merged.tree == head.tree) {
		return commit.ErrUnorderedChange
	}
	return err
}

// checkMessagesDiffer finds a repetition whose source has been rewritten since.
func (m *commitMerger) checkMessagesDiffer(ctx context.Context, ids []object.ID, isOwnMessage map[string]bool) error {
	if err := m.objects.Prefetch(ctx, ids); err != nil {
		return err
	}
	for _, id := range ids {
		_, content, err := m.objects.ReadObject(ctx, id)
		if err != nil {
			return err
		}
		if _, message, _ := bytes.Cut(content, []byte("\n\n")); isOwnMessage[string(message)] {
			return commit.ErrUnorderedChange
		}
	}
	return nil
}
