package ingest

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// CopyKind tells which parts of the updates are equal in all copies of a request.
type CopyKind uint8

const (
	// SameOldValues suits a request that builds its own commit.
	SameOldValues CopyKind = iota
	// SameUpdates suits a request that states its old and new values.
	SameUpdates
	// SameNames suits a request that reads its old values from the repository.
	SameNames
)

func newCopyHints(repo *repository.Repository, request Request) repolog.CopyHints {
	index := slices.IndexFunc(request.Updates, func(update repostate.RefUpdate) bool { return update.Old != update.New })
	hints := repolog.CopyHints{MayLackFingerprint: index < 0 || request.CopyKind == SameNames}
	if index >= 0 && request.CopyKind == SameUpdates && !request.Updates[index].New.IsZero() {
		newID := request.Updates[index].New
		hints.LacksNewValue = func(ctx context.Context, state *repostate.State) (bool, error) {
			if state.Format != request.Format {
				return true, nil
			}
			infos, err := repo.OpenObjects(state).Lookup(ctx, []object.ID{newID})
			return err == nil && infos[0].IsAbsent(), err
		}
	}
	return hints
}

// refusePush returns the result of an earlier copy, or else makes rejection that of every later one.
func (t *transaction) refusePush(ctx context.Context, rejection repostate.Verdict) (repolog.Result, error) {
	if err := t.request.ConfirmAccess(); err != nil {
		return repolog.Result{}, err
	}
	return t.observation.Refuse(ctx, t.request.Actor, t.request.RequestID, repostate.NewRefusal(rejection, t.request.Updates))
}

// refusePack returns the result of an earlier copy, or else packErr. The bases of a thin pack may have been deleted since that copy.
func (t *transaction) refusePack(ctx context.Context, packErr *PackError) (repolog.Result, error) {
	if _, err := t.repo.Log.ReadState(ctx, repolog.Fresh); err != nil {
		return repolog.Result{}, err
	}
	result, err := t.refusePush(ctx, newInvalidVerdict("", "%v", packErr))
	if err == nil && !result.IsReplayed() {
		return repolog.Result{}, packErr
	}
	return result, err
}

func (t *transaction) checkNotResent(ctx context.Context) error {
	if err := t.request.ConfirmAccess(); err != nil {
		return err
	}
	return t.observation.CheckNotResent(ctx, t.request.Actor, t.request.Updates)
}
