package api

import (
	"errors"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// withRenameRecovery finishes the rename for which serve rejects a write. The instance that started it may have crashed.
func withRenameRecovery(serve func(*call) error) func(*call) error {
	return func(c *call) error {
		err := serve(c)
		if rejection, found := errors.AsType[*repoadmin.RejectionError](err); found && rejection.Verdict.Code == repostate.Renamed {
			if state := c.repo.Log.NewCursor().State; state.Status == repostate.Frozen {
				_ = c.repo.FinishRename(c.ctx, repository.GetRename(c.repo.Name, state)) // The rejection holds, and the next write tries again.
			}
		}
		return err
	}
}
