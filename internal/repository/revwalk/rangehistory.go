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
	// isMarked is git's flag UNINTERESTING.
	isMarked map[*Commit]bool
	// parsedParents holds the parents that git has parsed, and not removed by simplification. A mark passes to them at once.
	parsedParents map[*Commit][]*Commit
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
	history := rangeHistory{walker: w, simplifier: w.newHistorySimplifier(filter), excluded: starts[0], isMarked: map[*Commit]bool{}, parsedParents: map[*Commit][]*Commit{}}
	history.simplifier.members = make(map[*Commit]bool, len(commits))
	for _, commit := range commits {
		history.simplifier.members[commit] = true
	}
	history.parseAndMarkCommit(history.excluded)
	return history.listCommits(ctx, starts)
}

func (h *rangeHistory) isOutsideRange(commit *Commit) bool { return !h.simplifier.members[commit] }

// findMinMarkTime returns the time of the oldest commit that can mark a parent of a merge before the walk visits that merge.
// A merge waits in the queue behind its descendants, which may be older.
func (h *rangeHistory) findMinMarkTime() int64 {
	minTime, dependsOnMarks := int64(math.MaxInt64), false
	for commit := range h.simplifier.members {
		minTime = min(minTime, commit.Time)
		dependsOnMarks = dependsOnMarks || len(commit.parents) > 1 && slices.ContainsFunc(commit.parents, h.isOutsideRange)
	}
	if h.simplifier.Path == "" || !dependsOnMarks {
		return math.MaxInt64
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

func (h *rangeHistory) parseCommit(commit *Commit) {
	if _, isParsed := h.parsedParents[commit]; !isParsed {
		h.parsedParents[commit] = commit.parents
	}
}

func (h *rangeHistory) parseAndMarkCommit(commit *Commit) {
	h.parseCommit(commit)
	h.isMarked[commit] = true
	for pending := slices.Clone(h.parsedParents[commit]); len(pending) > 0; pending = pending[1:] {
		if next := pending[0]; !h.isMarked[next] {
			h.isMarked[next], pending = true, append(pending, h.parsedParents[next]...)
		}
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
	h.parsedParents[commit] = parents
	for _, parent := range commit.parents {
		if h.parseCommit(parent); len(parents) == 1 && parent == parents[0] {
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
