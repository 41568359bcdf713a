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
	targetCommits, err := w.readCommits(ctx, targets)
	if err != nil {
		return false, err
	}
	reaching, oldestTime := newIDSet(targets), int64(math.MaxInt64)
	for _, target := range targetCommits {
		oldestTime = min(oldestTime, target.Time)
		for _, parent := range target.Parents {
			reaching[parent] = true
		}
	}
	isReaching := func(id object.ID) bool { return reaching[id] }
	children := map[object.ID][]object.ID{}
	err = w.walkBreadthFirst(ctx, tips, func(commit *Commit, depth int) walkAction {
		if reaching[commit.ID] || slices.ContainsFunc(commit.Parents, isReaching) {
			markDescendants(commit.ID, children, reaching)
			return skipParents
		}
		if depth > 1 && commit.Time < oldestTime {
			return skipParents
		}
		for _, parent := range commit.Parents {
			children[parent] = append(children[parent], commit.ID)
		}
		return visitParents
	})
	return !slices.ContainsFunc(tips, func(id object.ID) bool { return !reaching[id] }), err
}

// RemoveKnownParents deletes from ids the parents of its other members, as far
// as the walker has already read those.
func (w *Walker) RemoveKnownParents(ids []object.ID) []object.ID {
	isParent := idSet{}
	for _, id := range ids {
		if commit := w.commits[id]; commit != nil {
			for _, parent := range commit.Parents {
				isParent[parent] = true
			}
		}
	}
	return slices.DeleteFunc(ids, func(id object.ID) bool { return isParent[id] })
}

// markDescendants adds id and its descendants to marked, and consumes their
// entries of children.
func markDescendants(id object.ID, children map[object.ID][]object.ID, marked idSet) {
	for stack := []object.ID{id}; len(stack) > 0; {
		last := len(stack) - 1
		id = stack[last]
		marked[id] = true
		stack = append(stack[:last], children[id]...)
		delete(children, id)
	}
}
