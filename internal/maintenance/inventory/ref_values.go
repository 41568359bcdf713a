package inventory

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ListRefValues returns those of ids that a ref has had in one of segments. It omits the values that only a lost or damaged slot shows.
func ListRefValues(ctx context.Context, segments []lineage.LogSegment, ids ObjectIDs) (ObjectIDs, error) {
	var values []object.ID
	for _, segment := range segments {
		incarnations, err := segment.NameHistory.LoadIncarnations(ctx, segment.State)
		if errors.Is(err, repostate.ErrDamaged) {
			continue
		} else if err != nil {
			return nil, err
		}
		for _, incarnation := range incarnations {
			if incarnation.RepositoryID != segment.Incarnation.RepositoryID {
				continue
			}
			err := visitOperations(ctx, segment, incarnation, func(operation *repostate.Operation) {
				values = append(values, slices.DeleteFunc(listOperationValues(operation), func(id object.ID) bool { return !ids.Contains(id) })...)
			})
			if err != nil {
				return nil, err
			}
		}
	}
	return NewObjectIDs(values), nil
}

// visitOperations calls visit with the accepted operations of incarnation, which a rename or a restore has created. It skips lost and damaged slots.
func visitOperations(ctx context.Context, segment lineage.LogSegment, incarnation repository.Incarnation, visit func(*repostate.Operation)) error {
	lastSlot := segment.State.Slot
	if incarnation.DeletedSlot != 0 {
		lastSlot = incarnation.DeletedSlot
	}
	for nextSlot := incarnation.CreatedSlot; nextSlot <= lastSlot; {
		for record, err := range segment.Log.History.ReadRecords(ctx, nextSlot, lastSlot) {
			if nextSlot++; errors.Is(err, repostate.ErrDamaged) {
				break
			} else if err != nil {
				return err
			}
			// The first and the last slot may also have operations of another repository of the name.
			isCreated := record.Slot > incarnation.CreatedSlot
			for _, decision := range record.Decisions {
				switch operation := decision.Operation; {
				case !decision.Verdict.IsAccepted():
				case isCreated && operation.Delete != nil:
					return nil
				case isCreated || operation.Create != nil:
					isCreated = true
					visit(operation)
				}
			}
		}
	}
	return nil
}

// listOperationValues returns the values that refs have before or after operation, as far as it states them.
func listOperationValues(operation *repostate.Operation) (values []object.ID) {
	if create := operation.Create; create != nil {
		for _, ref := range create.ListRefs() {
			values = append(values, ref.ID)
		}
	}
	if push := operation.Push; push != nil {
		values = append(values, push.RetainedIDs...)
		for _, update := range push.Updates {
			values = append(values, update.Old, update.New)
		}
	}
	return values
}
