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

// DropNewerConditions returns a copy of o without the fields that release 0.4.0 ignores and that can only reject it, or o if it has none.
func (o *Operation) DropNewerConditions() *Operation {
	relaxed := *o
	if o.Merges != nil && len(o.Merges.RequiredRefs) > 0 {
		relaxed.Merges = &MergeBatch{Outcomes: o.Merges.Outcomes}
	}
	if o.Push != nil && o.Push.RefQuota != nil && o.Push.RefQuota.IsExact {
		relaxed.Push = new(*o.Push)
		relaxed.Push.RefQuota = &RefQuota{MaxCount: o.Push.RefQuota.MaxCount, Patterns: o.Push.RefQuota.Patterns}
	}
	if relaxed == *o {
		return o
	}
	return &relaxed
}

// getVerifiableOperation returns the operation of d without the conditions that the writer of its slot may have ignored.
// Release 0.4.0 drops those from a slot, unless it stores an accepted push as the key of its pack.
func (d *Decision) getVerifiableOperation() *Operation {
	if relaxed := d.Operation.DropNewerConditions(); relaxed != d.Operation && d.Verdict.IsAccepted() && d.Operation.fitsPushForm() && d.Operation.isInPackKey() {
		return relaxed
	}
	return d.Operation
}
