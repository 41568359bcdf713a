package maintenance

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func (c *collection) finishRename(ctx context.Context, rename repository.Rename) error {
	c.reportProgress("finishing the rename to %s", rename.Target)
	if c.policy.DryRun {
		return nil
	}
	return c.repository.FinishRename(ctx, rename)
}

func mayBeRenamePin(state *repostate.State, pin repostate.Pin) bool {
	return pin.Slot <= state.DeletedSlot && !pin.IsLFSOnly
}

// syncRenameCandidates concurrently reads the holders that recoverRenameTarget would read for pins.
// After an error the result lacks some holders, and recoverRenameTarget reads those again and reports the error.
func (c *collection) syncRenameCandidates(ctx context.Context, state *repostate.State, pins []repostate.Pin) map[reponame.Name]*repostate.State {
	var names []reponame.Name
	for _, pin := range pins {
		if mayBeRenamePin(state, pin) {
			names = append(names, pin.Holder)
		}
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	states, _ := mapConcurrently(ctx, c.options.CollectionConcurrency, names, func(ctx context.Context, name reponame.Name) (*repostate.State, error) {
		holder, err := c.syncRepository(ctx, name)
		if err != nil {
			return nil, err
		}
		return holder.state, nil
	})
	holderStates := make(map[reponame.Name]*repostate.State)
	for index, name := range names {
		holderStates[name] = states[index]
	}
	return holderStates
}

// recoverRenameTarget creates the holder of pin again if a rename to it has ended and its log lacks the
// creation, as after a restore from a backup that overlapped the rename. The pin is then the last copy.
func (c *collection) recoverRenameTarget(ctx context.Context, state *repostate.State, pin repostate.Pin) error {
	if !mayBeRenamePin(state, pin) {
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
