package revwalk

import (
	"context"
	"math"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// IsAncestor reports whether the commit ancestor is reachable from, or is one
// of, the commits descendants. The answer does not depend on commit times.
func (w *Walker) IsAncestor(ctx context.Context, ancestor object.ID, descendants ...object.ID) (bool, error) {
	if slices.Contains(descendants, ancestor) {
		return true, nil
	}
	target, err := w.readCommit(ctx, ancestor)
	if err != nil {
		return false, err
	}
	found := false
	err = w.walkBreadthFirst(ctx, descendants, func(commit *Commit, _ int) walkAction {
		if found = slices.Contains(commit.Parents, ancestor); found {
			return stopWalk
		}
		if commit.hasGeneration() && commit.Generation <= target.Generation {
			return skipParents
		}
		return visitParents
	})
	return found, err
}

// CanAllReach reports whether each of the commits tips can reach one of the
// commits targets or one of their parents. This is git's test for ending a
// negotiation. The search stops at commits older than every target, so wrong
// commit times can cause a false negative.
func (w *Walker) CanAllReach(ctx context.Context, tips, targets []object.ID) (bool, error) {
	commits, err := w.readCommits(ctx, slices.Concat(tips, targets))
	if err != nil {
		return false, err
	}
	search := targetSearch{graph: &w.graph, oldestTime: math.MaxInt64}
	for _, target := range commits[len(tips):] {
		search.oldestTime = min(search.oldestTime, target.Time)
		search.markReaching(target)
		search.markReaching(target.parents...)
	}
	for _, tip := range commits[:len(tips)] {
		if canReach, err := search.canReach(ctx, tip); !canReach {
			return false, err
		}
	}
	return true, nil
}

// targetSearch looks depth first for a path to a target, and visits each commit once for all tips.
type targetSearch struct {
	graph                 *commitGraph
	oldestTime            int64
	isReaching, isVisited commitTable[bool]
}

func (s *targetSearch) markReaching(commits ...*Commit) {
	for _, commit := range commits {
		s.isReaching.set(commit, true)
	}
}

func (s *targetSearch) canReach(ctx context.Context, tip *Commit) (bool, error) {
	for path := []*Commit{tip}; len(path) > 0; {
		commit := path[len(path)-1]
		if err := s.graph.readNode(ctx, commit); err != nil {
			return false, err
		}
		if s.isReaching.get(commit) || slices.ContainsFunc(commit.parents, s.isReaching.get) {
			s.markReaching(path...)
			return true, nil
		}
		next := slices.IndexFunc(commit.parents, func(parent *Commit) bool { return !s.isVisited.get(parent) })
		if next < 0 || commit != tip && commit.Time < s.oldestTime {
			path = path[:len(path)-1]
			continue
		}
		s.isVisited.set(commit.parents[next], true)
		path = append(path, commit.parents[next])
	}
	return false, nil
}

// RemoveKnownParents deletes from ids the parents of its other members, as far
// as the walker has already read those.
func (w *Walker) RemoveKnownParents(ids []object.ID) []object.ID {
	isParent := idSet{}
	for _, id := range ids {
		if commit := w.graph.nodes[id]; commit != nil {
			for _, parent := range commit.Parents {
				isParent[parent] = true
			}
		}
	}
	return slices.DeleteFunc(ids, func(id object.ID) bool { return isParent[id] })
}

// ParentStep moves Count times from a commit to its parent at ParentIndex.
type ParentStep struct{ ParentIndex, Count int }

// FindAncestor returns the commit that steps lead to from id, or the zero ID if there is none.
func (w *Walker) FindAncestor(ctx context.Context, id object.ID, steps []ParentStep) (object.ID, error) {
	for _, step := range steps {
		for range step.Count {
			commit, err := w.readCommit(ctx, id)
			if err != nil || step.ParentIndex >= len(commit.Parents) {
				return object.ID{}, err
			}
			id = commit.Parents[step.ParentIndex]
		}
	}
	return id, nil
}
