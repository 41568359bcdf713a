package uploadpack

import (
	"context"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository"
)

// awaitMerges moves to a state in which few unmerged uploads hold members of wants.
func (s *source) awaitMerges(ctx context.Context, wants []object.ID) error {
	if !s.repo.ShouldAwaitMerges(s.state, wants) {
		return nil
	}
	if err := s.repo.AwaitMerges(ctx, s.state, wants); err != nil {
		return err
	}
	s.cursor.State = s.repo.Log.NewCursor().State
	return s.refreshState(ctx)
}

// skipReplacedPacks is awaitMerges for a state that need not be fresh. The packs
// of an old state of a busy repository have probably been merged since.
func (s *source) skipReplacedPacks(ctx context.Context, wants []object.ID) error {
	if len(wants) >= repository.MinAwaitedPackCount && s.repo.Log.Activity.IsBusy() || s.repo.ShouldAwaitMerges(s.state, wants) {
		if err := s.refreshState(ctx); err != nil {
			return err
		}
	}
	return s.awaitMerges(ctx, wants)
}
