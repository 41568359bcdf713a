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
	// hasPin: Dependent has the pin with the ID Number, which covers all that it has inherited.
	hasPin
	// hasRemovedPin: that pin is removed.
	hasRemovedPin
	// hasReleasedSource: nothing needs the pin with the ID Number in the log of Dependent, except for what that pin has kept.
	hasReleasedSource
	// hasOwnCopies: the manifest has the files that were inherited from Dependent through the pin with the ID Number.
	hasOwnCopies
)

// requirement is a condition on the log of Repository that a captured slot of Dependent relies on. Any state that is read
// after that slot is consistent with it, so isMetBy only saves captures: without it, related logs could alternate forever.
type requirement struct {
	_                     struct{} `cbor:",toarray"`
	Repository, Dependent reponame.Name
	Condition             condition
	Number                uint64
	// KeepsLFSPrefixes limits hasRemovedPin, hasReleasedSource and hasOwnCopies to the packs, and hasPin to the Git LFS objects.
	KeepsLFSPrefixes bool
	// InheritedPacks holds, with hasPin, the packs that a narrowed pin must have kept, and with hasReleasedSource those that it has kept.
	InheritedPacks repostate.PackSet
}

// listRequirements returns, without their Dependent, the requirements of an operation that the slot after state accepted.
func listRequirements(state *repostate.State, operation *repostate.Operation) (requirements []requirement) {
	keepsLFSPrefixes := operation.Unpin != nil && operation.Unpin.KeepsLFSPrefixes ||
		operation.ReleaseSource != nil && operation.ReleaseSource.KeepsLFSPrefixes
	var keptPacks repostate.PackSet
	if operation.Unpin != nil {
		keptPacks = operation.Unpin.KeptPacks
	}
	require := func(name reponame.Name, condition condition, number uint64) {
		if name != "" && (condition != hasSlot || number > 0) {
			requirements = append(requirements,
				requirement{Repository: name, Condition: condition, Number: number, KeepsLFSPrefixes: keepsLFSPrefixes, InheritedPacks: keptPacks})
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
			if operation.Unpin.KeptPacks != "" {
				require(pin.Holder, hasSlot, operation.Unpin.HolderSlot)
			}
			require(pin.Holder, hasReleasedSource, pinID)
		}
	case operation.ReleaseSource != nil:
		require(operation.ReleaseSource.Source.Name, hasRemovedPin, operation.ReleaseSource.Source.PinID)
	case operation.ReleaseLFSKeys != nil:
		for _, user := range operation.ReleaseLFSKeys.FormerUsers {
			require(user.Name, hasSlot, user.Slot)
		}
	case operation.Reset != nil:
		for _, source := range operation.Reset.State.Metadata.Sources {
			require(source.Name, hasPin, source.PinID)
		}
	}
	return requirements
}

// listVanishedPins returns a requirement on the holder of each pin of captured that current lacks or has narrowed.
// A repair or a recovery does that without an Unpin, and the holder's own log need not change.
func listVanishedPins(captured, current *repostate.State) (requirements []requirement) {
	for _, pin := range captured.Pins {
		if kept, _ := current.GetPin(pin.ID); pin.Holder != "" && kept != pin {
			required := requirement{Repository: pin.Holder, Condition: hasReleasedSource, Number: pin.ID}
			if pin.IsLFSOnly, pin.KeptPacks = kept.IsLFSOnly, kept.KeptPacks; kept == pin && (kept.IsLFSOnly || kept.KeptPacks != "") {
				required.KeepsLFSPrefixes, required.InheritedPacks = true, kept.KeptPacks
			}
			requirements = append(requirements, required)
		}
	}
	return requirements
}

// adjustPinRequirements fits each hasPin to state, the last one of dependent. Of an unused pin it requires only that it was placed.
func adjustPinRequirements(requirements []requirement, dependent reponame.Name, state *repostate.State) {
	for index := range requirements {
		required := &requirements[index]
		if required.Condition != hasPin {
			continue
		}
		sources := slices.DeleteFunc(slices.Clone(state.Sources), func(source repostate.Source) bool {
			return source.Name != required.Repository || source.PinID != required.Number
		})
		switch {
		case !slices.ContainsFunc(sources, state.NeedsSource):
			required.Condition = hasSequence
		case len(sources) > 1: // The source has lost a pin, and has reused its ID.
			*required = requirement{Repository: dependent, Dependent: required.Repository, Condition: hasOwnCopies, Number: required.Number}
		default:
			required.KeepsLFSPrefixes = sources[0].IsLFSOnly || state.CanReleaseSource(sources[0])
			required.InheritedPacks = state.GetInheritedPacks(sources[0])
		}
	}
}

// newCopyRequirement returns what the holder of a pin must do if a new capture, which led to state, has left r unmet.
func (r requirement) newCopyRequirement(state *repostate.State) (_ requirement, isNeeded bool) {
	switch pin, _ := state.GetPin(r.Number); r.Condition {
	case hasPin:
		isNarrowed := pin.Holder == r.Dependent && pin.Kind == repostate.ForkPin && (pin.IsLFSOnly || pin.KeptPacks != "")
		return requirement{Repository: r.Dependent, Dependent: r.Repository, Condition: hasOwnCopies, Number: r.Number, KeepsLFSPrefixes: isNarrowed}, true
	case hasReleasedSource:
		r.Condition = hasOwnCopies
		return r, true
	default:
		return r, false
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
		return pin.Holder == r.Dependent && pin.Kind == repostate.ForkPin && (!pin.IsLFSOnly && pin.KeepsPacks(r.InheritedPacks) || r.KeepsLFSPrefixes)
	case hasRemovedPin:
		return state.Sequence >= r.Number && (!isPinned || r.KeepsLFSPrefixes && pin.IsLFSOnly)
	case hasReleasedSource:
		return !slices.ContainsFunc(state.Sources, func(source repostate.Source) bool {
			return source.Name == r.Dependent && source.PinID == r.Number && state.NeedsSource(source) &&
				(!r.KeepsLFSPrefixes || !source.IsLFSOnly && !r.InheritedPacks.ContainsSet(state.GetInheritedPacks(source)))
		})
	default:
		return false
	}
}
