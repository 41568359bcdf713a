package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

type storedCheckpoint struct {
	*repostate.Checkpoint
	key string
}

// checkLog replays the log from its first slot, and reports whether it reached the last one.
func (c *checker) checkLog(ctx context.Context) (isReplayed bool, err error) {
	// Checkpoints are read first, since newer ones soon replace them.
	checkpoints, err := c.readCheckpoints(ctx)
	if err != nil {
		return false, err
	}
	if isReplayed, err = c.replayNewSlots(ctx, checkpoints); err != nil || !isReplayed {
		return false, err
	}
	for _, checkpoint := range checkpoints {
		if checkpoint.Metadata.Slot > c.state.Slot {
			c.addProblem("slot", keys.GetSlotKey(c.name, c.state.Slot+1), "missing, although slot %d has a checkpoint", checkpoint.Metadata.Slot)
			return false, nil
		}
	}
	if c.state.Sequence == 0 { // The log may hold rejections.
		return false, repolog.ErrNoLog
	}
	return true, nil
}

func (c *checker) readCheckpoints(ctx context.Context) ([]storedCheckpoint, error) {
	var checkpoints []storedCheckpoint
	for info, err := range objstore.ListAll(ctx, c.Store, objstore.ListQuery{Prefix: keys.GetCheckpointsPrefix(c.name)}) {
		if err != nil {
			return nil, err
		}
		name, ok := keys.ParseCheckpointKey(info.Key)
		if !ok {
			continue
		}
		checkpoint, err := c.readCheckpoint(ctx, name)
		if checkpoints, err = c.appendCheckpoint(checkpoints, storedCheckpoint{checkpoint, info.Key}, err); err != nil {
			return nil, err
		}
	}
	c.report.CheckpointCount = len(checkpoints)
	latest, err := c.log.History.Checkpoints.ReadLatestCheckpoint(ctx)
	return c.appendCheckpoint(checkpoints, storedCheckpoint{latest, keys.GetLatestKey(c.name)}, err)
}

func (c *checker) readCheckpoint(ctx context.Context, name keys.Checkpoint) (*repostate.Checkpoint, error) {
	data, err := c.log.Store.ReadDerivedObject(ctx, name.GetKey(c.name), objstore.Range{})
	if err != nil {
		return nil, err
	}
	checkpoint, err := repostate.DecodeCheckpoint(data, name.Slot, name.BaseSlot)
	if err != nil {
		return nil, err
	}
	return checkpoint, c.log.History.Checkpoints.AttachRefs(ctx, checkpoint)
}

// appendCheckpoint takes the result of reading a checkpoint. It reports a damaged one, and ignores one that was collected.
func (c *checker) appendCheckpoint(checkpoints []storedCheckpoint, stored storedCheckpoint, readErr error) ([]storedCheckpoint, error) {
	switch {
	case readErr == nil:
		return append(checkpoints, stored), nil
	case errors.Is(readErr, repostate.ErrDamaged):
		c.addProblem("checkpoint", stored.key, "%v; deleting it is safe", readErr)
	case !errors.Is(readErr, objstore.ErrNotFound):
		return nil, readErr
	}
	return checkpoints, nil
}

func (c *checker) findLastSlot(ctx context.Context) (uint64, error) {
	for info, err := range objstore.ListAll(ctx, c.Store, objstore.ListQuery{Prefix: keys.GetSlotsPrefix(c.name), MaxKeys: 1}) {
		if slot, ok := keys.ParseSlotKey(info.Key); ok || err != nil {
			return slot, err
		}
	}
	return 0, nil
}

func (c *checker) replayNewSlots(ctx context.Context, checkpoints []storedCheckpoint) (isReplayed bool, err error) {
	listedSlot, err := c.findLastSlot(ctx)
	if err != nil {
		return false, err
	}
	lastSlot, err := c.log.Store.SkipUnlistedSlots(ctx, listedSlot)
	if err != nil || lastSlot <= c.state.Slot {
		return err == nil, err
	}
	c.reportProgress("replaying slots %d through %d", c.state.Slot+1, lastSlot)
	lastReset, err := c.log.History.LoadLastReset(ctx, lastSlot)
	if err != nil && !errors.Is(err, repostate.ErrDamaged) { // The replay reports damage.
		return false, err
	}
	// Every reader of an earlier checkpoint goes on to the Reset, which replaces its state.
	checkpoints = slices.DeleteFunc(slices.Clone(checkpoints), func(stored storedCheckpoint) bool { return stored.Metadata.Slot < lastReset.Slot })
	var detachedSlots []uint64
	for record, err := range c.log.History.ReadRecords(ctx, c.state.Slot+1, lastSlot) {
		if errors.Is(err, repostate.ErrDamaged) || errors.Is(err, objstore.ErrNotFound) {
			c.addProblem("slot", keys.GetSlotKey(c.name, c.state.Slot+1), "%v", err)
			return false, nil
		} else if err != nil {
			return false, err
		}
		if err := c.log.History.LoadRefFiles(ctx, record); err != nil {
			return false, err
		}
		if !lastReset.ErasesSlot(record.Slot) && c.state.CountContradictions(record) > 0 {
			c.addProblem("slot", keys.GetSlotKey(c.name, record.Slot), "the verdicts of slot %d do not follow from the earlier slots", record.Slot)
		}
		if !record.FollowsState(c.state) && !lastReset.InterruptsChainAt(record.Slot) {
			detachedSlots = append(detachedSlots, record.Slot)
		}
		previous := c.state
		c.state = previous.Apply(record).CollapseCohorts() // Each slot costs time for every entry of State.Packs.
		c.trackDeletions(previous, record)
		c.compareCheckpoints(checkpoints, len(detachedSlots) > 0)
	}
	err = c.reportDetachedSlots(ctx, detachedSlots)
	return err == nil, err
}

// reportDetachedSlots omits the slots that instances apply, unless the log has another problem, which they may have caused.
func (c *checker) reportDetachedSlots(ctx context.Context, slots []uint64) error {
	for _, slot := range slots {
		isContinued, err := c.log.History.IsContinuedByEarlierRelease(ctx, slot)
		if err != nil {
			return err
		}
		if !isContinued || len(c.report.Problems) > 0 {
			c.addProblem("slot", keys.GetSlotKey(c.name, slot), "slot %d follows a lost slot, and not the stored one", slot)
		}
	}
	return nil
}

func (c *checker) compareCheckpoints(checkpoints []storedCheckpoint, followsLostSlot bool) {
	advice := "deleting it is safe"
	if followsLostSlot {
		advice = "do not delete it: it may be the only record of a lost slot's changes"
	}
	for _, stored := range checkpoints {
		if stored.Metadata.Slot == c.state.Slot && !c.state.Refs.IsLost() && !stored.MatchesState(c.state) {
			c.addProblem("checkpoint", stored.key, "differs from the replay of slots 1 through %d; %s", stored.Metadata.Slot, advice)
		}
	}
}

// ListInvalidCheckpoints returns the keys of the checkpoints that are damaged or differ from the replay of an intact log.
// It needs no Options.Objects.
func ListInvalidCheckpoints(ctx context.Context, name reponame.Name, options Options) (checkpointKeys []string, err error) {
	c := newChecker(name, options)
	if _, err := c.checkLog(ctx); err != nil {
		return nil, err
	}
	for _, problem := range c.report.Problems {
		if problem.Kind != "checkpoint" {
			return nil, fmt.Errorf("%w: %s: %s", repostate.ErrDamaged, problem.Subject, problem.Message)
		}
		checkpointKeys = append(checkpointKeys, problem.Subject)
	}
	return checkpointKeys, nil
}
