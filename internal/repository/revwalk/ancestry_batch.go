package revwalk

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

const (
	// MaxAncestorQueryCount is the number of bits in a mask of FindAncestors.
	MaxAncestorQueryCount = 64
	// A Walker answers queries separately for this many visits, and separateVisitsPerCommit for each commit in its graph.
	separateVisitCount, separateVisitsPerCommit = 1 << 16, 4
)

// FindAncestors sets bit i of its result if the commit ancestors[i] is reachable from, or is, a commit whose mask in descendants has bit i.
// A separate walk ends at its ancestor and so reads less. Once those walks overlap, one walk answers all remaining queries.
func (w *Walker) FindAncestors(ctx context.Context, ancestors []object.ID, descendants map[object.ID]uint64) (foundMask uint64, err error) {
	for index, ancestor := range ancestors {
		if w.graph.usedCount > separateVisitCount+separateVisitsPerCommit*len(w.graph.nodes) {
			return w.findAncestorsTogether(ctx, ancestors, descendants)
		}
		isFound, err := w.IsAncestor(ctx, ancestor, selectByMask(descendants, 1<<index)...)
		if err != nil {
			return 0, err
		}
		if isFound {
			foundMask |= 1 << index
		}
	}
	return foundMask, nil
}

func selectByMask(masks map[object.ID]uint64, selection uint64) (ids []object.ID) {
	for id, mask := range masks {
		if mask&selection != 0 {
			ids = append(ids, id)
		}
	}
	return object.SortIDs(ids)
}

func (w *Walker) findAncestorsTogether(ctx context.Context, ancestors []object.ID, descendants map[object.ID]uint64) (foundMask uint64, err error) {
	targets, err := w.readCommits(ctx, ancestors)
	if err != nil {
		return 0, err
	}
	minGeneration := targets[0].Generation
	for _, target := range targets {
		minGeneration = min(minGeneration, target.Generation)
	}
	getParents := func(commit *Commit) []*Commit {
		if commit.hasGeneration() && commit.Generation <= minGeneration {
			return nil
		}
		return commit.parents
	}
	childCounts, masks := make(commitTable[int32], len(w.graph.nodes)), make(commitTable[uint64], len(w.graph.nodes))
	var stack []*Commit
	err = w.walkBreadthFirst(ctx, selectByMask(descendants, ^uint64(0)), func(commit *Commit, depth int) walkAction {
		if depth == 1 {
			masks.set(commit, descendants[commit.ID])
			stack = append(stack, commit)
		}
		action := skipParents
		for _, parent := range getParents(commit) {
			childCounts.set(parent, childCounts.get(parent)+1)
			action = visitParents
		}
		return action
	})
	if err != nil {
		return 0, err
	}
	// Topological order: a commit is pushed once all of its children have passed their masks to it.
	for stack = slices.DeleteFunc(stack, func(commit *Commit) bool { return childCounts.get(commit) > 0 }); len(stack) > 0; {
		commit := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		for _, parent := range getParents(commit) {
			masks.set(parent, masks.get(parent)|masks.get(commit))
			if childCounts[parent.index]--; childCounts[parent.index] == 0 {
				stack = append(stack, parent)
			}
		}
	}
	for index, target := range targets {
		foundMask |= masks.get(target) & (1 << index)
	}
	return foundMask, nil
}
