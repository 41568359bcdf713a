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
	// maxCandidateCount bounds the trial merges for one commit of the source, by identity and by patch each.
	maxCandidateCount = 16
	// minFilteredCommitCount is the number of the branch's commits from which the changed-path indexes are worth their round trips.
	minFilteredCommitCount = 128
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

// markAppliedCommits sets isApplied in each of commits of which the branch has a copy with the same identity or patch.
// onlyOurs holds the stored commits of the branch that the source lacks.
func (b *batch) markAppliedCommits(ctx context.Context, commits []*rebasedCommit, onlyOurs []*revwalk.Commit) error {
	changes := slices.Clone(b.head.newChanges)
	slices.Reverse(changes)
	var storedIDs []object.ID
	err := b.visitNonMerges(ctx, onlyOurs[:min(len(onlyOurs), maxComparedCommitCount)], func(id object.ID, commit object.Commit, parentTree object.ID) error {
		changes, storedIDs = append(changes, newCommitChange(commit, parentTree)), append(storedIDs, id)
		return nil
	})
	if err != nil || len(changes) == 0 || len(commits) == 0 {
		return err
	}
	var theirs []treePair
	for _, commit := range commits {
		theirs = append(theirs, commit.change.treePair)
	}
	ours, err := b.selectPossibleCopies(ctx, changes, storedIDs, theirs)
	if err != nil {
		return err
	}
	patchHashes, err := b.hashSharedPatches(ctx, ours, theirs)
	if err != nil {
		return err
	}
	byPatch, byIdentity := map[uint64][]*copyCandidate{}, map[uint64][]*copyCandidate{}
	for _, change := range changes {
		candidate := &copyCandidate{treePair: change.treePair}
		byIdentity[change.identity] = append(byIdentity[change.identity], candidate)
		if hash, isShared := patchHashes[change.treePair]; isShared {
			byPatch[hash] = append(byPatch[hash], candidate)
		}
	}
	for _, commit := range commits {
		for _, candidates := range [][]*copyCandidate{byIdentity[commit.change.identity], byPatch[patchHashes[commit.change.treePair]]} {
			if err == nil && !commit.isApplied {
				commit.isApplied, err = b.matchCopy(ctx, commit, candidates)
			}
		}
	}
	return err
}

// selectPossibleCopies returns the trees of changes, whose last elements are the commits storedIDs. It omits
// commits that are known to lack one changed file of each of theirs, and so the patch.
func (b *batch) selectPossibleCopies(ctx context.Context, changes []commitChange, storedIDs []object.ID, theirs []treePair) (ours []treePair, err error) {
	var mayChange []bool
	if len(storedIDs) >= minFilteredCommitCount {
		if err := b.hashPatches(ctx, theirs, false, true); err != nil {
			return nil, err
		}
		var paths []string
		for _, pair := range theirs {
			if path := b.samplePaths[pair]; path != "" && !slices.Contains(paths, path) {
				paths = append(paths, path)
			}
		}
		if mayChange, err = revwalk.MarkPossibleChanges(ctx, b.objects, storedIDs, paths); err != nil {
			return nil, err
		}
	}
	for index, change := range changes {
		if storedIndex := index + len(mayChange) - len(changes); storedIndex < 0 || mayChange[storedIndex] {
			ours = append(ours, change.treePair)
		}
	}
	return ours, nil
}

// copyCandidate is a commit of the branch. It counts as the copy of at most one commit of the source, which may revert and repeat a change.
type copyCandidate struct {
	treePair
	isMatched bool
}

// matchCopy looks among the first unmatched candidates for one that makes exactly the change of commit, at the
// same paths and lines. An equal patch does not prove that, because a file can have several equal blocks.
func (b *batch) matchCopy(ctx context.Context, commit *rebasedCommit, candidates []*copyCandidate) (isFound bool, _ error) {
	trialCount := 0
	for _, candidate := range candidates {
		if candidate.isMatched {
			continue
		}
		if trialCount++; trialCount > maxCandidateCount {
			break
		}
		picked, isEmpty, err := b.applyChange(ctx, commit.id, commit.Parents[0], treemerge.Input{Ours: candidate.oldTree, IgnoresRenames: true})
		if err != nil {
			return false, err
		}
		if picked.tree == candidate.newTree && isEmpty == (candidate.newTree == candidate.oldTree) {
			candidate.isMatched = true
			return true, nil
		}
	}
	return false, nil
}
