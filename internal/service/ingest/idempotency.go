package ingest

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// CopyKind tells which parts of the updates are equal in all copies of a request.
type CopyKind uint8

const (
	// SameOldValues suits a request that builds its own commit.
	SameOldValues CopyKind = iota
	// SameBlobs means that the blobs of its pack are equal too. Those of a built commit depend on its parents.
	SameBlobs
	// SameUpdates suits a request that states its old and new values.
	SameUpdates
	// SameNames suits a request that reads its old values from the repository.
	SameNames
)

// maxSharedBlobCount bounds the lookups that show that a request is new.
const maxSharedBlobCount = 16

// copyFinder tells from the stored objects whether another copy of a push may have been accepted.
type copyFinder struct{ *pendingPush }

func (f copyFinder) newCopyHints() commit.CopyHints {
	movesRef := slices.ContainsFunc(f.request.Updates, func(update repostate.RefUpdate) bool { return update.Old != update.New })
	hints := commit.CopyHints{
		MayLackFingerprint: !movesRef || f.request.CopyKind == SameNames, LacksSharedObject: f.lacksSharedObject, ReadFormerState: f.repo.ReadFormerState,
	}
	if f.request.CopyKind == SameUpdates {
		hints.LacksNewValues = f.lacksNewValues
	}
	return hints
}

func (f copyFinder) lacksNewValues(ctx context.Context, state *repostate.State, updates []repostate.RefUpdate) (bool, error) {
	if state.Format != f.request.Format {
		return true, nil
	}
	ids := make([]object.ID, len(updates))
	for index, update := range updates {
		if ids[index] = update.New; update.New.IsZero() {
			return false, nil
		}
	}
	infos, err := f.repo.OpenObjects(state).Lookup(ctx, ids)
	return err == nil && !slices.ContainsFunc(infos, func(info odb.Info) bool { return !info.IsAbsent() }), err
}

func (f copyFinder) lacksSharedObject(ctx context.Context, state *repostate.State) (bool, error) {
	if state.Format != f.request.Format {
		return true, nil
	}
	infos, err := f.repo.OpenObjects(state).Lookup(ctx, f.listSharedObjects())
	return err == nil && slices.ContainsFunc(infos, odb.Info.IsAbsent), err
}

// listSharedObjects returns some objects that the repository has after it has accepted any copy of the request.
func (f copyFinder) listSharedObjects() (ids []object.ID) {
	if f.request.CopyKind == SameUpdates {
		if index := slices.IndexFunc(f.request.Updates, func(update repostate.RefUpdate) bool { return !update.New.IsZero() }); index >= 0 {
			return []object.ID{f.request.Updates[index].New}
		}
	}
	if f.request.CopyKind != SameBlobs {
		return nil
	}
	for _, entry := range f.received.getEntries() {
		if entry.Type == object.TypeBlob && len(ids) < maxSharedBlobCount {
			ids = append(ids, entry.ID)
		}
	}
	return ids
}

// refusePush returns the result of an earlier copy, or else makes rejection that of every later one.
func (t *transaction) refusePush(ctx context.Context, rejection repostate.Verdict) (repolog.Result, error) {
	if err := t.request.ConfirmAccess(); err != nil {
		return repolog.Result{}, err
	}
	return t.write.RecordRejection(ctx, repostate.NewRefusal(rejection, t.request.Updates))
}

// refusePack returns the result of an earlier copy, or else packErr. The bases of a thin pack may have been deleted since that copy.
func (t *transaction) refusePack(ctx context.Context, packErr *PackError) (repolog.Result, error) {
	state, err := t.repo.Log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return repolog.Result{}, err
	}
	if state.Status == repostate.Redirected { // The new name may have the bases, and accept the push.
		return t.refusePush(ctx, state.EvaluateOperation(&repostate.Operation{Configure: &repostate.Configure{}}))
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
	return t.write.CheckNotResent(ctx, t.request.Updates)
}
