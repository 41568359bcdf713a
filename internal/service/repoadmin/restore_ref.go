package repoadmin

import (
	"cmp"
	"context"
	"fmt"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/refname"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

// RefRestoration is the update that restored a ref. Old is all zeros if the ref was absent.
type RefRestoration struct {
	Ref  string `json:"ref"`
	Old  string `json:"old"`
	New  string `json:"new"`
	Slot uint64 `json:"slot"`
}

// RestoreRefOptions selects the value to restore: that of Ref after Slot.
type RestoreRefOptions struct {
	Ref  string
	Slot uint64
	// IsRefLimited is that of the repostate.Operation.
	IsRefLimited bool
	// Policy is that of the ingest.Request.
	Policy writelimit.Policy
}

// RestoreRef sets a ref to a value that it had before. This is an ordinary
// push: it needs the objects, obeys protection, and can be undone in turn.
func (s *Service) RestoreRef(ctx context.Context, actor string, name reponame.Name, options RestoreRefOptions) (*RefRestoration, error) {
	refName, slot := refname.Qualify(options.Ref), options.Slot
	if err := cmp.Or(refname.Validate(refName), refname.ValidateFetchable(refName)); err != nil {
		return nil, newRejection(name, repostate.Invalid, "%v", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	repo := s.openRepository(name)
	precondition := repo.Committer.BindPrecondition(ctx, s.request.Precondition)
	state, err := LoadExisting(ctx, repo)
	if err == nil && (slot < state.CreatedSlot || slot > state.Slot) {
		err = newRejection(name, repostate.Invalid, "slot %d is outside the repository's history, slots %d to %d", slot, state.CreatedSlot, state.Slot)
	}
	if err != nil {
		return describeRestoration(s.ConfirmRejection(ctx, actor, name, nil, err))
	}
	current, err := repo.Log.Refs.GetRef(ctx, state, refName)
	if err != nil {
		return nil, err
	}
	pastID, err := findRestoredValue(ctx, repo, state, refName, slot)
	if err == nil && pastID.IsZero() {
		err = newRejection(name, repostate.NotFound, "%s did not exist after slot %d", refName, slot)
	}
	if err != nil {
		return describeRestoration(s.ConfirmRejection(ctx, actor, name, nil, err))
	}
	verdict, err := repo.Committer.StartWrite(ctx, commit.Request{Precondition: precondition}).CheckStatedSlot(ctx)
	if err = cmp.Or(err, CheckVerdict(name, verdict)); err != nil {
		return describeRestoration(s.ConfirmRejection(ctx, actor, name, nil, err))
	}
	stated := precondition.ObservedSlot
	if pastID == current.ID && s.request.ID == 0 && (stated == nil || *stated >= max(current.Slot, state.CreatedSlot)) {
		return &RefRestoration{Ref: refName, Old: pastID.String(), New: pastID.String(), Slot: state.Slot}, nil
	}
	updates := []repostate.RefUpdate{{Name: refName, Old: current.ID, New: pastID}}
	result, err := s.ingester.Push(ctx, repo, ingest.Request{
		Actor:              actor,
		IsRefLimited:       options.IsRefLimited,
		Policy:             options.Policy,
		Format:             state.Format,
		Updates:            updates,
		Options:            []string{fmt.Sprint(repostate.RestoreOptionPrefix, slot)},
		RequiresRepository: true,
		RestoresRefs:       true,
		RequestID:          s.request.ID,
		CopyKind:           ingest.SameNames,
		Precondition:       precondition.WithFreshState(state),
		ConfirmAccess:      func() error { return s.checkAccess(ctx) },
	})
	if err != nil {
		return nil, err
	}
	if result.Verdict.Code == repostate.Invalid { // The name was valid, and so were the objects.
		rejection := newRejection(name, repostate.NotFound, "the value of %s after slot %d is past its retention period", refName, slot)
		return describeRestoration(s.ConfirmRejection(ctx, actor, name, updates, rejection))
	}
	return describeRestoration(result, CheckVerdict(name, result.Verdict))
}

func (s *Service) checkAccess(ctx context.Context) error {
	if s.request.CheckAccess == nil {
		return nil
	}
	return s.request.CheckAccess(ctx)
}

func describeRestoration(result repolog.Result, err error) (*RefRestoration, error) {
	if err != nil {
		return nil, err
	}
	push := result.GetOperation().Push
	update := push.Updates[0]
	return &RefRestoration{Ref: update.Name, Old: push.Format.FormatID(update.Old), New: update.New.String(), Slot: result.Slot}, nil
}

// findPastValue returns the old value of the ref's first update after slot.
// It needs no checkpoint, and reads only the slots up to that update.
func findPastValue(ctx context.Context, repo *repository.Repository, state *repostate.State, refName string, slot uint64) (object.ID, error) {
	current, err := repo.Log.Refs.GetRef(ctx, state, refName)
	if err != nil {
		return object.ID{}, err
	}
	lastSlot := state.Slot
	if !current.ID.IsZero() {
		lastSlot = current.Slot
	}
	for record, err := range repo.Log.History.ReadRecords(ctx, slot+1, lastSlot) {
		if err != nil {
			return object.ID{}, err
		} else if record.IsLost {
			return object.ID{}, newRejection(repo.Name, repostate.NotFound, "the value at slot %d is unknown: the store has lost slot %d", slot, record.Slot)
		}
		for _, decision := range record.Decisions {
			if decision.Operation.Push == nil || !decision.Verdict.IsAccepted() {
				continue
			}
			for _, update := range decision.Operation.Push.Updates {
				if update.Name == refName {
					return update.Old, nil
				}
			}
		}
	}
	return current.ID, nil
}
