package recovery

import (
	"time"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// RemovalKind classifies a Removal.
type RemovalKind string

const (
	// Pruning drops unreachable git objects.
	Pruning RemovalKind = "pruning"
	// LFSRemoval unregisters Git LFS objects, or releases their keys.
	LFSRemoval RemovalKind = "lfs_removal"
	// PinRelease releases the packs that a deleted repository or a fork has pinned.
	PinRelease RemovalKind = "pin_release"
	// Erasure replaces the slots of a log.
	Erasure RemovalKind = "erasure"
	// UnknownRemoval stands for missing and damaged slots, which may have held any other kind.
	UnknownRemoval RemovalKind = "unknown"
)

// Removal is a step of a purge or an erasure. The log does not distinguish a purge from a sweep, which takes the same steps.
type Removal struct {
	Kind RemovalKind `json:"kind"`
	// Slot is the earliest possible one if the copy lacks it. Time is then zero.
	Slot uint64    `json:"slot"`
	Time time.Time `json:"time,omitzero"`
	// LFSObjects holds the hashes of the objects that an LFSRemoval unregisters.
	LFSObjects []string `json:"lfs_objects,omitempty"`
}

// removalTracker finds the removals in the successive slots of one log.
type removalTracker struct {
	// lastPruning is the last Condemn that drops objects, and awaitsRetire means that no Retire has followed it.
	lastPruning  Removal
	awaitsRetire bool
}

// trackRemovals returns the removals among the accepted operations of record, except those of recovery itself.
func (t *removalTracker) trackRemovals(record *repostate.SlotRecord) (removals []Removal) {
	for _, decision := range record.Decisions {
		operation := decision.Operation
		if !decision.Verdict.IsAccepted() || operation.Actor == actor {
			continue
		}
		removal := Removal{Slot: record.Slot}
		if record.Time != 0 {
			removal.Time = record.Time.ToTime().UTC()
		}
		switch {
		case operation.Condemn != nil && len(operation.Condemn.Inputs) > 0 && !operation.Condemn.KeepsObjects:
			removal.Kind = Pruning
			t.lastPruning, t.awaitsRetire = removal, true
		case operation.Retire != nil && t.awaitsRetire:
			if t.awaitsRetire = false; !operation.Retire.IsCancellation {
				removal.Kind = Pruning
			}
		case operation.CondemnLFSObjects != nil && len(operation.CondemnLFSObjects.OIDs) > 0:
			removal.Kind, removal.LFSObjects = LFSRemoval, operation.CondemnLFSObjects.OIDs
		case operation.RetireLFSObjects != nil && len(operation.RetireLFSObjects.OIDs) > 0:
			removal.Kind, removal.LFSObjects = LFSRemoval, operation.RetireLFSObjects.OIDs
		case operation.ReleaseLFSKeys != nil:
			removal.Kind = LFSRemoval
		case operation.Unpin != nil:
			removal.Kind = PinRelease
		case operation.IsErasure():
			removal.Kind = Erasure
		}
		if removal.Kind != "" {
			removals = append(removals, removal)
		}
	}
	return removals
}
