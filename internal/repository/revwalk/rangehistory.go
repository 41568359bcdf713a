package revwalk

import (
	"context"
	"math"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// rangeHistory follows limit_list of git's revision.c. Git simplifies a merge to a parent outside
// the range unless its walk has marked that parent by then, so the result depends on commit times.
type rangeHistory struct {
	walker     *Walker
	simplifier *historySimplifier
	excluded   *Commit
	// isMarked is git's flag UNINTERESTING. A mark passes at once through the commits in isParsed.
	isMarked, isParsed map[*Commit]bool
}

// ListRangeHistory returns the commits of "git log EXCLUDED..TIP -- PATH", in the order of ListHistory. filter may be zero.
func (w *Walker) ListRangeHistory(ctx context.Context, tip, excluded object.ID, filter PathFilter) ([]object.ID, error) {
	commits, err := w.listRange(ctx, commitRange{included: []object.ID{tip}, excluded: []object.ID{excluded}, isExact: true})
	if len(commits) == 0 {
		return nil, err
	}
	starts, err := w.readCommits(ctx, []object.ID{excluded, tip})
	if err != nil {
		return nil, err
	}
	history := rangeHistory{walker: w, simplifier: w.newHistorySimplifier(filter), excluded: starts[0], isMarked: map[*Commit]bool{}, isParsed: map[*Commit]bool{}}
	history.simplifier.members = make(map[*Commit]bool, len(commits))
	for _, commit := range commits {
		history.simplifier.members[commit] = true
	}
	history.parseAndMarkCommit(history.excluded)
	return history.listCommits(ctx, starts)
}

func (h *rangeHistory) isOutsideRange(commit *Commit) bool { return !h.simplifier.members[commit] }

// findMinMarkTime returns the time of the oldest merge whose simplification depends on marks.
func (h *rangeHistory) findMinMarkTime() int64 {
	minTime := int64(math.MaxInt64)
	for commit := range h.simplifier.members {
		if h.simplifier.Path != "" && len(commit.parents) > 1 && slices.ContainsFunc(commit.parents, h.isOutsideRange) {
			minTime = min(minTime, commit.Time)
		}
	}
	return minTime
}

func (h *rangeHistory) listCommits(ctx context.Context, next []*Commit) (ids []object.ID, err error) {
	queue, minMarkTime := newLogQueue(), h.findMinMarkTime()
	for err == nil {
		if err = queue.pushUnseenCommits(ctx, &h.walker.graph, next); err != nil || queue.Len() == 0 {
			break
		}
		commit, isHidden := queue.popCommit(), true
		switch next = nil; {
		case h.isOutsideRange(commit) && commit.Time < minMarkTime:
		case h.isMarked[commit]:
			next, err = commit.parents, h.markParents(ctx, commit)
		default:
			next, isHidden, err = h.selectParents(ctx, commit)
		}
		if !isHidden && !h.isOutsideRange(commit) {
			ids = append(ids, commit.ID)
		}
	}
	return ids, err
}

func (h *rangeHistory) markParents(ctx context.Context, commit *Commit) error {
	for _, parent := range commit.parents {
		if err := h.walker.graph.readNode(ctx, parent); err != nil {
			return err
		}
		h.parseAndMarkCommit(parent)
	}
	return nil
}

func (h *rangeHistory) parseAndMarkCommit(commit *Commit) {
	h.isParsed[commit], h.isMarked[commit] = true, true
	for pending := slices.Clone(commit.parents); len(pending) > 0; pending = pending[1:] {
		if h.isParsed[pending[0]] && !h.isMarked[pending[0]] {
			pending = append(pending, pending[0].parents...)
		}
		h.isMarked[pending[0]] = true
	}
}

func (h *rangeHistory) isIgnoredParent(parent *Commit) bool {
	return h.isMarked[parent] && parent != h.excluded
}

// selectParents also records that git has parsed the parents up to the last selected one.
func (h *rangeHistory) selectParents(ctx context.Context, commit *Commit) (parents []*Commit, isHidden bool, err error) {
	if h.simplifier.Path == "" {
		return commit.parents, false, nil
	}
	if len(commit.parents) > 1 && slices.ContainsFunc(commit.parents, h.isIgnoredParent) {
		parents, isHidden, err = h.simplifyBoundaryMerge(ctx, commit)
	} else {
		parents, isHidden, err = h.simplifier.selectParents(ctx, h.walker, commit)
	}
	for _, parent := range commit.parents {
		if h.isParsed[parent] = true; len(parents) == 1 && parent == parents[0] {
			break
		}
	}
	return parents, isHidden, err
}

// simplifyBoundaryMerge skips the ignored parents. If that leaves none, merge is hidden if the path is equal in all.
func (h *rangeHistory) simplifyBoundaryMerge(ctx context.Context, merge *Commit) (parents []*Commit, isHidden bool, _ error) {
	var rootTrees [][]object.ID
	for _, parent := range merge.parents {
		if err := h.walker.graph.readNode(ctx, parent); err != nil {
			return nil, false, err
		}
		rootTrees = append(rootTrees, []object.ID{merge.Tree, parent.Tree})
	}
	results, err := h.simplifier.FindEqualParents(ctx, rootTrees)
	for index, result := range results {
		if result == 0 && !h.isIgnoredParent(merge.parents[index]) {
			return merge.parents[index : index+1], true, err
		}
	}
	return merge.parents, !slices.Contains(results, -1), err
}
