package pruning

import (
	"context"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// listRoots returns the values of the refs, and the values that refs lost
// within the retention period. No value lost in or before prunedThroughSlot is among them.
// With lacksPacks, an absent value is a root too, since it may be in a pack that objects omits.
func (p *Pruner) listRoots(ctx context.Context, state *repostate.State, objects *odb.Snapshot, lacksPacks bool) (roots []object.ID, prunedThroughSlot uint64, err error) {
	discarded, prunedThroughSlot, err := p.listDiscardedValues(ctx, state)
	if err != nil {
		return nil, 0, err
	}
	// A value is absent after a pruning with a shorter retention, or if it belonged to a deleted repository.
	infos, err := objects.Lookup(ctx, discarded)
	if err != nil {
		return nil, 0, err
	}
	for index, info := range infos {
		if !info.IsAbsent() || lacksPacks {
			roots = append(roots, discarded[index])
		}
	}
	tips, err := job.ListTips(ctx, p.Repository, state)
	return append(roots, tips...), prunedThroughSlot, err
}

func (p *Pruner) listDiscardedValues(ctx context.Context, state *repostate.State) (values []object.ID, prunedThroughSlot uint64, err error) {
	// A purge may have given up younger values. If its Retire kept them, no later pruning would be due.
	firstSlot := state.PrunedThroughSlot + 1
	prunedThroughSlot = state.Slot
	err = p.VisitRecentOperations(ctx, firstSlot, state.LastDiscardSlot, p.Policy.Retention, func(slot uint64, operation *repostate.Operation) {
		if operation.Push == nil || operation.Push.Format != state.Format {
			return
		}
		for _, update := range operation.Push.Updates {
			if update.MayDiscardObjects() {
				values, prunedThroughSlot = append(values, update.Old), slot-1
			}
		}
	})
	return values, prunedThroughSlot, err
}
