package recovery

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"maps"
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
	clock  *objstore.Clock
	report Report
	// appended holds the new slots. Those from releaseIndex on are written after the earlier ones of every name.
	appended     []*repostate.Record
	releaseIndex int
	links        []keys.Link
	garbageKeys  []string
}

// appendOperation plans a slot that holds only operation.
func (d *draft) appendOperation(operation repostate.Operation) error {
	operation.Actor, operation.ValidatedAt = actor, d.state.Slot
	window := repostate.UploadWindow{Base: d.state.Slot, Expiry: d.state.Slot + 1}
	_, _ = rand.Read(window.ID[:]) // It never fails.
	stamp := repostate.Stamp{Time: repostate.NewTimestamp(d.clock.ReadTime()), WriterID: binary.BigEndian.Uint64(window.ID[:])}
	record := d.state.Decide([]repostate.Proposal{{UploadWindow: window, Operation: &operation}}, stamp)
	if verdict := record.Decisions[0].Verdict; !verdict.IsAccepted() {
		return fmt.Errorf("slot %d of %s rejects the operation %s: %s", record.Slot, d.name, operation.GetKind(), verdict.Message)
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

func (d *draft) listDiscardedSlots() []uint64 {
	index, _ := slices.BinarySearch(d.slots, d.report.KeptSlot+1)
	return d.slots[index:]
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
