package recovery

import (
	"crypto/rand"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"path"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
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
	// mayLackLastSlot means that the name is damaged, and an upload may belong to a further slot, although no key proves one.
	mayLackLastSlot bool
	// lacksReportedSlot means that a slot which an earlier run has reported as missing may still not have arrived.
	lacksReportedSlot bool
	// undoneArrivals holds the creations by a rename among the undone slots.
	undoneArrivals []arrival
	clock          *objstore.Clock
	report         Report
	// appended holds the new slots. Those from releaseIndex on are written after the earlier ones of every name.
	appended     []*repostate.Record
	releaseIndex int
	links        []keys.Link
	garbageKeys  []string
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

// isSettled reports whether the name is whole, needs no collection, and shares nothing with another name.
func (d *draft) isSettled() bool {
	return d.report.isEmpty() && !d.hasUncheckedCopies() && !d.needsCollection() && len(d.state.Pins)+len(d.state.Sources) == 0
}

// needsCollection reports whether a due marker, which the copy may lack, must lead a sweep to the name.
func (d *draft) needsCollection() bool {
	state, isProtected := d.state, d.state.GetProtectedKeys()
	for key := range d.content {
		if !isProtected[getProtectionKey(key)] {
			return true
		}
	}
	return state.Status == repostate.Frozen || state.LastDiscardSlot > state.PrunedThroughSlot || state.HasCondemnedPacks() ||
		slices.ContainsFunc(state.Pins, func(pin repostate.Pin) bool { return pin.Holder == "" }) ||
		slices.ContainsFunc(state.Sources, state.CanReleaseSource)
}

// getProtectionKey returns the element of State.GetProtectedKeys that would protect key.
func getProtectionKey(key string) string {
	if strings.HasPrefix(key, keys.LFSRoot) {
		return path.Dir(key) + "/"
	}
	return key
}

// hasUncheckedCopies reports whether the name has copies of slots or objects that may be ahead of every other key.
func (d *draft) hasUncheckedCopies() bool {
	return slices.ContainsFunc(d.derivedKeys, func(key string) bool {
		return strings.HasPrefix(key, keys.DerivedRoot) || strings.HasPrefix(key, keys.HintsRoot) && !d.state.Exists()
	})
}
