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

// maxTrustedBranchCount bounds the protected branches with which one write is compared.
const maxTrustedBranchCount = 100

// pathCheck applies DeniedPaths. A new commit may only take the change of such a path from the parent that it merges, and a
// branch or tag may only take it from a result of listTrustedTips. Its methods return a *rejectionError for a violation.
type pathCheck struct {
	*deniedPathDiffer
	history *ancestryProver
	repo    *repository.Repository
	state   *repostate.State
}

// checkDeniedPaths requires checkClosure and describeUpdates to have passed.
func (p *pendingPush) checkDeniedPaths(ctx context.Context) error {
	if len(p.request.Policy.DeniedPaths) == 0 {
		return nil
	}
	check := pathCheck{
		deniedPathDiffer: newDeniedPathDiffer(p.request.Format, p.request.Policy.Limits, p.newObjectReader().readObject),
		history:          newAncestryProver(p.graph.parents, p.basis.objects.GetLive, &p.reservation, 0),
		repo:             p.repo, state: p.basis.state,
	}
	for _, commit := range slices.SortedFunc(maps.Keys(p.graph.parents), object.ID.Compare) {
		if err := p.excuseStoredCommit(ctx, commit, check.checkCommit(ctx, commit)); err != nil {
			return err
		}
	}
	for _, update := range p.request.Updates {
		if err := check.checkUpdate(ctx, update); err != nil {
			return err
		}
	}
	return nil
}

// checkUpdate treats a new branch or tag as an update from its merge base with the default branch.
func (c pathCheck) checkUpdate(ctx context.Context, update repostate.RefUpdate) (err error) {
	oldID, newID := update.Old, cmp.Or(update.Peeled, update.New)
	isTag := strings.HasPrefix(update.Name, "refs/tags/")
	if newID.IsZero() || !isTag && !strings.HasPrefix(update.Name, "refs/heads/") {
		return nil
	}
	if isTag {
		if isCommit, err := c.isCommit(ctx, newID); !isCommit {
			return err
		}
	}
	if isTag || oldID.IsZero() {
		if oldID, err = c.findMergeBase(ctx, c.state.GetHeadID(), newID); err != nil {
			return err
		}
	}
	return c.checkRefChange(ctx, update.Name, oldID, newID)
}

// isCommit reports whether the object id, which is received or stored, is a commit.
func (c pathCheck) isCommit(ctx context.Context, id object.ID) (bool, error) {
	if _, isReceived := c.history.parents[id]; isReceived {
		return true, nil
	}
	infos, err := c.history.getObjects().Lookup(ctx, []object.ID{id})
	return err == nil && infos[0].Type == object.TypeCommit, err
}

// excuseStoredCommit returns checkErr, unless that rejects a commit which the client has only sent again.
func (p *pendingPush) excuseStoredCommit(ctx context.Context, commit object.ID, checkErr error) error {
	if !isRejection(checkErr) {
		return checkErr
	}
	if absent, err := p.basis.selectNewObjects(ctx, []object.ID{commit}); err != nil || len(absent) == 0 {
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
		repo:             repo, state: state,
	}
	for index := 0; index < len(sources) && err == nil; index++ {
		var base object.ID
		if base, err = check.findMergeBase(ctx, target.ID, sources[index].Commit); err == nil {
			err = check.checkRefChange(ctx, target.Name, base, sources[index].Commit)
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

// checkRefChange checks that the ref refName may receive the difference between the commits oldID and newID.
func (c pathCheck) checkRefChange(ctx context.Context, refName string, oldID, newID object.ID) error {
	paths, err := c.listChanges(ctx, oldID, newID)
	if err != nil || len(paths) == 0 {
		return err
	}
	trustedTips, err := c.listTrustedTips(ctx, refName)
	for index := 0; index < len(trustedTips) && len(paths) > 0 && err == nil; index++ {
		var unmerged pathSet
		unmerged, err = c.listUnmergedChanges(ctx, trustedTips[index], newID)
		maps.DeleteFunc(paths, func(path string, _ bool) bool { return !unmerged[path] })
	}
	return cmp.Or(err, c.rejectPaths(refName, newID, paths))
}

// listTrustedTips returns no commit for the default branch, the default branch's for a protected ref, and
// for any other ref also those of the protected branches.
func (c pathCheck) listTrustedTips(ctx context.Context, refName string) (tips []object.ID, _ error) {
	if refName == c.state.Head || c.state.GetHeadID().IsZero() {
		return nil, nil
	}
	if tips = []object.ID{c.state.GetHeadID()}; c.state.IsProtected(refName) {
		return tips, nil
	}
	err := c.repo.Log.ReadRefs(ctx, c.state, func(refs repostate.RefView) {
		tips = tips[:1]
		for _, pattern := range refs.Protected {
			prefix, _, _ := strings.Cut(pattern, "*")
			for _, ref := range refs.ListFirst(repostate.NewPrefixRange(prefix), maxTrustedBranchCount) {
				if len(tips) <= maxTrustedBranchCount && strings.HasPrefix(ref.Name, "refs/heads/") && refs.IsProtected(ref.Name) {
					tips = append(tips, ref.ID)
				}
			}
		}
	})
	return tips, err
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
	if ours.IsZero() {
		return ours, nil
	}
	remainingVisits := math.MaxInt
	_, ourBoundary := c.history.walkPushedCommits(object.ID{}, ours, &remainingVisits)
	_, theirBoundary := c.history.walkPushedCommits(object.ID{}, theirs, &remainingVisits)
	if err := c.chargeWork(int64(math.MaxInt-remainingVisits)*commitVisitCost + int64(len(ourBoundary)*len(theirBoundary))*minReadCost); err != nil {
		return object.ID{}, err
	}
	reserve := func(byteCount int64) error { return c.history.reserveMemory(ctx, byteCount) }
	return revwalk.RunWithinBudget(ctx, reserve, func(ctx context.Context) (object.ID, error) {
		walker := revwalk.NewWalker(c.history.getObjects())
		base, err := findNewestBase(ctx, walker, ourBoundary, theirBoundary)
		return base, cmp.Or(err, c.chargeWork(int64(walker.CountCommits())*commitVisitCost))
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
