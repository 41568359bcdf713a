package capture

import (
	"slices"

	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A fork or rename takes steps in two logs, each after it has read the preceding one in the other log.
// A snapshot is consistent if it has the preceding step of every step that it has.

// condition selects what a requirement asks of a log.
type condition uint8

const (
	// hasSlot: the log has reached slot Number.
	hasSlot condition = iota
	// hasCreation: a repository took the name after slot Number.
	hasCreation
	// hasEndedRename: the rename that froze the repository in slot Number has ended.
	hasEndedRename
	// hasSequence: the log has accepted Number operations.
	hasSequence
	// hasPin: Dependent has the pin with the ID Number.
	hasPin
	// hasRemovedPin: that pin is removed.
	hasRemovedPin
	// hasReleasedSource: nothing needs the pin with the ID Number in the log of Dependent.
	hasReleasedSource
	// hasOwnCopies: the manifest has the files that were inherited from Dependent. It always causes a capture.
	hasOwnCopies
)

// requirement is a condition on the log of Repository that a captured slot of Dependent relies on. Any state that is read
// after that slot is consistent with it, so isMetBy only saves captures: without it, related logs could alternate forever.
type requirement struct {
	_                     struct{} `cbor:",toarray"`
	Repository, Dependent reponame.Name
	Condition             condition
	Number                uint64
	// KeepsLFSPrefixes limits hasRemovedPin and hasReleasedSource to the packs.
	KeepsLFSPrefixes bool
}

// listRequirements returns, without their Dependent, the requirements of an operation that the slot after state accepted.
func listRequirements(state *repostate.State, operation *repostate.Operation) (requirements []requirement) {
	keepsLFSPrefixes := operation.Unpin != nil && operation.Unpin.KeepsLFSPrefixes ||
		operation.ReleaseSource != nil && operation.ReleaseSource.KeepsLFSPrefixes
	require := func(name reponame.Name, condition condition, number uint64) {
		if name != "" && (condition != hasSlot || number > 0) {
			requirements = append(requirements,
				requirement{Repository: name, Condition: condition, Number: number, KeepsLFSPrefixes: keepsLFSPrefixes})
		}
	}
	switch {
	case operation.AddPin != nil:
		require(operation.AddPin.Holder, hasSlot, operation.AddPin.HolderSlot)
	case operation.Create != nil && operation.Create.Source != nil:
		require(operation.Create.Source.Name, hasPin, operation.Create.Source.PinID)
	case operation.Freeze != nil:
		require(operation.Freeze.Target, hasSlot, operation.Freeze.TargetSlot)
		require(state.RenamedFrom, hasEndedRename, state.OriginSlot)
	case operation.Delete != nil:
		require(operation.Delete.RedirectTo, hasCreation, state.RenameTargetSlot)
		require(state.RenamedFrom, hasEndedRename, state.OriginSlot)
	case operation.Unpin != nil:
		for _, pinID := range operation.Unpin.PinIDs {
			pin, _ := state.GetPin(pinID)
			require(pin.Holder, hasReleasedSource, pinID)
		}
	case operation.ReleaseSource != nil:
		require(operation.ReleaseSource.Source.Name, hasRemovedPin, operation.ReleaseSource.Source.PinID)
	case operation.Reset != nil:
		for _, source := range operation.Reset.State.Metadata.Sources {
			require(source.Name, hasPin, source.PinID)
		}
	}
	return requirements
}

// relaxUnusedPins requires of each pin that state, the last one of the dependent, does not need only that it was placed.
func relaxUnusedPins(requirements []requirement, state *repostate.State) {
	for index, required := range requirements {
		isNeeded := func(source repostate.Source) bool {
			return source.Name == required.Repository && source.PinID == required.Number && state.NeedsSource(source)
		}
		if required.Condition == hasPin && !slices.ContainsFunc(state.Sources, isNeeded) {
			requirements[index].Condition = hasSequence
		}
	}
}

// isMetBy reports whether state, of the log of r.Repository, meets the requirement.
func (r requirement) isMetBy(state *repostate.State) bool {
	pin, isPinned := state.GetPin(r.Number)
	switch r.Condition {
	case hasSlot:
		return state.Slot >= r.Number
	case hasCreation:
		return state.CreatedSlot > r.Number
	case hasEndedRename:
		return state.Slot > r.Number && (state.Status != repostate.Frozen || state.FrozenSlot != r.Number)
	case hasSequence:
		return state.Sequence >= r.Number
	case hasPin:
		return pin.Holder == r.Dependent
	case hasRemovedPin:
		return state.Sequence >= r.Number && (!isPinned || r.KeepsLFSPrefixes && pin.IsLFSOnly)
	case hasReleasedSource:
		return !slices.ContainsFunc(state.Sources, func(source repostate.Source) bool {
			return source.Name == r.Dependent && source.PinID == r.Number && state.NeedsSource(source) &&
				(!r.KeepsLFSPrefixes || !source.IsLFSOnly && !state.CanReleaseSource(source))
		})
	default:
		return false
	}
}
