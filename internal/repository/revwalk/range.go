package revwalk

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// commitRange describes the commits that are reachable from included but not
// from excluded.
type commitRange struct {
	included, excluded []object.ID
	// includedCuts and excludedCuts hold the commits whose parents that side of
	// the walk does not follow.
	includedCuts, excludedCuts idSet
	// minTime ends the included side at commits that are older.
	minTime int64
}

// listRange returns the commits of bounds, roughly children first. It never
// omits a commit. It may return an excluded one if that has no generation
// number and commit times are out of order.
func (w *Walker) listRange(ctx context.Context, bounds commitRange) ([]*Commit, error) {
	tips, err := w.readCommits(ctx, slices.Concat(bounds.excluded, bounds.included))
	if err != nil {
		return nil, err
	}
	walk := &rangeWalk{walker: w, bounds: bounds, queue: commitQueue{compare: compareByGeneration}}
	for _, tip := range tips[:len(bounds.excluded)] {
		walk.states.set(tip, rangeState{isExcluded: true})
	}
	for _, tip := range tips {
		walk.enqueueCommit(tip)
	}
	for !walk.isFinished() {
		if err := walk.visitNextCommit(ctx); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(walk.candidates, func(commit *Commit) bool { return walk.states.get(commit).isExcluded }), nil
}

type rangeState struct{ isQueued, isVisited, isExcluded bool }

// rangeWalk walks both sides of a range from the newest commit down, and stops
// when the excluded side can no longer reach a candidate.
type rangeWalk struct {
	walker *Walker
	bounds commitRange
	queue  commitQueue
	states commitTable[rangeState]
	// pendingCount is the number of commits in queue that are not excluded.
	pendingCount int
	candidates   []*Commit
	// lowestCandidate is the first candidate in the order of compareByGeneration.
	lowestCandidate *Commit
	// extraStepCount counts the steps taken to allow for wrong commit times.
	extraStepCount int
}

func (r *rangeWalk) isFinished() bool {
	switch {
	case r.pendingCount > 0:
		return false
	case r.queue.Len() == 0 || r.lowestCandidate == nil:
		return true
	case compareByGeneration(r.queue.peekCommit(), r.lowestCandidate) >= 0:
		return false
	case r.queue.peekCommit().hasGeneration():
		return true
	}
	// Only commit times say that the walk is complete. Spend as many further
	// steps as there are commits that they could still exclude.
	r.extraStepCount++
	return r.extraStepCount >= len(r.candidates)
}

func (r *rangeWalk) visitNextCommit(ctx context.Context) error {
	commit := r.queue.popCommit()
	state := r.states.get(commit)
	state.isVisited = true
	r.states.set(commit, state)
	if state.isExcluded {
		if r.bounds.excludedCuts[commit.ID] {
			return nil
		}
		return r.enqueueParents(ctx, commit)
	}
	r.pendingCount--
	if r.bounds.minTime > 0 && commit.Time < r.bounds.minTime {
		return nil
	}
	r.candidates = append(r.candidates, commit)
	if r.lowestCandidate == nil || compareByGeneration(commit, r.lowestCandidate) < 0 {
		r.lowestCandidate = commit
	}
	if r.bounds.includedCuts[commit.ID] {
		return nil
	}
	return r.enqueueParents(ctx, commit)
}

func (r *rangeWalk) enqueueParents(ctx context.Context, commit *Commit) error {
	for _, parent := range commit.parents {
		if err := r.walker.graph.readNode(ctx, parent); err != nil {
			return err
		}
		r.enqueueCommit(parent)
	}
	return nil
}

func (r *rangeWalk) enqueueCommit(commit *Commit) {
	state := r.states.get(commit)
	if state.isQueued {
		return
	}
	state.isQueued = true
	r.states.set(commit, state)
	r.queue.pushCommit(commit)
	if state.isExcluded {
		r.excludeParents(commit)
	} else {
		r.pendingCount++
	}
}

// excludeParents excludes the parents of commit, and their ancestors as far as
// the walk has seen them.
func (r *rangeWalk) excludeParents(commit *Commit) {
	for stack := []*Commit{commit}; len(stack) > 0; {
		commit, stack = stack[len(stack)-1], stack[:len(stack)-1]
		if r.bounds.excludedCuts[commit.ID] {
			continue
		}
		for _, parent := range commit.parents {
			state := r.states.get(parent)
			if state.isExcluded {
				continue
			}
			state.isExcluded = true
			r.states.set(parent, state)
			if state.isQueued {
				stack = append(stack, parent)
				if !state.isVisited {
					r.pendingCount--
				}
			}
		}
	}
}
