package repostate

import (
	"hash/maphash"
	"slices"
)

// The bounds of recentChanges. The size covers the deletions of the largest push.
const (
	maxChangedSlotCount  = 1024
	maxRecentChangesSize = 4 << 20
)

// recentChanges holds what the last slots changed and a checkpoint forgets: the deleted and rewound refs, and the settings. With it, the
// writer of a slot resolves an Unverified verdict itself. An author that does so can lose to a new change in every attempt.
// It exists only in memory, and is immutable.
type recentChanges struct {
	// slots holds those from horizon+1 through lastSlot that have such a change, oldest first.
	slots             []*slotChanges
	horizon, lastSlot uint64
	size              int
}

type slotChanges struct {
	// settings has only the decisions that changed settings or started a rename.
	settings SlotRecord
	// deletedNameHashes and rewoundNameHashes are sorted. The latter covers the other updates that may be no fast-forward.
	deletedNameHashes, rewoundNameHashes []uint64
	size                                 int
}

var refNameSeed = maphash.MakeSeed()

func hashRefName(name string) uint64 { return maphash.String(refNameSeed, name) }

func listSlotChanges(record *SlotRecord) *slotChanges {
	const bytesPerHash, bytesPerOperation = 8, 512
	changes := &slotChanges{settings: SlotRecord{Slot: record.Slot}}
	for _, decision := range record.Decisions {
		operation := decision.Operation
		if !decision.Verdict.IsAccepted() {
			continue
		}
		if configure := operation.GetConfigure(); configure != nil || operation.Freeze != nil {
			changes.settings.Decisions = append(changes.settings.Decisions, Decision{Operation: &Operation{Configure: configure, Freeze: operation.Freeze}})
			changes.size += bytesPerOperation + configure.getPatternSize()
		}
		for index := 0; operation.Push != nil && index < len(operation.Push.Updates); index++ {
			if update := &operation.Push.Updates[index]; update.New.IsZero() && !update.Old.IsZero() {
				changes.deletedNameHashes = append(changes.deletedNameHashes, hashRefName(update.Name))
				changes.size += bytesPerHash
			} else if update.MayDiscardObjects() {
				changes.rewoundNameHashes = append(changes.rewoundNameHashes, hashRefName(update.Name))
				changes.size += bytesPerHash
			}
		}
	}
	slices.Sort(changes.deletedNameHashes)
	slices.Sort(changes.rewoundNameHashes)
	return changes
}

// mayHaveRewoundRef reports whether the slot may have deleted or rewound the ref name.
func (c *slotChanges) mayHaveRewoundRef(name string) bool {
	_, isDeleted := slices.BinarySearch(c.deletedNameHashes, hashRefName(name))
	_, isRewound := slices.BinarySearch(c.rewoundNameHashes, hashRefName(name))
	return isDeleted || isRewound
}

// mayHaveRewoundRef reports whether a slot after afterSlot may have deleted or rewound the ref name.
func (r recentChanges) mayHaveRewoundRef(name string, afterSlot uint64) bool {
	return afterSlot < r.horizon || slices.ContainsFunc(r.slots, func(changes *slotChanges) bool {
		return changes.settings.Slot > afterSlot && changes.mayHaveRewoundRef(name)
	})
}

func (c *Configure) getPatternSize() (size int) {
	if c != nil {
		for _, pattern := range slices.Concat(c.Protect, c.Unprotect) {
			size += len(pattern)
		}
		for _, rule := range c.RefRules {
			size += len(rule.String())
		}
	}
	return size
}

// alignTo returns r if it ends at slot. Otherwise a checkpoint has skipped slots, and it returns an empty range.
func (r recentChanges) alignTo(slot uint64) recentChanges {
	if r.lastSlot != slot {
		return recentChanges{horizon: slot, lastSlot: slot}
	}
	return r
}

// addRecord returns the changes up to record.
func (r recentChanges) addRecord(record *SlotRecord) recentChanges {
	r = r.alignTo(record.Slot - 1)
	r.lastSlot = record.Slot
	if changes := listSlotChanges(record); changes.size > 0 {
		r.size += changes.size
		for len(r.slots) > 0 && (r.size > maxRecentChangesSize || len(r.slots) >= maxChangedSlotCount) {
			r.horizon, r.size, r.slots = r.slots[0].settings.Slot, r.size-r.slots[0].size, r.slots[1:]
		}
		r.slots = append(slices.Clip(r.slots), changes)
	}
	return r
}

// provesPreconditions reports whether no slot after the observed slot of an Unverified operation, up to
// that of s, conflicts with it. A ref that is absent can only have changed if it was deleted.
func (s *State) provesPreconditions(operation *Operation) bool {
	recent, observedSlot := s.recent.alignTo(s.Slot), operation.GetObservedSlot()
	for _, changes := range slices.Backward(recent.slots) {
		if changes.settings.Slot <= observedSlot {
			break
		}
		mayBeDeleted := func(update RefUpdate) bool {
			_, found := slices.BinarySearch(changes.deletedNameHashes, hashRefName(update.Name))
			return found
		}
		if operation.Push != nil && slices.ContainsFunc(operation.Push.Updates, mayBeDeleted) || !operation.isIndependentOf(&changes.settings) {
			return false
		}
	}
	return observedSlot >= recent.horizon
}

// isIndependentOf is stricter than CheckRecord: it also excludes a setting that got the same value. The operation
// may then be an abandoned one that was repeated, and accepting it would supersede its client's next change.
func (o *Operation) isIndependentOf(record *SlotRecord) bool {
	own := o.GetConfigure()
	isRepetition := func(decision Decision) bool {
		other := decision.Operation.GetConfigure()
		return other != nil && decision.Verdict.IsAccepted() && own.sharesSetting(other, func(_, _ string) bool { return true })
	}
	return o.CheckRecord(record).IsAccepted() && (own == nil || !slices.ContainsFunc(record.Decisions, isRepetition))
}
