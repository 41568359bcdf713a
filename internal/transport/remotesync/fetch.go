package remotesync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/repoadmin"
	"github.com/veltrane/packlog/internal/transport/gitremote"
)

var (
	errShallowRemote = fmt.Errorf("%w: the remote is a shallow repository", ErrInvalidRequest)
	errValidated     = errors.New("the push was only validated")
)

// fetch is a transfer from the remote.
type fetch struct {
	*transfer
	history
	advertisement *gitremote.Advertisement
	updates       plan
}

func runFetch(ctx context.Context, t *transfer) ([]Result, error) {
	// The state is read first: older values of the remote could undo a concurrent fetch.
	state, err := t.Repository.SyncCreatable(ctx)
	if err == nil && (!state.Exists() || state.IsImporting) {
		err = t.Grant.Limits.CheckCreation(string(t.Repository.Name))
	}
	if err != nil {
		return nil, err
	}
	t.Precondition = t.Precondition.WithFreshState(state)
	f := &fetch{transfer: t, history: history{t.Repository, state}}
	if f.advertisement, err = t.readRemoteRefs(ctx, gitremote.UploadPack, t.listPatterns(true)); err != nil {
		return nil, err
	}
	defer f.advertisement.Release()
	if err := f.planFetch(ctx); err != nil {
		return nil, err
	}
	for len(f.updates.listPending()) > 0 {
		if err := f.downloadAndCommit(ctx); err != nil {
			return nil, err
		}
	}
	return f.updates.listResults(), nil
}

// planFetch sets f.updates, and rejects those that the credential or the repository's rules exclude whatever their objects are.
func (f *fetch) planFetch(ctx context.Context) error {
	if f.advertisement.IsShallow {
		return errShallowRemote
	}
	if f.advertisement.IsEmpty() {
		f.advertisement.Format = f.state.Format
	} else if f.state.Exists() && !f.state.AcceptsAnyFormat() && f.advertisement.Format != f.state.Format {
		return newFormatError(f.advertisement.Format, f.state.Format)
	}
	destinations, err := f.readLocalRefs(ctx, f.state, f.listPatterns(false))
	if err != nil {
		return err
	}
	if f.updates, err = planUpdates(f.refspecs, f.advertisement.Refs, destinations, f.Prunes); err != nil {
		return err
	}
	f.updates.repeatRejections(f.earlierRejections)
	pending := f.updates.listPending()
	verdicts := make([]repostate.Verdict, len(pending))
	err = f.repo.Log.ReadRefs(ctx, f.state, func(refs repostate.RefView) {
		for index, current := range pending {
			push := &repostate.Push{Format: f.advertisement.Format, Updates: []repostate.RefUpdate{current.getRefUpdate()}, ChecksPeeledTags: true}
			push.Updates[0].Peeled = current.target.Peeled
			verdicts[index] = refs.EvaluateOperation(&repostate.Operation{ValidatedAt: f.state.Slot, Push: push})
		}
	})
	for index, current := range pending {
		if err := f.Grant.AuthorizeRef(current.Ref); err != nil {
			current.setRejected(codeForbidden, err.Error())
		} else if verdicts[index].Code == repostate.Protected {
			current.setRejected(verdicts[index].Code.String(), verdicts[index].Message)
		}
	}
	return err
}

func newFormatError(remoteFormat, localFormat object.Format) error {
	return fmt.Errorf("%w: the remote has object format %s, and the repository has %s", ErrInvalidRequest, remoteFormat, localFormat)
}

func (u *update) getRefUpdate() repostate.RefUpdate {
	return repostate.RefUpdate{Name: u.Ref, Old: u.oldID, New: u.target.ID}
}

// downloadPack returns the objects that the pending updates need and the repository lacks, or nil, and the sorted IDs that it has requested. The caller closes the pack.
func (f *fetch) downloadPack(ctx context.Context) (_ *pack.Spool, wants []object.ID, _ error) {
	pending := f.updates.listPending()
	if len(pending.listTargets()) == 0 {
		return nil, nil, nil
	}
	tips := []object.ID{f.state.GetHeadID()}
	for _, current := range pending {
		tips = append(tips, current.oldID)
	}
	tips = slices.DeleteFunc(tips, object.ID.IsZero)
	advertisedIDs := listAdvertisedIDs(f.advertisement)
	types, err := f.lookUpTypes(ctx, slices.Concat(advertisedIDs, tips))
	if err != nil {
		return nil, nil, err
	}
	isStored := func(id object.ID) bool { return types[id] != 0 }
	// Another ref may have the commits of a diverged ref. A push for each such ref would index the pack again.
	storedUpdates := slices.DeleteFunc(slices.Clone(pending), func(current *update) bool { return !isStored(current.target.ID) || !isStored(current.oldID) })
	if err := f.rejectNonFastForwards(ctx, storedUpdates, types); err != nil {
		return nil, nil, err
	}
	wants = object.SortIDs(slices.DeleteFunc(pending.listTargets(), isStored))
	if len(wants) == 0 {
		return nil, nil, nil
	}
	verdict, err := f.repo.Committer.PreviewGate(ctx, &repostate.Operation{Push: &repostate.Push{}, Pack: &repostate.Pack{}})
	if err = cmp.Or(err, repoadmin.CheckVerdict(f.repo.Name, verdict)); err != nil {
		return nil, nil, err
	}
	haves, err := f.findCommonCommits(ctx, f.remote, f.advertisement, tips)
	if err != nil {
		return nil, nil, err
	}
	for id, objectType := range types {
		if objectType == object.TypeCommit {
			haves = append(haves, id)
		}
	}
	input, err := f.remote.OpenPack(ctx, f.advertisement, wants, object.SortIDs(haves))
	if err != nil {
		return nil, nil, err
	}
	defer input.Close()
	received, err := f.options.Ingester.ReceivePack(ctx, input)
	return received, wants, err
}

// downloadAndCommit decides at least one pending update. A push is atomic, so it repeats the push without each ref that causes a rejection.
// The objects of a rejected ref must not be stored: a purge may have removed them. So a pack that has some only serves to find the other rejections.
func (f *fetch) downloadAndCommit(ctx context.Context) error {
	received, wants, err := f.downloadPack(ctx)
	if received != nil {
		defer received.Close()
		err = f.decideChangedRefs(ctx, f.updates.listPending())
	}
	for pending := f.updates.listPending(); err == nil && len(pending) > 0; pending = f.updates.listPending() {
		var result repolog.Result
		if push := f.buildPush(ctx, pending, received); !f.updates.hasRejectedTarget(wants) {
			result, err = f.commitPush(ctx, push)
		} else if result, err = f.validatePush(ctx, push); errors.Is(err, errValidated) {
			return nil
		}
		if err == nil {
			err = f.applyResult(ctx, pending, result)
		}
	}
	return err
}

// validatePush stores nothing. It returns a rejection, or errValidated.
func (f *fetch) validatePush(ctx context.Context, push ingest.Request) (repolog.Result, error) {
	push.RequiresLFSObjects, push.ConfirmAccess = false, func() error { return errValidated }
	return f.options.Ingester.Push(ctx, f.repo, push)
}

// commitPush first downloads the Git LFS objects of push. The remote's refusal to serve those is an error only if push needs them.
func (f *fetch) commitPush(ctx context.Context, push ingest.Request) (repolog.Result, error) {
	var refusal error
	fetchLFSObjects := f.newLFSDownloader(func(ctx context.Context, objects []gitremote.LFSObject) ([]gitremote.LFSTransfer, error) {
		transfers, err := f.remote.PlanLFSDownloads(ctx, objects)
		if remoteErr, found := errors.AsType[*gitremote.Error](err); found && remoteErr.IsRefusal() {
			refusal, err = err, nil
		}
		return transfers, err
	})
	lacksObjects := false
	push.OnMissingLFSObjects = func(oids []string) {
		lacksObjects = len(oids) > 0 && !slices.Contains(f.PushOptions, ingest.AllowMissingLFSOption)
	}
	result, err := f.options.Ingester.PushWithLFSObjects(ctx, f.repo, push, fetchLFSObjects)
	if err == nil && lacksObjects && refusal != nil {
		err = fmt.Errorf("%w; the push option %s omits the objects", refusal, ingest.AllowMissingLFSOption)
	}
	return result, err
}

// applyResult decides at least one of pending by the result of their push, or returns an error.
func (f *fetch) applyResult(ctx context.Context, pending plan, result repolog.Result) error {
	verdict := result.Verdict
	if verdict.IsAccepted() {
		for _, current := range pending {
			current.Status = Updated
		}
		return f.adoptDefaultBranch(ctx, result.State)
	}
	index := slices.IndexFunc(pending, func(current *update) bool { return current.Ref == verdict.Ref })
	if index < 0 || verdict.Code == repostate.Restricted { // A limit of the credential applies to the whole call, as to a push.
		return repoadmin.CheckVerdict(f.repo.Name, verdict)
	}
	return f.applyRejection(ctx, pending, pending[index], verdict)
}

func (f *fetch) buildPush(ctx context.Context, pending plan, received *pack.Spool) ingest.Request {
	requiresFastForward := map[string]bool{}
	push := ingest.Request{
		Actor: f.Grant.Subject, IsRefLimited: f.Grant.IsRefLimited(), Policy: f.Grant.GetWritePolicy(), Precondition: f.Precondition,
		Format: f.advertisement.Format, Options: f.PushOptions, RequiresLFSObjects: true,
		ConfirmAccess:       func() error { return f.confirmAccess(ctx) },
		RequiresFastForward: func(name string) bool { return requiresFastForward[name] },
	}
	for _, current := range pending {
		push.Updates, requiresFastForward[current.Ref] = append(push.Updates, current.getRefUpdate()), current.requiresFastForward()
	}
	if received != nil && len(pending.listTargets()) > 0 {
		push.Pack = received.NewReader()
	}
	return push
}

// applyRejection decides rejected, and after a lost race every other of pending that has lost it too.
func (f *fetch) applyRejection(ctx context.Context, pending plan, rejected *update, verdict repostate.Verdict) error {
	if rejected.setRejected(verdict.Code.String(), verdict.Message); verdict.Code != repostate.Stale {
		return nil
	}
	if verdict.Message == ingest.NonFastForwardMessage {
		rejected.setNonFastForward()
	}
	return f.decideChangedRefs(ctx, pending)
}

// decideChangedRefs decides those of pending whose ref a concurrent write has changed. That may be a repetition of this fetch on another instance.
func (f *fetch) decideChangedRefs(ctx context.Context, pending plan) error {
	state, err := f.repo.Log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return err
	}
	values, err := f.readLocalRefs(ctx, state, f.listPatterns(false))
	for _, current := range pending {
		switch value := values[current.Ref].ID; {
		case value == current.target.ID:
			current.setUpToDate()
		case value != current.oldID:
			current.setRejected(repostate.Stale.String(), "the ref changed during the fetch; repeat the request")
		}
	}
	return cmp.Or(err, f.confirmAccess(ctx))
}

// adoptDefaultBranch makes the first fetch into a repository select the remote's default branch. state follows that fetch.
// A first push selects one of its branches too, unless its credential is limited.
func (f *fetch) adoptDefaultBranch(ctx context.Context, state *repostate.State) error {
	index := slices.IndexFunc(f.updates, func(current *update) bool {
		return current.Status == Updated && current.Source != "" && current.Source == f.advertisement.DefaultBranch && strings.HasPrefix(current.Ref, "refs/heads/")
	})
	isLimited := f.Grant.IsRefLimited() || len(f.Grant.Limits.DeniedPaths) > 0
	if index < 0 || isLimited || !f.state.GetHeadID().IsZero() || state.HeadIsExplicit || state.Head == f.updates[index].Ref {
		return nil
	}
	operation := repostate.Operation{Actor: f.Grant.Subject, ValidatedAt: state.Slot, Configure: &repostate.Configure{Head: f.updates[index].Ref}}
	_, err := f.repo.Committer.StartWrite(ctx, commit.NewRequest(&operation)).CommitOperation(ctx, operation) // A rejection means that a later change has precedence.
	return err
}
