package repostate

import (
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// RequiredRef is a ref that must have the value ID at the position of a push.
type RequiredRef struct {
	_    struct{} `cbor:",toarray"`
	Name string
	ID   object.ID
}

// checkMergedSources rejects a push that merges a source whose ref was deleted or replaced.
func (s *State) checkMergedSources(batch *MergeBatch) Verdict {
	if changed := s.findChangedSource(batch); changed != nil {
		return Verdict{Code: Stale, Ref: changed.Name, Message: "the source of a merge changed during the push"}
	}
	return Verdict{}
}

// findChangedSource returns one of the RequiredRefs of batch that has another value in s, or nil. batch may be nil.
func (s *State) findChangedSource(batch *MergeBatch) (changed *RequiredRef) {
	for index := 0; batch != nil && index < len(batch.RequiredRefs); index++ { // One pass finds all unloaded blocks.
		if ref, _ := s.Refs.get(batch.RequiredRefs[index].Name); ref.ID != batch.RequiredRefs[index].ID {
			changed = &batch.RequiredRefs[index]
		}
	}
	return changed
}

// advanceRequiredRefs returns operation with the current value of each required ref that is known to have had only fast-forwards
// after the observed slot. Pushes to a source then reject no merge. s is previous after the decisions of record.
func (s *State) advanceRequiredRefs(operation *Operation, previous *State, record *SlotRecord) *Operation {
	if s.findChangedSource(operation.Merges) == nil {
		return operation
	}
	recent, current := previous.recent.alignTo(previous.Slot), listSlotChanges(record)
	advanced := *operation
	advanced.Merges = new(*operation.Merges)
	advanced.Merges.RequiredRefs = slices.Clone(operation.Merges.RequiredRefs)
	for index, required := range advanced.Merges.RequiredRefs {
		ref, exists := s.Refs.get(required.Name)
		if exists && !current.mayHaveRewoundRef(required.Name) && !recent.mayHaveRewoundRef(required.Name, operation.GetObservedSlot()) {
			advanced.Merges.RequiredRefs[index].ID = ref.ID
		}
	}
	return &advanced
}
