package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

// checkDeniedPaths sets p.trustedBranches. It requires checkClosure and describeUpdates to have passed.
func (p *pendingPush) checkDeniedPaths(ctx context.Context) (err error) {
	p.trustedBranches = p.request.TrustedBranches
	if verdict := p.basis.state.CheckTrustedBranches(p.trustedBranches, p.request.Updates); !verdict.IsAccepted() {
		return &rejectionError{repostate.Verdict{Code: repostate.Stale, Message: verdict.Message}}
	}
	if len(p.request.Policy.DeniedPaths) == 0 {
		return nil
	}
	prover := newAncestryProver(nil, nil, &p.reservation, 0)
	reserve := func(byteCount int64) error { return prover.reserveMemory(ctx, byteCount) }
	if p.trustedBranches, err = revwalk.RunWithinBudget(ctx, reserve, p.runPathCheck); err != nil || p.trustedBranches == nil {
		return err
	}
	return p.basis.confirmTrustedBranches(ctx, p.trustedBranches, p.request.Updates)
}

// mayPromoteUncheckedBranch reports whether the push must not choose the default branch, because it could
// choose an existing one, whose denied paths it has not checked.
func (p *pendingPush) mayPromoteUncheckedBranch() bool {
	return len(p.request.Policy.DeniedPaths) > 0 && p.basis.state.Exists() && slices.ContainsFunc(p.request.Updates, func(update repostate.RefUpdate) bool {
		return !update.Old.IsZero() && !update.New.IsZero() && strings.HasPrefix(update.Name, "refs/heads/")
	})
}

// runPathCheck returns nil if the push is valid whatever happens to other branches and to the settings.
func (p *pendingPush) runPathCheck(ctx context.Context) (*repostate.TrustedBranches, error) {
	differ := newDeniedPathDiffer(p.request.Format, p.request.Policy.Limits, p.newObjectReader().readObject)
	check := newPathCheck(differ, p.repo, p.basis.state, p.graph.parents, func() *revwalk.Walker { return revwalk.NewWalker(p.basis.objects.GetLive()) })
	for _, commit := range slices.SortedFunc(maps.Keys(p.graph.parents), object.ID.Compare) {
		if err := p.excuseStoredCommit(ctx, commit, check.checkNewCommit(ctx, commit)); err != nil {
			return nil, err
		}
	}
	for _, update := range p.request.Updates {
		if err := p.checkUpdatePaths(ctx, check, update); err != nil {
			return nil, err
		}
	}
	if !check.dependsOnSettings {
		return nil, nil
	}
	trusted := check.state.NewTrustedBranches(p.request.Updates...)
	return trusted, check.recordTrust(ctx, trusted)
}

// checkUpdatePaths checks an update of a branch, or of a tag of a commit.
func (p *pendingPush) checkUpdatePaths(ctx context.Context, check *pathCheck, update repostate.RefUpdate) error {
	newID := cmp.Or(update.Peeled, update.New)
	switch isBranch := strings.HasPrefix(update.Name, "refs/heads/"); {
	case isBranch && newID.IsZero():
		if update.Name == check.state.Head && !update.Old.IsZero() {
			return newLimitRejection(update.Name, fmt.Errorf("%w deny-path: the deletion of the default branch would make another branch the default", writelimit.ErrExceeded))
		}
		check.dependsOnSettings = check.dependsOnSettings || !check.state.HeadIsExplicit
		return nil
	case isBranch:
		return check.checkRefUpdate(ctx, update.Name, update.Old, newID)
	case newID.IsZero() || !strings.HasPrefix(update.Name, "refs/tags/"):
		return nil
	}
	if _, isReceivedCommit := p.graph.parents[newID]; !isReceivedCommit {
		if infos, err := p.basis.objects.GetLive().Lookup(ctx, []object.ID{newID}); err != nil || infos[0].Type != object.TypeCommit {
			return err
		}
	}
	return check.checkRefUpdate(ctx, update.Name, object.ID{}, newID)
}

// excuseStoredCommit returns checkErr, unless that rejects a commit which the client has only sent again.
func (p *pendingPush) excuseStoredCommit(ctx context.Context, commit object.ID, checkErr error) error {
	if _, isDenied := errors.AsType[*deniedChangeError](checkErr); !isDenied {
		return checkErr
	}
	if absent, err := p.basis.selectNewObjects(ctx, []object.ID{commit}); err != nil || len(absent) == 0 {
		return err
	}
	return checkErr
}

// CheckMergedPaths rejects a merge of the stored commits sources into the branch target of state, if one of them has a change
// of a denied path that target may not receive. ListDeniedChanges must still check the commits that the merge creates.
func CheckMergedPaths(
	ctx context.Context, repo *repository.Repository, state *repostate.State, limits writelimit.Limits, target repostate.Ref, sources []repostate.MergeSource,
) (repostate.Verdict, error) {
	if len(limits.DeniedPaths) == 0 {
		return repostate.Verdict{}, nil
	}
	var reservation admission.Reservation
	defer reservation.Release()
	if err := reservation.Reserve(ctx, repo.EstimateReadMemory(), admission.None); err != nil {
		return repostate.Verdict{}, err
	}
	objects, prover := repo.OpenObjects(state), newAncestryProver(nil, nil, &reservation, 0)
	reserve := func(byteCount int64) error { return prover.reserveMemory(ctx, byteCount) }
	_, err := revwalk.RunWithinBudget(ctx, reserve, func(ctx context.Context) (_ struct{}, err error) {
		differ := newDeniedPathDiffer(state.Format, limits, objects.ReadObject)
		check := newPathCheck(differ, repo, state, nil, func() *revwalk.Walker { return revwalk.NewWalker(objects) })
		for index := 0; index < len(sources) && err == nil; index++ {
			err = check.checkMergeSource(ctx, target, sources[index].Commit)
		}
		return struct{}{}, err
	})
	if rejection, found := errors.AsType[*rejectionError](err); found {
		return rejection.verdict, nil
	}
	return repostate.Verdict{}, err
}

// MergedUpdate is the part of an update of a branch that merges one source.
type MergedUpdate struct {
	repostate.RefUpdate
	// NewCommits holds the parents of each commit that the merge has created.
	NewCommits map[object.ID][]object.ID
	// ReadObject reads the new and the stored objects.
	ReadObject func(context.Context, object.ID) (object.Type, []byte, error)
	// Walker receives NewCommits. Those of earlier sources must have been added to it.
	Walker *revwalk.Walker
	// TrustedBranches receives what the check of an allowed update has relied on.
	TrustedBranches *repostate.TrustedBranches
}

// ListDeniedChanges returns the paths for which a push of update with limits would be rejected in state.
// One push holds the merges of many credentials, so it has no Policy of its own.
func ListDeniedChanges(ctx context.Context, repo *repository.Repository, state *repostate.State, limits writelimit.Limits, update MergedUpdate) (_ []string, err error) {
	check := newPathCheck(newDeniedPathDiffer(state.Format, limits, update.ReadObject), repo, state, update.NewCommits, func() *revwalk.Walker { return update.Walker })
	for _, commit := range slices.SortedFunc(maps.Keys(update.NewCommits), object.ID.Compare) {
		if err = check.checkNewCommit(ctx, commit); err != nil {
			break
		}
	}
	if err == nil {
		err = check.checkRefUpdate(ctx, update.Name, update.Old, update.New)
	}
	if err == nil {
		err = check.recordTrust(ctx, update.TrustedBranches)
	}
	if denied, found := errors.AsType[*deniedChangeError](err); found {
		return denied.paths, nil
	}
	if isRejection(err) {
		return nil, &PackError{err}
	}
	return nil, err
}
