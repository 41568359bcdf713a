package ingest

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// FenceWithdrawnSources keeps the running merges of other repositories from landing what updates, or a deletion or rename of repo, has removed.
// state follows the updates or the rename's freeze, or precedes the deletion. The write has been committed, but after an error it
// must not be acknowledged, since such a merge may still land. So the error wraps repolog.ErrOutcomeUnknown.
func (s *Service) FenceWithdrawnSources(ctx context.Context, repo *repository.Repository, state *repostate.State, updates []repostate.RefUpdate) error {
	if s.options.FenceWithdrawnSources == nil {
		return nil
	}
	err := s.options.FenceWithdrawnSources(context.WithoutCancel(ctx), repo, state, updates) // A repeated push would be up to date.
	if err == nil {
		return nil
	}
	trace.AddAttributes(ctx, slog.String("merge_fence_error", err.Error()))
	// The cause may concern another tenant's repository, so it is not wrapped, and selects no client's message or status.
	return fmt.Errorf("%w: a running merge of the removed commits could not be stopped: %s", repolog.ErrOutcomeUnknown, err.Error())
}

// FenceDiscardedSources calls FenceWithdrawnSources if result is that of an accepted push that may have removed commits from a ref.
// It precedes every acknowledgement of such a push, also that of a later copy.
func (s *Service) FenceDiscardedSources(ctx context.Context, repo *repository.Repository, result repolog.Result) error {
	if result.Record == nil || !result.Verdict.IsAccepted() {
		return nil
	}
	operation := result.GetOperation()
	mayDiscard := func(update repostate.RefUpdate) bool { // A merge discards only the sources that it deletes.
		return update.MayDiscardObjects() && (operation.Merges == nil || update.New.IsZero()) && !strings.HasPrefix(update.Name, repostate.QueueRefPrefix)
	}
	if operation.Push != nil && slices.ContainsFunc(operation.Push.Updates, mayDiscard) {
		return s.FenceWithdrawnSources(ctx, repo, result.State, operation.Push.Updates)
	}
	return nil
}
