package ingest

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// validationBasis is the state against which a push is validated. A state of any age can
// accept a push, because the log decides it again. Only a fresh one can reject it.
type validationBasis struct {
	repo        *repository.Repository
	cursor      *repolog.Cursor
	firstUpdate repostate.RefUpdate
	state       *repostate.State
	objects     *repository.ValidationReader
	// assumesAbsence is set by assumeAbsence.
	assumesAbsence bool
	// recentStateLoaded is closed when the background read of a recent state has ended.
	recentStateLoaded chan struct{}
}

// startValidationBasis starts with the cached state. It loads a recent one in the
// background, and then the pack indexes if request has a pack.
func startValidationBasis(ctx context.Context, repo *repository.Repository, request Request) *validationBasis {
	b := &validationBasis{repo: repo, cursor: repo.Log.NewCursor(), recentStateLoaded: make(chan struct{})}
	if len(request.Updates) > 0 {
		b.firstUpdate = request.Updates[0]
	}
	repo.Log.Reader.ExpectUpload()
	if request.Pack != nil {
		repo.Tip.StartTipLoad()
		repo.Log.Writer.ExpectUpload()
	}
	b.setState(b.cursor.State)
	cachedState, objects := b.state, b.objects
	go panicguard.RunPrefetch(func() {
		if state, err := b.loadRecentState(ctx, request); err == nil && ctx.Err() == nil && request.Pack != nil {
			if state != cachedState {
				objects = repo.NewValidationReader(state, b.firstUpdate)
			}
			objects.ReadAheadBases(ctx, nil)
		}
	})
	return b
}

func (b *validationBasis) loadRecentState(ctx context.Context, request Request) (*repostate.State, error) {
	defer close(b.recentStateLoaded)
	if len(request.Policy.DeniedPaths) > 0 { // The read for confirmTrustedBranches then overlaps the validation.
		go panicguard.RunPrefetch(func() { _, _ = b.repo.Log.ReadState(ctx, repolog.Fresh) })
	}
	return b.repo.Log.ReadState(ctx, repolog.Recent)
}

// setState moves to state, unless that is not newer.
func (b *validationBasis) setState(state *repostate.State) {
	if b.state == nil || state.Slot > b.state.Slot {
		b.state, b.objects = state, b.repo.NewValidationReader(state, b.firstUpdate)
	}
}

// assumeAbsence lets a cold instance validate and upload the push during its first sync.
func (b *validationBasis) assumeAbsence() {
	if b.repo.Log.Reader.GetState().Slot == 0 {
		b.assumesAbsence = true
		b.cursor.AssumeAbsence()
	}
}

// catchUpWith follows the read of the recent state, which is under way, until the default branch or the pushed ref has had each of
// parents. Another parent is probably newer than the state, and only a search of every segment would show its absence.
func (b *validationBasis) catchUpWith(ctx context.Context, parents []object.ID) error {
	if err := b.cursor.Advance(ctx, repolog.Loaded); err != nil {
		return err
	}
	return b.cursor.AdvanceUntil(ctx, func(state *repostate.State) bool {
		isUnknown := func(id object.ID) bool { return id != b.firstUpdate.Old && !state.WasHead(id) }
		return !repository.HasTreeCache(state) || !slices.ContainsFunc(parents, isUnknown)
	})
}

// runCheck calls check, and calls it again on a fresh state if it returns a *rejectionError or an absent object.
func (b *validationBasis) runCheck(ctx context.Context, check func() error) error {
	return b.cursor.Confirm(ctx, func() error {
		if b.state.Slot == 0 && !b.assumesAbsence { // The hint may lead to a newer state than the first one that a cold instance has loaded.
			b.repo.Tip.AwaitTipIndex(ctx, b.cursor.State)
			b.setState(b.repo.Log.NewCursor().State)
		}
		b.setState(b.cursor.State)
		return check()
	}, dependsOnState)
}

// confirmTrustedBranches makes runCheck start again if trusted does not hold in a fresh state. That spares the upload of a push which the log would return.
func (b *validationBasis) confirmTrustedBranches(ctx context.Context, trusted *repostate.TrustedBranches, updates []repostate.RefUpdate) error {
	if err := b.cursor.Advance(ctx, repolog.Fresh); err != nil {
		return err
	}
	if verdict := b.cursor.State.CheckTrustedBranches(trusted, updates); !verdict.IsAccepted() && b.cursor.State.Slot > b.state.Slot {
		return &rejectionError{verdict}
	}
	return nil
}

func dependsOnState(err error) bool {
	_, isAbsentTree := errors.AsType[absentTreeError](err)
	return isAbsentTree || isRejection(err) || errors.Is(err, odb.ErrNotFound) // Only one reader of the basis may have moved to a fresh state.
}

func isRejection(err error) bool {
	_, found := errors.AsType[*rejectionError](err)
	return found
}

// selectNewObjects returns those of ids that the repository lacks. A client that has not fetched also sends stored objects again.
func (b *validationBasis) selectNewObjects(ctx context.Context, ids []object.ID) (selected []object.ID, err error) {
	for batch := range slices.Chunk(ids, maxLookupBatchSize) {
		infos, err := b.objects.Lookup(ctx, batch)
		if err != nil {
			return nil, err
		}
		for index, id := range batch {
			if infos[index].IsAbsent() {
				selected = append(selected, id)
			}
		}
	}
	return selected, nil
}
