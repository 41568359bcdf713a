package repoadmin

import (
	"context"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/process/pause"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxRetryDelay is how long before a request an equal operation may be its first copy.
const maxRetryDelay = 2 * time.Minute

// checkRepetitionNotUndone returns ErrUnorderedChange if another copy of operation may have been applied,
// and was undone while the request was stalled or its instance was paused. See journal/bug-paused-retry-applies-twice.md.
func (s *Service) checkRepetitionNotUndone(ctx context.Context, repo observedRepository, operation *repostate.Operation) error {
	if pausedAt := pause.GetRecentStart(ctx); !pausedAt.IsZero() && pausedAt.Before(repo.arrivedAt) {
		repo.arrivedAt, repo.isStalled = pausedAt.Add(pause.MaxStartError), true
	}
	repeatedSlot, undoSlot := repo.state.CreatedSlot, repo.state.DeletedSlot
	if repo.state.Exists() {
		repeatedSlot, undoSlot = undoSlot, repeatedSlot
	} else if repo.state.Status == repostate.Redirected { // Any later request may have written the redirect.
		undoSlot = repo.state.FrozenSlot
	}
	if !repo.isStalled || operation.Configure != nil || min(repeatedSlot, undoSlot) == 0 || s.measureWriterDelay(repo, repo.state.Time) < -maxRetryDelay {
		return nil
	}
	repeated, err := repo.Log.ReadRecord(ctx, repeatedSlot)
	if err != nil || s.measureWriterDelay(repo, repeated.Time) < -maxRetryDelay || !slices.ContainsFunc(repeated.Decisions, func(decision repostate.Decision) bool {
		return decision.Verdict.IsAccepted() && isRepetition(operation, decision.Operation)
	}) {
		return err
	}
	minDelay, err := s.measureMinSlotDelay(ctx, repo, undoSlot)
	if err != nil || minDelay < -storeTimeUncertainty {
		return err
	}
	undo, err := repo.Log.ReadRecord(ctx, undoSlot)
	if err == nil && (minDelay > 0 || s.measureWriterDelay(repo, undo.Time) > 0) {
		return repolog.ErrUnorderedChange
	}
	return err
}

// isRepetition reports whether two creations or deletions of one name may stem from copies of a request.
func isRepetition(operation, other *repostate.Operation) bool {
	switch create := operation.Create; {
	case operation.Delete != nil:
		return other.Delete != nil && other.Delete.RedirectTo == "" && other.Actor == operation.Actor
	case create == nil || other.Create == nil:
		return false
	case create.RestoredPinID != 0 || other.Create.RestoredPinID != 0: // Each deletion has its own pin.
		return create.RestoredPinID != 0 && other.Create.RestoredPinID != 0 && other.Actor == operation.Actor
	case create.Settings.RenamedFrom != "" || other.Create.Settings.RenamedFrom != "": // Any actor may finish a rename.
		return create.Settings.RenamedFrom == other.Create.Settings.RenamedFrom
	default:
		return create.Settings.ForkedFrom == other.Create.Settings.ForkedFrom && other.Actor == operation.Actor
	}
}
