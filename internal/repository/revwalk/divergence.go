package revwalk

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// ListDivergence returns the stored commits that only ours reaches, roughly newest
// first, and those that only theirs reaches, in the order in which git rebases them.
func (w *Walker) ListDivergence(ctx context.Context, ours CommitChain, theirs object.ID) (onlyOurs, onlyTheirs []*Commit, err error) {
	ourIDs, theirIDs := ours.listStoredIDs(), []object.ID{theirs}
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

// ListRangeHistory returns the commits of "git log EXCLUDED..TIP -- PATH", in the order of ListHistory. filter may be zero.
func (w *Walker) ListRangeHistory(ctx context.Context, tip, excluded object.ID, filter PathFilter) (ids []object.ID, _ error) {
	commits, err := w.listRange(ctx, commitRange{included: []object.ID{tip}, excluded: []object.ID{excluded}, isExact: true})
	if len(commits) == 0 {
		return nil, err
	}
	simplifier := w.newHistorySimplifier(filter)
	simplifier.members, simplifier.excluded = make(map[*Commit]bool, len(commits)), excluded
	for _, commit := range commits {
		simplifier.members[commit] = true
	}
	order, err := w.computeHistoryOrder(ctx, tip, simplifier, len(commits))
	for _, entry := range order.entries {
		if !entry.isHidden {
			ids = append(ids, entry.id)
		}
	}
	return ids, err
}

func (s *historySimplifier) isOutsideRange(commit *Commit) bool {
	return s.members != nil && !s.members[commit]
}

// compareBoundaryMerge corrects equalParents for a merge with a parent outside the range. Git ignores
// such a parent, except the excluded commit itself. If that leaves none, the path must be equal in all.
func (s *historySimplifier) compareBoundaryMerge(ctx context.Context, w *Walker, merge *Commit) error {
	var rootTrees [][]object.ID
	for _, parent := range merge.parents {
		if err := w.graph.readNode(ctx, parent); err != nil {
			return err
		}
		rootTrees = append(rootTrees, []object.ID{merge.Tree, parent.Tree})
	}
	results, err := s.FindEqualParents(ctx, rootTrees)
	if err != nil {
		return err
	}
	s.equalParents[merge] = slices.Min(results)
	for index, parent := range merge.parents {
		if s.isOutsideRange(parent) && parent.ID != s.excluded {
			continue
		}
		if results[index] == 0 {
			s.equalParents[merge] = index
			break
		}
		s.equalParents[merge] = -1
	}
	return nil
}
