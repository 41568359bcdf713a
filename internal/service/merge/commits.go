package merge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/gitattributes"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/treemerge"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/uploadindex"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// maxMergeBaseCount bounds the merges of merge bases, which grow exponentially in a criss-cross history.
const maxMergeBaseCount = 1000

const (
	unrelatedReason = "the histories are unrelated"
	divergedReason  = "the branch has commits that the source lacks"
)

// Conflict says why a source was skipped.
type Conflict struct {
	Paths []string
	// Reason is set if the conflict is not that of Paths between the ref and the source, or if Paths is incomplete.
	Reason string
	// MissingChecks holds the check refs that a blocked source lacks.
	MissingChecks []string
}

// mergedTree is the result of merging a commit. tree is zero after a conflict.
type mergedTree struct {
	Conflict
	status repostate.MergeStatus
	tree   object.ID
	// isTruncated means that Paths is incomplete.
	isTruncated bool
}

// mergeHead is a commit that need not be stored.
type mergeHead struct {
	tree  object.ID
	chain revwalk.CommitChain
	// newChanges holds those of the unstored commits with one parent.
	newChanges []commitChange
}

func (h *mergeHead) addCommit(tree object.ID, commit revwalk.UnstoredCommit) {
	h.tree, h.chain.Unstored = tree, append(h.chain.Unstored, commit)
}

// commitMerger merges stored commits. It is not safe for concurrent use.
type commitMerger struct {
	objects *odb.View
	walker  *revwalk.Walker
	recent  *recentHistory
	stage   *meteredStage
	// uploads may be nil.
	uploads *uploadindex.View
	// chargedCommitCount is the number of walker's commits that are charged to the memory of stage.
	chargedCommitCount int
}

func newCommitMerger(objects *odb.View, memory *memoryAccount) *commitMerger {
	return &commitMerger{objects: objects, walker: revwalk.NewWalker(objects), recent: &recentHistory{}, stage: newMeteredStage(objects, memory)}
}

// newMerger returns a merger into tip. It prefers the tree cache of the default branch and recent uploads, except in a walk of
// history. recentUpdates are those of a recentHistory, and may be empty.
func (t *target) newMerger(ctx context.Context, objects *odb.View, memory *memoryAccount, tip object.ID, recentUpdates []repostate.RecentUpdate) *commitMerger {
	merger := newCommitMerger(cmp.Or(t.repo.OpenRecentTrees(ctx, t.state), objects), memory)
	merger.walker, merger.recent = revwalk.NewWalker(objects), newRecentHistory(merger.objects, tip, recentUpdates)
	merger.uploads = t.repo.Log.RecentPushes.GetUploads(t.state)
	return merger
}

func (m *commitMerger) chargeCommitGraph() error {
	commitCount := m.walker.CountCommits() + m.recent.countCommits()
	err := m.stage.memory.chargeMemory(memoryPerCommit * int64(commitCount-m.chargedCommitCount))
	if err == nil {
		m.chargedCommitCount = commitCount
	}
	return err
}

func (m *commitMerger) readHead(ctx context.Context, id object.ID) (mergeHead, error) {
	ids := []object.ID{id}
	chains, err := m.objects.ReadCommits(ctx, ids, 0)
	if err != nil {
		return mergeHead{}, err
	}
	return mergeHead{tree: chains[0][0].Tree, chain: revwalk.CommitChain{Base: id}}, nil
}

func (m *commitMerger) mergeIntoHead(ctx context.Context, ours mergeHead, theirs object.ID) (mergedTree, error) {
	return m.finishMerge(m.mergeRecursively(ctx, ours, theirs, treemerge.Input{Checkout: ours.tree}, new(maxMergeBaseCount)))
}

// applyChange merges the change from parent to commit into input.Ours. isEmpty means that there is none.
func (m *commitMerger) applyChange(ctx context.Context, commit, parent object.ID, input treemerge.Input) (merged mergedTree, isEmpty bool, _ error) {
	chains, err := m.objects.ReadCommits(ctx, []object.ID{parent, commit}, 0)
	if err != nil {
		return merged, false, err
	}
	input.Base, input.Checkout = chains[0][0].Tree, input.Ours
	merged, err = m.finishMerge(m.mergeTrees(ctx, input, commit))
	return merged, input.Base == chains[1][0].Tree, err
}

func (m *commitMerger) finishMerge(merged mergedTree, err error) (mergedTree, error) {
	if errors.Is(err, treemerge.ErrTooLarge) || errors.Is(err, gitattributes.ErrTooLarge) {
		merged, err = newConflict(err.Error()), nil
	}
	return merged, cmp.Or(err, m.stage.releaseReads())
}

// mergeRecursively merges several merge bases with each other first, as git does. It sets the trees of input.
func (m *commitMerger) mergeRecursively(
	ctx context.Context, ours mergeHead, theirs object.ID, input treemerge.Input, remainingBaseCount *int,
) (mergedTree, error) {
	bases, err := m.findMergeBases(ctx, ours.chain, theirs)
	*remainingBaseCount -= len(bases)
	switch err = cmp.Or(err, m.chargeCommitGraph()); {
	case err != nil:
		return mergedTree{}, err
	case len(bases) == 0:
		return newConflict(unrelatedReason), nil
	case bases[0] == theirs:
		return mergedTree{status: repostate.UpToDate, tree: ours.tree}, nil
	case *remainingBaseCount < 0:
		return newConflict(fmt.Sprintf("the histories have more than %d merge bases", maxMergeBaseCount)), nil
	}
	slices.Reverse(bases) // Merging is not associative, and git starts with the oldest.
	base, err := m.readHead(ctx, bases[0])
	if err != nil {
		return mergedTree{}, err
	}
	innerInput := treemerge.Input{Checkout: input.Checkout, Depth: input.Depth + 1}
	for _, other := range bases[1:] {
		merged, err := m.mergeRecursively(ctx, base, other, innerInput, remainingBaseCount)
		if err != nil || merged.status == repostate.Conflict {
			merged.Reason = "the merge bases conflict with each other"
			return merged, err
		}
		base.addCommit(merged.tree, revwalk.UnstoredCommit{SecondParent: other}) // Git's virtual commit has time 0.
	}
	input.Base, input.Ours = base.tree, ours.tree
	return m.mergeTrees(ctx, input, theirs)
}

func (m *commitMerger) mergeTrees(ctx context.Context, input treemerge.Input, theirs object.ID) (mergedTree, error) {
	theirHead, err := m.readHead(ctx, theirs)
	if err != nil {
		return mergedTree{}, err
	}
	input.Theirs = theirHead.tree
	return m.mergeInput(ctx, input)
}

func (m *commitMerger) mergeInput(ctx context.Context, input treemerge.Input) (mergedTree, error) {
	result, err := treemerge.MergeTrees(ctx, m.stage, input)
	if len(result.Conflicts) > 0 {
		return mergedTree{status: repostate.Conflict, Conflict: Conflict{Paths: result.Conflicts}, isTruncated: result.IsTruncated}, err
	}
	return mergedTree{status: repostate.Merged, tree: result.Tree}, err
}

func newConflict(reason string) mergedTree {
	return mergedTree{status: repostate.Conflict, Conflict: Conflict{Reason: reason}}
}

// truncateConflict returns the conflict with its first path and those that fit remainingBytes, which it reduces.
func (m *mergedTree) truncateConflict(remainingBytes *int) Conflict {
	conflict := Conflict{Reason: m.Reason, MissingChecks: m.MissingChecks}
	for index, path := range m.Paths {
		if *remainingBytes -= len(path); *remainingBytes < 0 && index > 0 {
			break
		}
		conflict.Paths = append(conflict.Paths, path)
	}
	if m.isTruncated || len(conflict.Paths) < len(m.Paths) {
		conflict.Reason = strings.TrimPrefix(m.Reason+"; more paths conflict than the answer can list", "; ")
	}
	return conflict
}
