package merge

import (
	"bytes"
	"context"
	"hash/maphash"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/treemerge"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

const (
	// maxComparedCommitCount bounds the commits of the branch in which a rebase looks for copies of the source's.
	maxComparedCommitCount = 10_000
	// maxCandidateCount bounds the trial merges for one commit of the source.
	maxCandidateCount = 16
)

// commitChange describes a commit with one parent.
type commitChange struct {
	treePair
	// identity is a hash of the author, the author time and the subject.
	identity uint64
}

func newCommitChange(commit object.Commit, parentTree object.ID) commitChange {
	subject, _, _ := bytes.Cut(commit.Message, []byte("\n"))
	identity := maphash.Comparable(patchSeed, [2]uint64{maphash.Bytes(patchSeed, commit.Author), maphash.Bytes(patchSeed, subject)})
	return commitChange{treePair{oldTree: parentTree, newTree: commit.Tree}, identity}
}

// markAppliedCommits sets isApplied in each of commits that the branch has as the same patch, or as a copy with the same identity.
// onlyOurs holds the stored commits of the branch that the source lacks.
func (b *batch) markAppliedCommits(ctx context.Context, commits []*rebasedCommit, onlyOurs []*revwalk.Commit) error {
	changes := slices.Clone(b.head.newChanges)
	slices.Reverse(changes)
	err := b.visitNonMerges(ctx, onlyOurs[:min(len(onlyOurs), maxComparedCommitCount)], func(_ object.ID, commit object.Commit, parentTree object.ID) error {
		changes = append(changes, newCommitChange(commit, parentTree))
		return nil
	})
	if err != nil || len(changes) == 0 || len(commits) == 0 {
		return err
	}
	var ours, theirs []treePair
	candidates := map[uint64][]treePair{}
	for _, change := range changes {
		if ours = append(ours, change.treePair); len(candidates[change.identity]) < maxCandidateCount {
			candidates[change.identity] = append(candidates[change.identity], change.treePair)
		}
	}
	for _, commit := range commits {
		theirs = append(theirs, commit.change.treePair)
	}
	isShared, err := b.findSharedPatches(ctx, ours, theirs)
	for index := 0; err == nil && index < len(commits); index++ {
		commit := commits[index]
		if commit.isApplied = isShared[commit.change.treePair]; !commit.isApplied {
			commit.isApplied, err = b.hasCopy(ctx, commit, candidates[commit.change.identity])
		}
	}
	return err
}

// hasCopy reports whether one of candidates makes exactly the change of commit, at the same paths. The context lines may differ.
func (b *batch) hasCopy(ctx context.Context, commit *rebasedCommit, candidates []treePair) (bool, error) {
	for _, candidate := range candidates {
		picked, isEmpty, err := b.applyChange(ctx, commit.id, commit.Parents[0], treemerge.Input{Ours: candidate.oldTree, IgnoresRenames: true})
		if err != nil || picked.tree == candidate.newTree && isEmpty == (candidate.newTree == candidate.oldTree) {
			return err == nil, err
		}
	}
	return false, nil
}
