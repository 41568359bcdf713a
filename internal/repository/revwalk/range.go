package revwalk

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
)

// maxExcludedSteps is the number of excluded commits after which a walk first tries to take the rest of them from
// bitmaps. It would otherwise visit all that are newer than the oldest fork point of a merged branch.
const maxExcludedSteps = 128

// objectsPerExcludedStep limits the objects on the way to those bitmaps, in proportion to the walk so far.
const objectsPerExcludedStep = 256

// commitRange describes the commits that are reachable from included but not
// from excluded.
type commitRange struct {
	included, excluded []object.ID
	// includedCuts and excludedCuts hold the commits whose parents that side of
	// the walk does not follow.
	includedCuts, excludedCuts idSet
	// minTime ends the included side at commits that are older.
	minTime int64
	// isExact makes the walk continue until generation numbers or the end of the excluded history prove it complete.
	isExact bool
}

// listRange returns the commits of bounds, roughly children first. It never
// omits a commit. Unless bounds.isExact, it may return an excluded one
// that was read without a generation number.
func (w *Walker) listRange(ctx context.Context, bounds commitRange) ([]*Commit, error) {
	return odb.RetryWithResult(ctx, w.objects, func(*packreader.Reader) ([]*Commit, error) { return w.walkRange(ctx, bounds) })
}

func (w *Walker) walkRange(ctx context.Context, bounds commitRange) ([]*Commit, error) {
	tips, err := w.readCommits(ctx, slices.Concat(bounds.excluded, bounds.included))
	if err != nil {
		return nil, err
	}
	walk := &rangeWalk{walker: w, bounds: bounds, queue: commitQueue{compare: compareByGeneration}, minUnorderedTime: math.MaxInt64}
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
	return walk.removeExcludedCandidates(ctx)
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
	// hasUnorderedCandidate reports that a candidate has no generation number.
	hasUnorderedCandidate bool
	// minUnorderedTime is the time of the oldest such candidate.
	minUnorderedTime int64
	// extraStepCount counts the steps taken to allow for wrong commit times.
	extraStepCount int
	// excludedStepCount counts the visits of excluded commits that have a generation number.
	excludedStepCount int
	// failedAttemptCount counts the searches that found no near bitmaps.
	failedAttemptCount int
	// excludedHistory is nil, or holds excluded commits with all their ancestors.
	excludedHistory *reach.Set
}

func (r *rangeWalk) removeExcludedCandidates(ctx context.Context) (included []*Commit, _ error) {
	for _, commit := range r.candidates {
		isInHistory, err := r.isInExcludedHistory(ctx, commit)
		if err != nil {
			return nil, err
		}
		if !isInHistory && !r.states.get(commit).isExcluded {
			included = append(included, commit)
		}
	}
	return included, nil
}

func (r *rangeWalk) isInExcludedHistory(ctx context.Context, commit *Commit) (bool, error) {
	if r.excludedHistory == nil {
		return false, nil
	}
	return r.excludedHistory.ContainsCopy(ctx, commit.ID, r.walker.graph.reader, commit.location)
}

func (r *rangeWalk) visitExcludedCommit(ctx context.Context, commit *Commit) error {
	if r.bounds.excludedCuts[commit.ID] {
		return nil
	}
	if commit.hasGeneration() {
		r.excludedStepCount++
	}
	// A bitmap would also cover the history below a cut.
	if r.excludedStepCount < maxExcludedSteps<<r.failedAttemptCount || r.excludedHistory != nil || len(r.bounds.excludedCuts) > 0 {
		return r.enqueueParents(ctx, commit)
	}
	tips := []object.ID{commit.ID}
	for _, queued := range r.queue.commits {
		if r.states.get(queued).isExcluded {
			tips = append(tips, queued.ID)
		}
	}
	history := reach.NewSet(r.walker.objects)
	if isAdded, err := history.TryAddHistory(ctx, tips, objectsPerExcludedStep*r.excludedStepCount); isAdded || err != nil {
		r.excludedHistory = history
		return err
	}
	r.failedAttemptCount++
	return r.enqueueParents(ctx, commit)
}

func (r *rangeWalk) isFinished() bool {
	switch {
	case r.pendingCount > 0:
		return false
	case r.queue.Len() == 0 || r.lowestCandidate == nil:
		return true
	case compareByGeneration(r.queue.peekCommit(), r.lowestCandidate) >= 0, r.bounds.isExact && r.hasUnorderedCandidate:
		return false
	case r.queue.peekCommit().hasGeneration():
		return !r.mayReachUnorderedCandidate()
	}
	// Only commit times say that the walk is complete. Spend as many further
	// steps as there are commits that they could still exclude.
	r.extraStepCount++
	return r.extraStepCount >= len(r.candidates)
}

// mayReachUnorderedCandidate reports whether a queued commit with a generation number may descend from a candidate without one.
// That needs a pack that is older than an optimized one but not optimized, such as one that a fork has inherited.
func (r *rangeWalk) mayReachUnorderedCandidate() bool {
	if !slices.ContainsFunc(r.queue.commits, func(queued *Commit) bool { return queued.Time > r.minUnorderedTime }) {
		return false
	}
	packs := r.walker.objects.GetReader().Packs
	if packs.GetFirstLiveOrdinal() > 0 { // A segment may have the commit of a layer or an upload.
		return true
	}
	var lastOptimized, firstUnoptimized uint64 = 0, math.MaxUint64
	for _, pack := range packs.Live {
		if odb.IsOptimized(pack) {
			lastOptimized = max(lastOptimized, cmp.Or(pack.Contents.Last, pack.AddedAt))
		} else {
			firstUnoptimized = min(firstUnoptimized, cmp.Or(pack.Contents.First, pack.AddedAt))
		}
	}
	return firstUnoptimized <= lastOptimized
}

func (r *rangeWalk) visitNextCommit(ctx context.Context) error {
	commit := r.queue.popCommit()
	state := r.states.get(commit)
	state.isVisited = true
	r.states.set(commit, state)
	if !state.isExcluded {
		r.pendingCount--
	}
	if isInHistory, err := r.isInExcludedHistory(ctx, commit); isInHistory || err != nil {
		return err
	}
	if state.isExcluded {
		return r.visitExcludedCommit(ctx, commit)
	}
	if r.bounds.minTime > 0 && commit.Time < r.bounds.minTime {
		return nil
	}
	r.candidates = append(r.candidates, commit)
	if !commit.hasGeneration() {
		r.hasUnorderedCandidate, r.minUnorderedTime = true, min(r.minUnorderedTime, commit.Time)
	}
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
