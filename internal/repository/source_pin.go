package repository

import (
	"slices"

	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A backup may hold a fork's log without its pin. The source's restored log then assigns that ID to another
// pin, and collection adds a replacement pin.

// NewReplacementPin returns the operation that replaces the lost pin of source for the name holder.
func NewReplacementPin(holder reponame.Name, source repostate.Source) *repostate.AddPin {
	return &repostate.AddPin{Holder: holder, Kind: repostate.ReplacementPin, SourceAddedAt: source.AddedAt}
}

// IsReplacementPin reports whether pin came from NewReplacementPin. It need not cover all that its holder inherited.
func IsReplacementPin(pin repostate.Pin) bool { return pin.Kind == repostate.ReplacementPin }

// IsPinOfSource reports whether pin, of the log source.Name, is that of source in holderState of the name holder.
func IsPinOfSource(pin repostate.Pin, holder reponame.Name, holderState *repostate.State, source repostate.Source) bool {
	if pin.Holder != holder || IsReplacementPin(pin) {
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

// FindPinOfSource returns the first result of ListPinsOfSource for which OmitsNeededPacks does not hold, or the zero value.
func FindPinOfSource(originState *repostate.State, holder reponame.Name, holderState *repostate.State, source repostate.Source) repostate.Pin {
	for _, pin := range ListPinsOfSource(originState, holder, holderState, source) {
		if !OmitsNeededPacks(pin, holderState, source) {
			return pin
		}
	}
	return repostate.Pin{}
}

// OmitsNeededPacks reports whether pin covers only Git LFS objects although holderState still needs packs of source.
func OmitsNeededPacks(pin repostate.Pin, holderState *repostate.State, source repostate.Source) bool {
	return pin.IsLFSOnly && !source.IsLFSOnly && !holderState.CanReleaseSource(source)
}
