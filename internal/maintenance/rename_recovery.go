package maintenance

import (
	"context"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func (c *collection) finishRename(ctx context.Context, rename repository.Rename) error {
	c.reportProgress("finishing the rename to %s", rename.Target)
	if c.policy.DryRun {
		return nil
	}
	return c.repository.FinishRename(ctx, rename)
}

// recoverRenameTarget creates the holder of pin again if a rename to it has ended and its log lacks the
// creation, as after a restore from a backup that overlapped the rename. The pin is then the last copy.
func (c *collection) recoverRenameTarget(ctx context.Context, state *repostate.State, pin repostate.Pin) error {
	if pin.Slot > state.DeletedSlot || pin.IsLFSOnly {
		return nil
	}
	holder, err := c.syncRepository(ctx, pin.Holder)
	if err != nil || c.isPinHeld(holder.state, pin) {
		return err
	}
	incarnations, err := c.repository.LoadIncarnations(ctx, state)
	pinned, _ := incarnations.FindBySequence(pin.ID)
	if err != nil || pinned.Rename.Target != pin.Holder {
		return err
	}
	return c.finishRename(ctx, pinned.Rename)
}
