package maintenance

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// narrowedPin is a pin in the log of owner whose holder has copied the objects that it needs. Sweeps may have
// pruned those from owner and deleted their packs, so only the holder's first ref values still name them.
type narrowedPin struct {
	repostate.Pin
	owner reponame.Name
}

// listInheritedTips returns the ref values with which the holder of pin was created.
func (m *Maintainer) listInheritedTips(ctx context.Context, pin narrowedPin) (tips []object.ID, _ error) {
	holder, err := m.syncRepository(ctx, pin.Holder)
	if err != nil {
		return nil, err
	}
	isCreation := func(decision repostate.Decision) bool {
		create := decision.Operation.Create
		return create != nil && create.Source != nil && create.Source.Name == pin.owner && create.Source.PinID == pin.ID
	}
	for record, err := range holder.Log.ReadRecords(ctx, pin.HolderSlot+1, holder.state.CreatedSlot) {
		if err != nil {
			return nil, err
		}
		if index := slices.IndexFunc(record.Decisions, isCreation); index >= 0 {
			for _, ref := range record.Decisions[index].Operation.Create.Refs {
				tips = append(tips, ref.ID)
			}
			break
		}
	}
	return tips, nil
}
