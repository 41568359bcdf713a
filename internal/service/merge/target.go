package merge

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/repoadmin"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

// target is the ref that a call merges into, in the newest state that the call has read.
type target struct {
	checkAccess  func(context.Context) error
	repo         *repository.Repository
	store        objstore.Store
	clock        *objstore.Clock
	ingester     *ingest.Service
	refName      string
	actor        string
	isRefLimited bool
	policy       writelimit.Policy
	// checkCredential is that of the Request.
	checkCredential CredentialCheck
	spoolBudget     spoolBudget
	pointers        *pointerFinder
	openRepository  func(reponame.Name) *repository.Repository

	state *repostate.State
	// ref is zero if state lacks it.
	ref repostate.Ref
}

func (t *target) setState(ctx context.Context, state *repostate.State) error {
	ref, err := t.repo.Log.Refs.GetRef(ctx, state, t.refName)
	if err == nil {
		t.state, t.ref = state, ref
	}
	return err
}

func (t *target) syncState(ctx context.Context) error {
	state, err := t.repo.Log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return err
	}
	return t.setState(ctx, state)
}

// advanceState is syncState after a lost race. The state that showed the loss saves a round trip in the next one.
func (t *target) advanceState(ctx context.Context) error {
	if cached := t.repo.Log.NewCursor().State; cached.Slot > t.state.Slot {
		return t.setState(ctx, cached)
	}
	return t.syncState(ctx)
}

func (t *target) newRejection(code repostate.VerdictCode, format string, arguments ...any) error {
	return repoadmin.CheckVerdict(t.repo.Name, repostate.Verdict{Code: code, Ref: t.refName, Message: fmt.Sprintf(format, arguments...)})
}

// checkWritable rejects a request that cannot succeed. expectedID is zero if any value will do.
func (t *target) checkWritable(ctx context.Context, expectedID object.ID) error {
	switch {
	case !t.state.Exists():
		return repoadmin.CheckExistence(ctx, t.repo, t.state)
	case t.state.Status == repostate.Frozen:
		return t.newRejection(repostate.Renamed, "repository is being renamed to %s", t.state.RenameTarget)
	case !strings.HasPrefix(t.refName, "refs/heads/"):
		return t.newRejection(repostate.Invalid, "ref is not a branch")
	case t.ref.ID.IsZero():
		return t.newRejection(repostate.NotFound, "ref does not exist")
	case !expectedID.IsZero() && expectedID != t.ref.ID:
		return t.newRejection(repostate.Stale, "ref is at %s, expected %s", t.ref.ID, expectedID)
	}
	return nil
}

// checkRefRules refuses a merge call whose result could not have the checks that the branch requires.
func (t *target) checkRefRules(request *repostate.MergeRequest) repostate.Verdict {
	verdict := repostate.Verdict{Code: repostate.Protected, Ref: t.refName}
	switch {
	case t.state.HasMergeQueue(t.refName):
		verdict.Message = "the branch has a merge queue; add the source to that queue"
	case request.Method == repostate.ByRevert && t.state.HasRequiredChecks(t.refName):
		verdict.Message = "the branch requires checks, which a new revert lacks; revert on another branch and merge that, or use a merge queue"
	default:
		return repostate.Verdict{}
	}
	return verdict
}

// checkDeniedPaths rejects sources that change a path which t.policy denies.
func (t *target) checkDeniedPaths(ctx context.Context, sources []repostate.MergeSource) error {
	state := t.repo.Log.NewCursor().State // It has the sources that were copied from forks.
	verdict, err := ingest.CheckMergedPaths(ctx, t.repo, state, t.policy.Limits, t.ref, sources)
	return cmp.Or(err, repoadmin.CheckVerdict(t.repo.Name, verdict))
}

// confirmAccess fails if the credential of one of requests is revoked.
func (t *target) confirmAccess(ctx context.Context, requests ...*repostate.MergeRequest) error {
	for index := 0; index < len(requests) && t.checkCredential != nil; index++ {
		if err := t.checkCredential(ctx, requests[index].Actor, *requests[index].Credential); err != nil {
			return err
		}
	}
	return nil
}

// commitPush commits request if its refs have not changed since t.state.
func (t *target) commitPush(ctx context.Context, request ingest.Request) (repolog.Result, error) {
	request.Actor, request.IsRefLimited, request.RequiresRepository = cmp.Or(request.Actor, t.actor), request.IsRefLimited || t.isRefLimited, true
	request.Format, request.Precondition = t.state.Format, commit.AtSlot(t.state.Slot)
	if confirmAccess := request.ConfirmAccess; t.checkAccess != nil {
		request.ConfirmAccess = func() error {
			if err := t.checkAccess(ctx); err != nil || confirmAccess == nil {
				return err
			}
			return confirmAccess()
		}
	}
	result, err := t.ingester.Push(ctx, t.repo, request)
	return result, cmp.Or(err, repoadmin.CheckVerdict(t.repo.Name, result.Verdict))
}

// commitRequests decides the first request, and as many further ones as fit in one push. It returns the slot of that push.
// selectLeases and onAccepted are those of the ingest.Request.
func (t *target) commitRequests(
	ctx context.Context, history *refHistory, requests []*repostate.MergeRequest,
	selectLeases func([]repostate.RefLease) []repostate.RefLease, onAccepted func(),
) (_ *repostate.MergeBatch, slot uint64, err error) {
	sources, noticeKeys, err := t.readSourcesAfterNotices(ctx, history, requests)
	defer func() { t.deleteNotices(ctx, noticeKeys, err) }()
	if err != nil {
		return nil, 0, err
	}
	update := repostate.RefUpdate{Name: t.refName, Old: t.ref.ID}
	var outcomes []repostate.MergeOutcome
	var recentUpdates []repostate.RecentUpdate
	var trustedBranches *repostate.TrustedBranches
	spool := t.ingester.NewSpool(ctx)
	defer spool.Close()
	err = t.runBatch(ctx, t.ref.ID, t.readRecentUpdates(ctx), requests, spool, func(ctx context.Context, built *batch) (err error) {
		for index := 0; err == nil && index < len(requests) && !built.isFull(); index++ {
			err = built.addRequest(ctx, requests[index], sources)
		}
		if err == nil {
			recentUpdates, err = built.listRecentUpdates(ctx)
		}
		update.New, outcomes, trustedBranches = built.tip, built.outcomes, built.trustedBranches
		return err
	})
	if err != nil {
		return nil, 0, err
	}
	usesTrustedBranches := slices.ContainsFunc(requests[:len(outcomes)], hasDeniedPaths)
	merges := &repostate.MergeBatch{Outcomes: outcomes, RequiredRefs: sources.listRequiredRefs(outcomes), RecentUpdates: recentUpdates}
	result, err := t.commitPush(ctx, ingest.Request{
		Actor: findLastMergingActor(outcomes), Updates: []repostate.RefUpdate{update}, Pack: spool.NewReader(), Merges: merges,
		ConfirmAccess: func() error { return t.confirmAccess(ctx, requests...) }, SelectLeases: selectLeases, OnAccepted: onAccepted,
		IsRefLimited:    usesTrustedBranches, // The ref, whose denied paths are unchecked, must not become the default branch.
		TrustedBranches: trustedBranches,
	})
	if err != nil {
		return nil, 0, err
	}
	t.state, t.ref = result.State, repostate.Ref{} // A call that reads more than objects syncs first.
	return merges, result.Slot, nil
}

// findLastMergingActor returns the actor whose request gave the ref its new value, or "".
func findLastMergingActor(outcomes []repostate.MergeOutcome) string {
	for _, outcome := range slices.Backward(outcomes) {
		if len(outcome.ListMergedSources()) > 0 {
			return outcome.Actor
		}
	}
	return ""
}

func (t *target) listMissingChecks(ctx context.Context, commit object.ID) (missing []string, err error) {
	if t.state.HasMergeQueue(t.refName) { // Only a dry run gets here, and the source of an entry needs no check.
		return nil, nil
	}
	err = t.repo.Log.ReadRefs(ctx, t.state, func(refs repostate.RefView) { missing = refs.ListMissingChecks(t.refName, commit) })
	return missing, err
}
