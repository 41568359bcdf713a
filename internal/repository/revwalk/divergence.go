package revwalk

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// ListDivergence returns the stored commits that only ours reaches, roughly newest
// first, and those that only theirs reaches, in the order in which git rebases them.
func (w *Walker) ListDivergence(ctx context.Context, ours CommitChain, theirs object.ID) (onlyOurs, onlyTheirs []*Commit, err error) {
	ourIDs, theirIDs := ours.ListStoredIDs(), []object.ID{theirs}
	if onlyTheirs, err = w.listRange(ctx, commitRange{included: theirIDs, excluded: ourIDs, isExact: true}); len(onlyTheirs) == 0 {
		return nil, nil, err
	}
	onlyOurs, err = w.listRange(ctx, commitRange{included: ourIDs, excluded: theirIDs, isExact: true})
	return onlyOurs, sortParentsFirst(onlyTheirs, w.graph.getOrAddNode(theirs)), err
}

// sortParentsFirst is "git rev-list --topo-order --reverse" for commits, all of which tip reaches.
func sortParentsFirst(commits []*Commit, tip *Commit) (sorted []*Commit) {
	childCounts := make(map[*Commit]int, len(commits))
	for _, commit := range commits {
		childCounts[commit] = 0
	}
	for _, commit := range commits {
		for _, parent := range commit.parents {
			if _, isMember := childCounts[parent]; isMember {
				childCounts[parent]++
			}
		}
	}
	for stack := []*Commit{tip}; len(stack) > 0; {
		commit := stack[len(stack)-1]
		stack, sorted = stack[:len(stack)-1], append(sorted, commit)
		for _, parent := range commit.parents {
			if childCounts[parent]--; childCounts[parent] == 0 {
				stack = append(stack, parent)
			}
		}
	}
	slices.Reverse(sorted)
	return sorted
}
