package repostate

import "slices"

// Release 0.4.0 shares format version 3, but lacks MergeBatch.RequiredRefs, RefQuota.IsExact and Push.ChecksPeeledTags.
// Its verify and repair decide the stored operations again, so a slot holds each one in a form that gets the same verdict
// without those fields. An upload keeps its own form, which any release may decide. See journal/bugs/release-reports-new-verdicts-as-damage.md.

// newCompatibleOperation returns operation, or a copy of it, that gets verdict after s with and without those fields.
func (s *State) newCompatibleOperation(operation *Operation, verdict Verdict) *Operation {
	push := operation.Push
	if push == nil || operation.Merges == nil && push.RefQuota == nil && !push.ChecksPeeledTags {
		return operation
	}
	stored := *operation
	stored.Push = new(*push)
	switch changed := s.findChangedSource(operation.Merges); {
	case verdict.IsAccepted() && push.ChecksPeeledTags: // A batch needs only the checks of its merged sources.
		stored.Merges = &MergeBatch{}
		stored.SetObservedSlot(max(operation.GetObservedSlot(), s.EmptyMergeSlot))
	case verdict.IsAccepted():
		return operation
	case changed != nil: // This update is stale, because the ref is not at changed.ID.
		stored.Push.Updates = append(slices.Clip(push.Updates), RefUpdate{Name: changed.Name, Old: changed.ID, New: changed.ID})
	case verdict.Code == Restricted && push.RefQuota != nil: // The count of all refs is no lower, and needs no scan.
		stored.Push.RefQuota = &RefQuota{MaxCount: push.RefQuota.MaxCount}
	default:
		return operation
	}
	return &stored
}
