package repostate

import (
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// ListDiscardedIDs returns the values whose retention period begins if o is accepted. It omits those of a push whose format differs.
func (o *Operation) ListDiscardedIDs(format object.Format) []object.ID {
	if o.Condemn != nil {
		return o.Condemn.RetainedIDs
	}
	if o.Push == nil || o.Push.Format != format {
		return nil
	}
	ids := slices.Clip(o.Push.RetainedIDs)
	for _, update := range o.Push.Updates {
		if update.MayDiscardObjects() {
			ids = append(ids, update.Old)
		}
	}
	return ids
}
