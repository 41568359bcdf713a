package repostate

import "slices"

// Any instance may decide an upload, minutes after its author has stopped, and by then a value
// may have changed and changed back. So an operation is accepted only if nothing that it relies
// on has changed after its observed slot. See journal/preconditions.md.

// GetObservedSlot returns the slot at which the operation's preconditions are fixed.
func (o *Operation) GetObservedSlot() uint64 {
	if o.ObservedAt != nil {
		return *o.ObservedAt
	}
	return o.ValidatedAt
}

// SetObservedSlot fixes the preconditions at slot. ValidatedAt must have its final value.
func (o *Operation) SetObservedSlot(slot uint64) {
	o.ObservedAt = nil
	if slot != o.ValidatedAt {
		o.ObservedAt = &slot
	}
}

func (s *State) checkPreconditions(operation *Operation) Verdict {
	check := preconditionCheck{s, operation.GetObservedSlot()}
	switch keyVerdict := s.checkRequestKeys(operation); {
	case !keyVerdict.IsAccepted(), operation.MergeAnswer != nil && operation.Push == nil:
		return keyVerdict
	case operation.Fence != nil, operation.Unpin != nil, operation.ReleaseSource != nil, operation.ReleaseLFSKeys != nil, operation.JoinRename != nil:
		return Verdict{} // Floors only rise, and slots and the IDs of pins and sources are never reused.
	case operation.Create != nil:
		return check.checkNotCreated()
	case operation.Push != nil && operation.Push.DependsOnSettings && s.ConfiguredSlot > check.observedSlot:
		return Verdict{Code: Stale, ChangedSlot: s.ConfiguredSlot, Message: "the settings changed during the request"}
	case operation.Push != nil && operation.Push.Configure != nil:
		return getFirstRejection(check.checkSameRepository(), check.checkRefsUnchanged(operation.Push), check.checkSettingsUnchanged())
	case operation.Push != nil: // Concurrent pushes to a free name all go to the repository that the first creates.
		return getFirstRejection(check.checkNotDeleted(), s.checkMergesUnchanged(operation), check.checkRefsUnchanged(operation.Push))
	case operation.AddLFSObjects != nil: // So do uploads of Git LFS objects.
		return check.checkNotDeleted()
	case operation.Configure != nil, operation.Freeze != nil && operation.Freeze.Target != "":
		return getFirstRejection(check.checkSameRepository(), check.checkSettingsUnchanged())
	default: // Within one repository, the key of a pack determines its content and its origin.
		return check.checkSameRepository()
	}
}

// CheckEffect accepts if nothing that operation changed in slot can have changed again. The verdict may be Unverified.
func (s *State) CheckEffect(operation *Operation, slot uint64) Verdict {
	if operation.Freeze != nil || operation.JoinRename != nil {
		if operation.JoinRename != nil {
			slot = operation.JoinRename.FrozenSlot
		}
		if s.FrozenSlot != slot { // A redirect keeps the FrozenSlot of its rename.
			return reject(Superseded, "the rename of slot %d is no longer in effect", slot)
		}
		return Verdict{}
	}
	if s.DeletedSlot >= slot && operation.Delete == nil {
		return preconditionCheck{s, slot - 1}.checkNotDeleted()
	}
	return s.CheckPreconditionsAfter(operation, slot)
}

// CheckPreconditionsAfter accepts if nothing that operation depends on has changed after slot. The verdict may be Unverified.
func (s *State) CheckPreconditionsAfter(operation *Operation, slot uint64) Verdict {
	later := *operation
	later.SetObservedSlot(slot)
	return s.checkPreconditions(&later)
}

// preconditionCheck finds the changes of a State after observedSlot.
type preconditionCheck struct {
	*State
	observedSlot uint64
}

func (c preconditionCheck) checkSameRepository() Verdict {
	return getFirstRejection(c.checkNotDeleted(), c.checkNotCreated())
}

func (c preconditionCheck) checkNotCreated() Verdict {
	if c.CreatedSlot > c.observedSlot {
		return Verdict{Code: AlreadyExists, ChangedSlot: c.CreatedSlot, Message: "another repository took the name during the request"}
	}
	return Verdict{}
}

func (c preconditionCheck) checkNotDeleted() Verdict {
	if c.DeletedSlot > c.observedSlot {
		return Verdict{Code: NotFound, ChangedSlot: c.DeletedSlot, Message: "repository was deleted or renamed during the request"}
	}
	return Verdict{}
}

func (c preconditionCheck) checkSettingsUnchanged() Verdict {
	if c.ConfiguredSlot > c.observedSlot {
		return reject(Unverified, "observed at slot %d, and some setting changed in slot %d", c.observedSlot, c.ConfiguredSlot)
	}
	return Verdict{}
}

func (c preconditionCheck) checkRefsUnchanged(push *Push) (verdict Verdict) {
	for index := range push.Updates {
		name := push.Updates[index].Name
		ref, isKnown := c.findLastChange(name, c.observedSlot)
		if ref.Slot > c.observedSlot {
			return rejectChangedRef(name, ref.Slot)
		}
		if !isKnown && c.TombstoneHorizon > c.observedSlot {
			verdict = reject(Unverified, "observed at slot %d, and ref deletions through slot %d are forgotten", c.observedSlot, c.TombstoneHorizon)
		}
	}
	return verdict
}

// GetUnchangedRef returns the ref name of earlier, a state of the same log, or the zero Ref. It returns false if that ref may differ from the one of v.
func (v RefView) GetUnchangedRef(name string, earlier *State) (_ Ref, isUnchanged bool) {
	// The state after an operation may precede the end of its slot, but a ref table does not.
	check := preconditionCheck{v.State, max(earlier.Slot-1, earlier.Refs.GetTableSlot())}
	ref, _ := v.Get(name)
	return ref, v.Slot >= earlier.Slot && v.LastReset.Slot == earlier.LastReset.Slot &&
		getFirstRejection(check.checkSameRepository(), check.checkRefsUnchanged(&Push{Updates: []RefUpdate{{Name: name}}})).IsAccepted()
}

// findLastChange returns the ref name or, with a zero ID, its last deletion after afterSlot.
func (s *State) findLastChange(name string, afterSlot uint64) (Ref, bool) {
	if ref, exists := s.Refs.get(name); exists {
		return ref, true
	}
	for _, tombstone := range slices.Backward(s.Tombstones) {
		if tombstone.Slot <= afterSlot {
			break
		}
		if tombstone.Name == name {
			return Ref{Name: name, Slot: tombstone.Slot}, true
		}
	}
	return Ref{}, false
}

func rejectChangedRef(name string, slot uint64) Verdict {
	return Verdict{Code: Stale, Ref: name, ChangedSlot: slot, Message: "stale info: ref was updated during the push; fetch first"}
}

// CheckRecord resolves an Unverified verdict. It rejects the operation if record, which
// follows its observed slot, may change one of its refs or settings.
func (o *Operation) CheckRecord(record *SlotRecord) Verdict {
	if record.IsLost {
		return Verdict{Code: Stale, ChangedSlot: record.Slot, Message: "stale info: the history after the observed slot is lost"}
	}
	for _, decision := range record.Decisions {
		switch other := decision.Operation; {
		case !decision.Verdict.IsAccepted():
		case o.GetConfigure() != nil && other.GetConfigure() != nil && o.GetConfigure().contradicts(other.GetConfigure()):
			return Verdict{Code: Superseded, ChangedSlot: record.Slot, Message: "a concurrent request gave the same setting another value"}
		case o.Push != nil && other.Push != nil:
			if name := o.Push.findRefChangedBy(other.Push); name != "" {
				return rejectChangedRef(name, record.Slot)
			}
		case o.Freeze != nil && other.Freeze != nil:
			return Verdict{Code: Superseded, ChangedSlot: record.Slot, Message: "a concurrent rename came first"}
		}
	}
	return Verdict{}
}

// findRefChangedBy returns the name of a ref of p that other changes, or "".
func (p *Push) findRefChangedBy(other *Push) string {
	isOwn := make(map[string]bool, len(p.Updates))
	for _, update := range p.Updates {
		isOwn[update.Name] = true
	}
	for _, update := range other.Updates {
		if update.Old != update.New && isOwn[update.Name] {
			return update.Name
		}
	}
	return ""
}

// contradicts reports whether the two operations give some setting different values.
func (c *Configure) contradicts(other *Configure) bool {
	return c.sharesSetting(other, func(ownValue, otherValue string) bool { return ownValue != otherValue })
}

// sharesSetting reports whether the two operations give some setting values for which matches is true.
func (c *Configure) sharesSetting(other *Configure, matches func(ownValue, otherValue string) bool) bool {
	ownValues := map[string][]string{}
	for assignment := range c.iterateAssignments() {
		ownValues[assignment.name] = append(ownValues[assignment.name], assignment.value)
	}
	for assignment := range other.iterateAssignments() {
		if slices.ContainsFunc(ownValues[assignment.name], func(ownValue string) bool { return matches(ownValue, assignment.value) }) {
			return true
		}
	}
	return false
}
