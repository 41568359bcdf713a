package verify

import (
	"context"
	"maps"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// trackDeletions updates deletedStates after record, which followed previous.
func (c *checker) trackDeletions(previous *repostate.State, record *repostate.SlotRecord) {
	maps.DeleteFunc(c.deletedStates, func(pinID uint64, _ *repostate.State) bool {
		_, isRestorable := c.state.GetPin(pinID)
		return !isRestorable
	})
	if c.state.DeletedSlot != record.Slot {
		return
	}
	for _, pin := range c.state.Pins {
		if pin.Holder == "" && pin.Slot == record.Slot {
			c.deletedStates[pin.ID] = previous.ApplyThrough(record, pin.ID-1)
		}
	}
}

// checkDeletedLFSObjects checks the Git LFS objects of each deleted repository that can still be restored.
func (c *checker) checkDeletedLFSObjects(ctx context.Context) error {
	for _, state := range c.deletedStates {
		deleted := newChecker(c.name, c.Options)
		deleted.state = state
		if err := deleted.checkLFSObjects(ctx); err != nil {
			return err
		}
		for _, problem := range deleted.report.Problems {
			c.addProblem(problem.Kind, problem.Subject, "%s, in a deleted repository that can be restored", problem.Message)
		}
	}
	return nil
}
