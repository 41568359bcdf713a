package repostate

// Release 0.4.0 wrote format version 3 without knowing MergeBatch.RequiredRefs and RefQuota.IsExact, and decided
// the uploads of later builds as if they lacked those conditions. This file lets verify and repair decide its slots alike.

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

// getVerifiableOperation returns the operation of decision without the conditions that the writer of r may have ignored.
// Release 0.4.0 drops those from a slot, unless it stores an accepted push as the key of its pack.
func (r *SlotRecord) getVerifiableOperation(decision Decision) *Operation {
	operation := decision.Operation
	if r.EarlierVersion == 3 && decision.Verdict.IsAccepted() && operation.fitsPushForm() && operation.isInPackKey() {
		return operation.DropNewerConditions()
	}
	return operation
}

// IsReadableByVersion3 reports whether the log of s is empty or ends in a format version before FormatVersion.
func (s *State) IsReadableByVersion3() bool { return s.Slot == 0 || s.hasEarlierVersion }

// KeepVersion3 makes r, a new record whose operations all exist in version 3, a record of that version. It must precede Seal.
func (r *SlotRecord) KeepVersion3() { r.EarlierVersion = firstChainedVersion }
