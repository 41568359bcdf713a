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
)

const (
	// maxRebasedCommitCount bounds the commits of one source.
	maxRebasedCommitCount = 1000
	// maxComparedCommitCount bounds the commits of the branch in which a rebase looks for copies of the source's.
	maxComparedCommitCount = 10_000
	// maxCandidateCount bounds the trial merges for one commit of the source.
	maxCandidateCount = 16
)

// rebasedCommit is a commit of a source with one parent.
type rebasedCommit struct {
	id object.ID
	object.Commit
	// copyCandidates holds the commits of the branch that have its author, author time and subject.
	copyCandidates []*revwalk.Commit
}

// fastForward moves the tip to source if that loses no commit.
func (b *batch) fastForward(ctx context.Context, source object.ID) (mergedTree, error) {
	bases, err := b.walker.FindMergeBases(ctx, b.head.chain, source)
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
	commits, err := b.readRebasedCommits(ctx, onlyTheirs, onlyOurs[:min(len(onlyOurs), maxComparedCommitCount)])
	if err != nil {
		return mergedTree{}, err
	}
	oldTip, oldHead := b.tip, b.head
	for _, commit := range commits {
		if picked, err := b.pickCommit(ctx, commit, committer); err != nil || picked.status == repostate.Conflict {
			b.tip, b.head = oldTip, oldHead
			return picked, err
		}
	}
	for _, commit := range commits {
		b.isRebased[commit.id] = true
	}
	if b.tip == oldTip {
		return mergedTree{status: repostate.UpToDate}, nil
	}
	return mergedTree{status: repostate.Merged}, nil
}

func (b *batch) readRebasedCommits(ctx context.Context, onlyTheirs, onlyOurs []*revwalk.Commit) (commits []*rebasedCommit, _ error) {
	byAuthor := map[string][]*rebasedCommit{}
	err := b.visitNonMerges(ctx, onlyTheirs, func(node *revwalk.Commit, content []byte) error {
		parsed, err := object.ParseCommit(b.objects.GetFormat(), bytes.Clone(content))
		commit := &rebasedCommit{id: node.ID, Commit: parsed}
		commits, byAuthor[string(parsed.Author)] = append(commits, commit), append(byAuthor[string(parsed.Author)], commit)
		return cmp.Or(err, b.stage.memory.chargeMemory(int64(len(content))))
	})
	if err != nil {
		return nil, err
	}
	return commits, b.visitNonMerges(ctx, onlyOurs, func(node *revwalk.Commit, content []byte) error {
		parsed, err := object.ParseCommit(b.objects.GetFormat(), content)
		for _, commit := range byAuthor[string(parsed.Author)] {
			if subject, _, _ := bytes.Cut(commit.Message, []byte("\n")); bytes.HasPrefix(parsed.Message, subject) {
				commit.copyCandidates = append(commit.copyCandidates, node)
			}
		}
		return err
	})
}

func (b *batch) visitNonMerges(ctx context.Context, nodes []*revwalk.Commit, visit func(*revwalk.Commit, []byte) error) error {
	nodes = slices.DeleteFunc(nodes, func(node *revwalk.Commit) bool { return len(node.Parents) != 1 })
	ids := make([]object.ID, len(nodes))
	for index, node := range nodes {
		ids[index] = node.ID
	}
	return b.objects.VisitInOrder(ctx, ids, object.TypeCommit, func(index int, content []byte) error { return visit(nodes[index], content) })
}

// pickCommit keeps a commit that follows the tip, and drops one whose change the branch has or had.
func (b *batch) pickCommit(ctx context.Context, commit *rebasedCommit, committer []byte) (mergedTree, error) {
	if isCopied, err := b.hasCopy(ctx, commit); isCopied || err != nil {
		return mergedTree{}, err
	}
	if commit.Parents[0] == b.tip {
		return mergedTree{}, b.moveTip(ctx, commit.id)
	}
	picked, isEmpty, err := b.applyChange(ctx, commit.id, commit.Parents[0], treemerge.Input{Ours: b.head.tree})
	if err != nil || picked.status == repostate.Conflict || picked.tree == b.head.tree && !isEmpty {
		return picked, err
	}
	copied := object.Commit{Tree: picked.tree, Author: commit.Author, Committer: committer, Message: commit.Message}
	for header := range bytes.Lines(commit.ExtraHeaders) {
		if bytes.HasPrefix(header, []byte("encoding ")) { // A signature would no longer match.
			copied.ExtraHeaders = header
		}
	}
	b.appendCommit(copied, object.ID{})
	return picked, nil
}

// hasCopy reports whether a commit of the branch makes exactly the change of commit, at the same paths.
func (b *batch) hasCopy(ctx context.Context, commit *rebasedCommit) (bool, error) {
	for _, candidate := range commit.copyCandidates[:min(len(commit.copyCandidates), maxCandidateCount)] {
		parent, err := b.readHead(ctx, candidate.Parents[0])
		if err != nil {
			return false, err
		}
		picked, isEmpty, err := b.applyChange(ctx, commit.id, commit.Parents[0], treemerge.Input{Ours: parent.tree, IgnoresRenames: true})
		if err != nil || picked.tree == candidate.Tree && isEmpty == (candidate.Tree == parent.tree) {
			return err == nil, err
		}
	}
	return b.isRebased[commit.id], nil
}
