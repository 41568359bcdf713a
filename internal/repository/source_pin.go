package repository

import (
	"slices"

	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A copy of a bucket may hold a fork's log without its pin, and the source's log then assigns that ID to another pin.
// Format version 2 added a ReplacementPin for it, which need not cover all that its holder inherited.

// IsPinOfSource reports whether pin, of the log source.Name, is that of source in holderState of the name holder.
func IsPinOfSource(pin repostate.Pin, holder reponame.Name, holderState *repostate.State, source repostate.Source) bool {
	if pin.Holder != holder || pin.Kind == repostate.ReplacementPin {
		return pin.Holder == holder && pin.SourceAddedAt == source.AddedAt
	}
	hasReusedID := func(other repostate.Source) bool {
		return other.Name == source.Name && other.PinID == source.PinID && other.AddedAt > source.AddedAt
	}
	return pin.ID == source.PinID && pin.HolderSlot < holderState.CreatedSlot && !slices.ContainsFunc(holderState.Sources, hasReusedID)
}

// ListPinsOfSource returns the pins in originState for which IsPinOfSource holds, oldest first.
func ListPinsOfSource(originState *repostate.State, holder reponame.Name, holderState *repostate.State, source repostate.Source) (pins []repostate.Pin) {
	for _, pin := range originState.Pins {
		if IsPinOfSource(pin, holder, holderState, source) {
			pins = append(pins, pin)
		}
	}
	return pins
}

// IsPinHeld reports whether pin, of the log owner, is that of a source in holderState.
func IsPinHeld(owner reponame.Name, pin repostate.Pin, holderState *repostate.State) bool {
	return slices.ContainsFunc(holderState.Sources, func(source repostate.Source) bool {
		return source.Name == owner && IsPinOfSource(pin, pin.Holder, holderState, source)
	})
}

// HasCompletePin reports whether a pin in originState covers everything that holderState needs from source.
func HasCompletePin(originState *repostate.State, holder reponame.Name, holderState *repostate.State, source repostate.Source) bool {
	pin, isFound := originState.GetPin(source.PinID)
	needsPacks := !source.IsLFSOnly && !holderState.CanReleaseSource(source)
	return isFound && pin.Kind != repostate.ReplacementPin && IsPinOfSource(pin, holder, holderState, source) &&
		(!needsPacks || !pin.IsLFSOnly && (pin.KeptPacks == "" || pin.KeepsPacks(holderState.GetInheritedPacks(source))))
}
