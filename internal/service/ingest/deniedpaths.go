package ingest

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

// pathCheck applies DeniedPaths. A new commit may only take the change of such a path from the parent that it merges,
// and a branch may only take it from the default branch. Its methods return a *rejectionError for a violation.
type pathCheck struct {
	*deniedPathDiffer
	history *ancestryProver
	// head is the default branch. Its ID is zero if it does not exist.
	head repostate.Ref
}

// checkDeniedPaths requires checkClosure and describeUpdates to have passed.
func (t *transaction) checkDeniedPaths(ctx context.Context) error {
	if len(t.request.Policy.DeniedPaths) == 0 {
		return nil
	}
	check := pathCheck{
		deniedPathDiffer: newDeniedPathDiffer(t.request.Format, t.request.Policy.Limits, t.newObjectReader().readObject),
		history:          newAncestryProver(t.graph.parents, t.basis.objects.GetLive, &t.reservation, 0),
		head:             repostate.Ref{Name: t.basis.state.Head, ID: t.basis.state.GetHeadID()},
	}
	for _, commit := range slices.SortedFunc(maps.Keys(t.graph.parents), object.ID.Compare) {
		if err := t.excuseStoredCommit(ctx, commit, check.checkCommit(ctx, commit)); err != nil {
			return err
		}
	}
	for _, update := range t.request.Updates {
		if strings.HasPrefix(update.Name, "refs/heads/") && !update.Old.IsZero() && !update.New.IsZero() {
			if err := check.checkBranchChange(ctx, update.Name, update.Old, update.New); err != nil {
				return err
			}
		}
	}
	return nil
}

// excuseStoredCommit returns checkErr, unless that rejects a commit which the client has only sent again.
func (t *transaction) excuseStoredCommit(ctx context.Context, commit object.ID, checkErr error) error {
	if !isRejection(checkErr) {
		return checkErr
	}
	if absent, err := t.selectNewObjects(ctx, []object.ID{commit}); err != nil || len(absent) == 0 {
		return err
	}
	return checkErr
}

// CheckMergedPaths decides whether limits allow merging the stored commits sources into the branch target of state.
// One push holds the merges of many credentials, so it has no Policy of its own.
func CheckMergedPaths(
	ctx context.Context, repo *repository.Repository, state *repostate.State, limits writelimit.Limits, target repostate.Ref, sources []repostate.MergeSource,
) (repostate.Verdict, error) {
	if len(limits.DeniedPaths) == 0 {
		return repostate.Verdict{}, nil
	}
	var reservation admission.Reservation
	defer reservation.Release()
	err := reservation.Reserve(ctx, repo.EstimateReadMemory(), admission.None)
	objects := repo.OpenObjects(state)
	check := pathCheck{
		deniedPathDiffer: newDeniedPathDiffer(state.Format, limits, objects.ReadObject),
		history:          newAncestryProver(nil, func() *odb.Snapshot { return objects }, &reservation, 0),
		head:             repostate.Ref{Name: state.Head, ID: state.GetHeadID()},
	}
	for index := 0; index < len(sources) && err == nil; index++ {
		var base object.ID
		if base, err = check.findMergeBase(ctx, target.ID, sources[index].Commit); err == nil {
			err = check.checkBranchChange(ctx, target.Name, base, sources[index].Commit)
		}
	}
	if rejection, found := errors.AsType[*rejectionError](err); found {
		return rejection.verdict, nil
	}
	return repostate.Verdict{}, err
}

// checkCommit checks a received commit.
func (c pathCheck) checkCommit(ctx context.Context, commit object.ID) error {
	parents := c.history.parents[commit]
	if len(parents) == 0 {
		parents = []object.ID{{}}
	}
	for _, parent := range parents {
		paths, err := c.listChanges(ctx, parent, commit)
		for index := 0; index < len(parents) && len(paths) > 0 && err == nil; index++ {
			if parents[index] != parent {
				err = c.removeMergedChanges(ctx, paths, commit, parent, parents[index])
			}
		}
		if err = cmp.Or(err, c.rejectPaths("", commit, paths)); err != nil {
			return err
		}
	}
	return nil
}

// removeMergedChanges deletes from paths those that theirs has changed since it left ours, and that merge has as in theirs.
func (c pathCheck) removeMergedChanges(ctx context.Context, paths pathSet, merge, ours, theirs object.ID) error {
	changed, err := c.listUnmergedChanges(ctx, ours, theirs)
	if err != nil {
		return err
	}
	differing, err := c.listChanges(ctx, theirs, merge)
	maps.DeleteFunc(paths, func(path string, _ bool) bool { return changed[path] && !differing[path] })
	return err
}

// checkBranchChange checks that the branch refName may receive the difference between the commits oldID and newID.
func (c pathCheck) checkBranchChange(ctx context.Context, refName string, oldID, newID object.ID) error {
	paths, err := c.listChanges(ctx, oldID, newID)
	if err == nil && len(paths) > 0 && refName != c.head.Name && !c.head.ID.IsZero() {
		var unmerged pathSet
		unmerged, err = c.listUnmergedChanges(ctx, c.head.ID, newID)
		maps.DeleteFunc(paths, func(path string, _ bool) bool { return !unmerged[path] })
	}
	return cmp.Or(err, c.rejectPaths(refName, newID, paths))
}

// listUnmergedChanges returns the denied paths of "git diff OURS...THEIRS".
func (c pathCheck) listUnmergedChanges(ctx context.Context, ours, theirs object.ID) (pathSet, error) {
	base, err := c.findMergeBase(ctx, ours, theirs)
	if err != nil {
		return nil, err
	}
	return c.listChanges(ctx, base, theirs)
}

// findMergeBase returns a newest stored commit that two commits reach, or zero. Received commits
// add no change of a denied path, so it need not consider them.
func (c pathCheck) findMergeBase(ctx context.Context, ours, theirs object.ID) (object.ID, error) {
	remainingVisits := math.MaxInt
	_, ourBoundary := c.history.walkPushedCommits(object.ID{}, ours, &remainingVisits)
	_, theirBoundary := c.history.walkPushedCommits(object.ID{}, theirs, &remainingVisits)
	if err := c.chargeWork(int64(math.MaxInt-remainingVisits)*commitVisitCost + int64(len(ourBoundary)*len(theirBoundary))*minReadCost); err != nil {
		return object.ID{}, err
	}
	reserve := func(byteCount int64) error { return c.history.reserveMemory(ctx, byteCount) }
	return revwalk.RunWithinBudget(ctx, reserve, func(ctx context.Context) (object.ID, error) {
		return findNewestBase(ctx, revwalk.NewWalker(c.history.getObjects()), ourBoundary, theirBoundary)
	})
}

// findNewestBase returns a merge base of one of ours and one of theirs that is not an ancestor of another, or zero.
func findNewestBase(ctx context.Context, walker *revwalk.Walker, ours, theirs []object.ID) (object.ID, error) {
	var candidates []object.ID
	for _, ourCommit := range ours {
		for _, theirCommit := range theirs {
			bases, err := walker.FindMergeBases(ctx, revwalk.CommitChain{Base: ourCommit}, theirCommit)
			if err != nil {
				return object.ID{}, err
			}
			candidates = append(candidates, bases...)
		}
	}
	if len(candidates) == 0 {
		return object.ID{}, nil
	}
	newest := candidates[0]
	for _, candidate := range candidates[1:] {
		if isNewer, err := walker.IsAncestor(ctx, newest, candidate); err != nil {
			return object.ID{}, err
		} else if isNewer {
			newest = candidate
		}
	}
	return newest, nil
}
