package recovery

import (
	"crypto/rand"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// actor is the Operation.Actor of every operation that this package appends.
const actor = "recovery"

// draft is the planned log of one name: the slots that it keeps, and those that recovery appends.
type draft struct {
	*listing
	// history includes the appended slots.
	*history
	// head is the stored history up to its first defect, whatever the draft keeps of it.
	head *history
	// lastValidSlot is the last stored slot whose changes stay. It precedes Report.KeptSlot only after keepSubstitutes.
	lastValidSlot uint64
	// substitutedKeys holds the missing packs that others replace, and unsubstitutedKeys the other missing keys of head.
	substitutedKeys, unsubstitutedKeys []string
	// undoesLastPruning means that a substitute for those packs predates the last pruning, and so may hold the pruned objects.
	undoesLastPruning bool
	// mayLackLastSlot means that the name is damaged, and an upload may belong to a further slot, although no key proves one.
	mayLackLastSlot bool
	// lacksReportedSlot means that a slot which an earlier run has reported as missing may still not have arrived.
	lacksReportedSlot bool
	// needsFormerPacks means that the name is damaged, and that a former name has retired packs from which a later run may restore it.
	// hasFormerPacks marks the owners of those packs.
	needsFormerPacks, hasFormerPacks bool
	// undoneArrivals holds the creations by a rename among the undone slots.
	undoneArrivals []arrival
	clock          *objstore.Clock
	report         Report
	// appended holds the new slots. Those from releaseIndex on are written after the earlier ones of every name.
	appended     []*repostate.SlotRecord
	releaseIndex int
	links        []keys.Link
	// releasedKeys holds the packs and Git LFS prefixes of the states that the plan drops. Other states may still protect them.
	releasedKeys []string
	// releasedOwners holds those of the packs whose attachment lists may not have been read.
	releasedOwners []*repostate.Pack
	// savedFiles holds the keys to copy to keys.LostRoot, and garbageKeys the content keys to delete afterwards.
	savedFiles  []objstore.ObjectInfo
	garbageKeys []string
}

// addUndoneCreations takes an undone slot.
func (d *draft) addUndoneCreations(record *repostate.SlotRecord) {
	d.undoneArrivals = append(d.undoneArrivals, listArrivals(record)...)
	for _, decision := range record.Decisions {
		if create := decision.Operation.Create; create != nil && decision.Verdict.IsAccepted() {
			d.releasePacks(create.Packs)
		}
	}
}

func (d *draft) releasePacks(packs []*repostate.Pack) {
	for _, pack := range packs {
		if d.releasedKeys = append(d.releasedKeys, pack.Key); attachment.IsOwner(pack) {
			d.releasedOwners = append(d.releasedOwners, pack)
		}
	}
}

// appendOperation plans a slot that holds only operation.
func (d *draft) appendOperation(operation repostate.Operation) error {
	return d.appendSlot([]repostate.Operation{operation})
}

func (d *draft) appendSlot(operations []repostate.Operation) error {
	proposals := make([]repostate.Proposal, len(operations))
	for index, operation := range operations {
		operation.Actor, operation.ValidatedAt = actor, d.state.Slot
		proposals[index] = repostate.Proposal{UploadWindow: repostate.UploadWindow{Base: d.state.Slot, Expiry: d.state.Slot + 1}, Operation: &operation}
		_, _ = rand.Read(proposals[index].UploadWindow.ID[:]) // It never fails.
	}
	record := d.state.Decide(proposals, repostate.Stamp{Time: repostate.NewTimestamp(d.clock.ReadTime()), WriterID: mathrand.Uint64()})
	for _, decision := range record.Decisions {
		if !decision.Verdict.IsAccepted() {
			return fmt.Errorf("slot %d of %s rejects the operation %s: %s", record.Slot, d.name, decision.Operation.GetKind(), decision.Verdict.Message)
		}
	}
	record.Seal()
	d.applyRecord(d.name, record)
	d.appended = append(d.appended, record)
	return nil
}

func (d *draft) appendOperations(operations []repostate.Operation) error {
	for _, operation := range operations {
		if err := d.appendOperation(operation); err != nil {
			return err
		}
	}
	return nil
}

// fencePast raises both floors above slot. A fence cannot pass its own slot, so a shorter log needs several.
func (d *draft) fencePast(slot uint64) error {
	for min(d.state.Floor, d.state.ValidationFloor) <= slot {
		if err := d.appendOperation(repostate.Operation{Fence: &repostate.Fence{Floor: slot + 1, ValidationFloor: slot + 1}}); err != nil {
			return err
		}
	}
	return nil
}

// extendTo appends empty fences until the log has slot.
func (d *draft) extendTo(slot uint64) error {
	for d.state.Slot < slot {
		if err := d.appendOperation(repostate.Operation{Fence: &repostate.Fence{}}); err != nil {
			return err
		}
	}
	return nil
}

// extendToSequence appends empty fences until State.Sequence is at least sequence.
func (d *draft) extendToSequence(sequence uint64) error {
	const maxFencesPerSlot = 256
	for d.state.Sequence < sequence {
		fenceCount := int(min(sequence-d.state.Sequence, maxFencesPerSlot))
		if err := d.appendSlot(slices.Repeat([]repostate.Operation{{Fence: &repostate.Fence{}}}, fenceCount)); err != nil {
			return err
		}
	}
	return nil
}

// keepSubstitutes handles a rollback to a repaired slot. Only the last reset has that slot's substitute, so no slot through
// that reset is deleted, even for the duration of a crash. A new reset supersedes the undone ones with empty slots.
func (d *draft) keepSubstitutes() {
	if d.reset == nil || d.lastValidSlot >= d.resetSummary.Slot {
		return
	}
	count, _ := slices.BinarySearch(d.resetSummary.SupersededSlots, d.lastValidSlot+1)
	if count == 0 {
		return
	}
	reset := &repostate.Reset{Substitutes: slices.Clone(d.reset.Substitutes[:count]), LastErasureSlot: d.state.LastReset.LastErasureSlot}
	for stamp := (repostate.Stamp{Time: d.state.Time}); d.state.Slot < d.resetSummary.Slot; {
		empty := d.state.Decide(nil, stamp)
		reset.Substitutes = append(reset.Substitutes, repostate.Substitute{Slot: empty.Slot, Frame: empty.Seal()})
		d.applyRecord(d.name, empty)
	}
	reset.State = d.state.NewCheckpoint(0)
	record := reset.NewRecord(actor, repostate.Stamp{Time: repostate.NewTimestamp(d.clock.ReadTime()), WriterID: mathrand.Uint64()})
	record.Seal()
	d.applyRecord(d.name, record)
	d.appended, d.report.KeptSlot = append(d.appended, record), d.resetSummary.Slot
	d.report.addAction("undo the slots after %d with a reset, since the log was repaired", d.lastValidSlot)
}

// listDiscardedSlots returns the stored slots to delete, and listUndoneSlots those whose changes are lost.
func (d *draft) listDiscardedSlots() []uint64 { return d.listSlotsAfter(d.report.KeptSlot) }

func (d *draft) listUndoneSlots() []uint64 { return d.listSlotsAfter(d.lastValidSlot) }

func (l *listing) listSlotsAfter(slot uint64) []uint64 {
	index, _ := slices.BinarySearch(l.slots, slot+1)
	return l.slots[index:]
}

// listUndecidedKeys returns, sorted, the uploads and packs without a verdict, and the Git LFS objects of other
// repositories than the existing one.
func (d *draft) listUndecidedKeys() []string {
	currentPrefix := keys.GetLFSPrefix(d.name, d.state.CreatedSlot)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d.content)), func(key string) bool {
		return d.isDecided(key) || d.state.Exists() && strings.HasPrefix(key, currentPrefix)
	})
}

func (d *draft) isDamaged() bool { return d.report.Damage != "" }

// isChanged reports whether the plan adds or drops a slot or content of the name.
func (d *draft) isChanged() bool { return !d.report.isEmpty() || len(d.appended) > 0 }

// lacksSlots reports whether some key proves a slot after the stored history.
func (d *draft) lacksSlots() bool { return d.report.LastKnownSlot > d.head.state.Slot }

// lacksWholeLog reports whether the name has no slots but those of an earlier run, which may have been interrupted.
func (d *draft) lacksWholeLog() bool {
	return d.head.lastServedAt.IsZero() && d.getLastSlot() == d.head.state.Slot && !d.head.state.Exists()
}

// hasUploadMarker reports whether an interrupted run has begun to change the name. That run may have deleted every slot.
func (d *draft) hasUploadMarker() bool {
	_, isListed := d.content[getUploadMarkerKey(d.name)]
	return isListed
}

// hasUnknownState reports whether d is damaged and its last state cannot be read, so that it may use packs that its draft does not protect.
func (d *draft) hasUnknownState() bool {
	return d.isDamaged() && (d.state.Slot < max(d.report.LastKnownSlot, 1) || d.mayLackLastSlot || d.lacksReportedSlot || d.needsFormerPacks)
}

// listStaleKeys returns the derived keys that may have been computed from an undone slot.
func (d *draft) listStaleKeys() []string {
	return slices.DeleteFunc(slices.Clone(d.derivedKeys), func(key string) bool {
		slot := parseDerivedSlot(key)
		return slot > 0 && slot <= d.lastValidSlot
	})
}

// isSettled reports whether the name is whole, needs no collection, and shares nothing with another name.
func (d *draft) isSettled() bool {
	return d.report.isEmpty() && !d.hasUncheckedCopies() && !d.needsCollection() && len(d.state.Pins)+len(d.state.Sources)+len(d.departures) == 0
}

// needsCollection reports whether a due marker, which the copy may lack, must lead a sweep to the name.
func (d *draft) needsCollection() bool {
	state, isProtected := d.state, d.attachments.getProtectedKeys(d.state)
	for key := range d.content {
		if !isProtected[getProtectionKey(key)] {
			return true
		}
	}
	return state.Status == repostate.Frozen || state.LastDiscardSlot > state.PrunedThroughSlot || state.HasCondemnedPacks() ||
		slices.ContainsFunc(state.Pins, func(pin repostate.Pin) bool { return pin.Holder == "" }) ||
		slices.ContainsFunc(state.Sources, state.CanReleaseSource)
}

// hasUncheckedCopies reports whether the name has copies of slots or objects that may be ahead of every other key.
func (d *draft) hasUncheckedCopies() bool {
	return slices.ContainsFunc(d.derivedKeys, func(key string) bool {
		return strings.HasPrefix(key, keys.DerivedRoot) || strings.HasPrefix(key, keys.HintsRoot) && !d.state.Exists()
	})
}
