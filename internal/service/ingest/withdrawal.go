package ingest

import (
	"context"
	"log/slog"
	"slices"

	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// FenceWithdrawnSources keeps the running merges of other repositories from landing what updates, or a deletion or rename of repo, has removed.
// state follows the updates or the rename's freeze, or precedes the deletion. A failure is only logged, because the write has been committed.
func (s *Service) FenceWithdrawnSources(ctx context.Context, repo *repository.Repository, state *repostate.State, updates []repostate.RefUpdate) {
	if s.options.FenceWithdrawnSources == nil {
		return
	}
	if err := s.options.FenceWithdrawnSources(context.WithoutCancel(ctx), repo, state, updates); err != nil { // A repeated push would be up to date.
		trace.AddAttributes(ctx, slog.String("merge_fence_error", err.Error()))
	}
}

// fenceDiscardedSources calls FenceWithdrawnSources if result is that of an accepted push that may have removed commits from a ref.
func (s *Service) fenceDiscardedSources(ctx context.Context, repo *repository.Repository, result *repolog.Result) {
	if result.Record == nil || !result.Verdict.IsAccepted() {
		return
	}
	mayDiscard := func(update repostate.RefUpdate) bool { return update.MayDiscardObjects() }
	// A merge discards nothing. A push with ChecksPeeledTags is stored with an empty batch of merges.
	if operation := result.GetOperation(); operation.Push != nil && (operation.Merges == nil || operation.Push.ChecksPeeledTags) && slices.ContainsFunc(operation.Push.Updates, mayDiscard) {
		s.FenceWithdrawnSources(ctx, repo, result.State, operation.Push.Updates)
	}
}
