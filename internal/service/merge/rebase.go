package merge

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/treemerge"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
	"github.com/veltrane/packlog/internal/service/browse"
)

// maxRebasedCommitCount bounds the commits of one source.
const maxRebasedCommitCount = 1000

const (
	droppedMergeReason  = "a rebase would lose what a merge commit of the source changed; use the method merge or squash"
	skippedCommitReason = "a rebase would skip a commit that undoes another, and so land unchecked content; use the method merge or squash"
)

// rebasedCommit is a commit of a source with one parent.
type rebasedCommit struct {
	id object.ID
	object.Commit
	change commitChange
	// isApplied means that a commit of the branch makes the same change.
	isApplied bool
}

// fastForward moves the tip to source if that loses no commit.
func (b *batch) fastForward(ctx context.Context, source object.ID) (mergedTree, error) {
	bases, err := b.findMergeBases(ctx, b.head.chain, source)
	switch err = cmp.Or(err, b.chargeCommitGraph()); {
	case err != nil:
		return mergedTree{}, err
	case len(bases) == 0:
		return newConflict(unrelatedReason), nil
	case bases[0] == source:
		return mergedTree{status: repostate.UpToDate}, nil
	case bases[0] != b.tip:
		return newConflict(divergedReason), nil
	default:
		return mergedTree{status: repostate.Merged}, b.moveTip(ctx, source)
	}
}

// rebaseSource adds a copy of each commit that only source has, as "git rebase" does, or none of them.
func (b *batch) rebaseSource(ctx context.Context, source object.ID, committer []byte) (mergedTree, error) {
	onlyOurs, onlyTheirs, err := b.walker.ListDivergence(ctx, b.head.chain, source)
	switch err = cmp.Or(err, b.chargeCommitGraph()); {
	case err != nil:
		return mergedTree{}, err
	case len(onlyTheirs) > maxRebasedCommitCount:
		return newConflict(fmt.Sprintf("the source has more than %d commits to rebase", maxRebasedCommitCount)), nil
	case slices.ContainsFunc(onlyTheirs, func(commit *revwalk.Commit) bool { return len(commit.Parents) == 0 }):
		return newConflict(unrelatedReason), nil
	}
	commits, err := b.readRebasedCommits(ctx, onlyTheirs)
	if err == nil {
		err = b.markAppliedCommits(ctx, commits, onlyOurs)
	}
	if err != nil {
		return mergedTree{}, err
	}
	oldTip, oldHead := b.tip, b.head
	var picked mergedTree
	for index := 0; err == nil && picked.status != repostate.Conflict && index < len(commits); index++ {
		picked, err = b.pickCommit(ctx, commits[index], committer)
	}
	if err == nil && picked.status != repostate.Conflict {
		picked, err = b.checkDroppedCommits(ctx, oldHead, source, commits, len(commits) < len(onlyTheirs))
	}
	switch {
	case err != nil || picked.status == repostate.Conflict:
		b.tip, b.head = oldTip, oldHead
		return picked, err
	case b.tip == oldTip:
		return mergedTree{status: repostate.UpToDate}, nil
	}
	return mergedTree{status: repostate.Merged}, nil
}

func (b *batch) readRebasedCommits(ctx context.Context, onlyTheirs []*revwalk.Commit) (commits []*rebasedCommit, _ error) {
	err := b.visitNonMerges(ctx, onlyTheirs, func(id object.ID, commit object.Commit, parentTree object.ID) error {
		commit.Author, commit.Committer, commit.Message, commit.ExtraHeaders = bytes.Clone(commit.Author), nil, bytes.Clone(commit.Message), bytes.Clone(commit.ExtraHeaders)
		commits = append(commits, &rebasedCommit{id: id, Commit: commit, change: newCommitChange(commit, parentTree)})
		return b.stage.memory.chargeMemory(int64(len(commit.Author) + len(commit.Message) + len(commit.ExtraHeaders)))
	})
	return commits, err
}

// visitNonMerges passes each commit as a copy would have it: in UTF-8, and without a signature. It is valid only during visit.
func (b *batch) visitNonMerges(ctx context.Context, nodes []*revwalk.Commit, visit func(id object.ID, commit object.Commit, parentTree object.ID) error) error {
	var ids, parentIDs []object.ID
	for _, node := range nodes {
		if len(node.Parents) == 1 {
			ids, parentIDs = append(ids, node.ID), append(parentIDs, node.Parents[0])
		}
	}
	parents, err := b.objects.ReadCommits(ctx, parentIDs, 0)
	if err != nil {
		return err
	}
	return b.objects.VisitInOrder(ctx, ids, object.TypeCommit, func(index int, content []byte) error {
		commit, err := object.ParseCommit(b.objects.GetFormat(), content)
		if err != nil {
			return err
		}
		isConverted, headers := browse.ConvertCommitToUTF8(&commit), commit.ExtraHeaders
		commit.ExtraHeaders = nil
		for header := range bytes.Lines(headers) {
			if !isConverted && bytes.HasPrefix(header, []byte("encoding ")) {
				commit.ExtraHeaders = header
			}
		}
		return visit(ids[index], commit, parents[index][0].Tree)
	})
}

// pickCommit keeps a commit that follows the tip, and drops one whose change the branch has or had.
func (b *batch) pickCommit(ctx context.Context, commit *rebasedCommit, committer []byte) (mergedTree, error) {
	if commit.isApplied {
		return mergedTree{}, nil
	}
	if commit.Parents[0] == b.tip {
		return mergedTree{}, b.moveTip(ctx, commit.id)
	}
	picked, isEmpty, err := b.applyChange(ctx, commit.id, commit.Parents[0], treemerge.Input{Ours: b.head.tree})
	if err != nil || picked.status == repostate.Conflict || picked.tree == b.head.tree && !isEmpty {
		return picked, err
	}
	copied := commit.Commit
	copied.Tree, copied.Committer = picked.tree, committer
	b.appendCommit(copied, object.ID{})
	return picked, nil
}

// checkDroppedCommits returns a conflict if the rebase of commits onto oldHead has lost a change of a merge commit of source. For a
// ref with required checks, which cover only the tree of source, it does so too if a skipped commit has undone a copied one.
func (b *batch) checkDroppedCommits(ctx context.Context, oldHead mergeHead, source object.ID, commits []*rebasedCommit, hasMerges bool) (mergedTree, error) {
	// The branch has the changes of the skipped commits before those of the copied ones.
	isApplied := func(commit *rebasedCommit) bool { return commit.isApplied }
	reordered := slices.DeleteFunc(slices.Clone(commits), func(commit *rebasedCommit) bool { return !isApplied(commit) })
	reordered = append(reordered, slices.DeleteFunc(slices.Clone(commits), isApplied)...)
	if !hasMerges && (slices.Equal(reordered, commits) || !b.target.state.HasRequiredChecks(b.target.refName)) {
		return mergedTree{}, nil
	}
	if merged, err := b.mergeIntoHead(ctx, oldHead, source); err != nil || merged.tree == b.head.tree {
		return mergedTree{}, err
	}
	// A merge also differs if the branch has changed or reverted what a skipped commit did.
	if isComplete, err := b.reproducesSource(ctx, oldHead, source, reordered); err != nil || isComplete {
		return mergedTree{}, err
	}
	if hasMerges {
		return newConflict(droppedMergeReason), nil
	}
	return newConflict(skippedCommitReason), nil
}

// reproducesSource reports whether commits, applied in their order to the only merge base of head and source, give the tree of source.
func (b *batch) reproducesSource(ctx context.Context, head mergeHead, source object.ID, commits []*rebasedCommit) (bool, error) {
	bases, err := b.walker.FindMergeBases(ctx, head.chain, source)
	if err != nil || len(bases) != 1 {
		return false, err
	}
	chains, err := b.objects.ReadCommits(ctx, []object.ID{bases[0], source}, 0)
	if err != nil {
		return false, err
	}
	tree := chains[0][0].Tree
	for _, commit := range commits {
		picked, _, err := b.applyChange(ctx, commit.id, commit.Parents[0], treemerge.Input{Ours: tree})
		if err != nil || picked.status == repostate.Conflict {
			return false, err
		}
		tree = picked.tree
	}
	return tree == chains[1][0].Tree, nil
}
