package repostate

import (
	"slices"
	"sort"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// Replace swaps Inputs for Operation.Pack, which holds all their objects that Holders lack. It has no pack if those lack none.
type Replace struct {
	// Inputs holds the keys of packs that must be live and not condemned. A key
	// may omit its manifest, so it must be compared by keys.GetIdentity.
	Inputs KeyList `cbor:"1,keyasint"`
	// Holders holds the keys of promoted segments besides Inputs, which must be live and not condemned too.
	Holders KeyList `cbor:"2,keyasint,omitempty"`
}

// NewReplace returns the replacement of inputs. It omits their manifests, which would double the size of a busy log.
func NewReplace(inputs []*Pack) *Replace {
	replace := &Replace{Inputs: make(KeyList, len(inputs))}
	for index, pack := range inputs {
		replace.Inputs[index], _ = keys.CutManifest(pack.Key)
	}
	return replace
}

func (r *Replace) evaluateOperation(state *State, operation *Operation) Verdict {
	if operation.Pack == nil && len(r.Holders) == 0 {
		return reject(Invalid, "replace has no output pack")
	}
	if countPromoted(state.findPacks(r.Holders, state.Slot)) != len(r.Holders) {
		return reject(Superseded, "a segment that holds omitted objects is no longer live, or is condemned")
	}
	usableCount := len(slices.DeleteFunc(state.findInputs(operation), isCondemned))
	if usableCount == 0 || usableCount != len(r.Inputs) {
		return reject(Superseded, "%d of %d input packs are live and not condemned", usableCount, len(r.Inputs))
	}
	return Verdict{}
}

func (r *Replace) apply(state draftState, operation *Operation) {
	inputs := state.findInputs(operation)
	state.Packs = state.removePacks(state.Packs, func(pack *Pack) bool {
		isInput := len(inputs) > 0 && pack == inputs[0]
		if isInput {
			inputs = inputs[1:]
		}
		return isInput
	})
	if len(r.Holders) > 0 {
		state.DeduplicatedSlot = state.Slot
	}
}

// findInputs returns, oldest first, the live packs that operation replaces, condemns or retires.
func (s *State) findInputs(operation *Operation) []*Pack {
	switch {
	case operation.Replace != nil:
		return s.findPacks(operation.Replace.Inputs, operation.ValidatedAt)
	case operation.Condemn != nil:
		return s.findPacks(operation.Condemn.Inputs, operation.ValidatedAt)
	case operation.Retire != nil:
		return copyWithout(s.Packs, func(pack *Pack) bool { return !pack.Condemned })
	}
	return nil
}

// findSources returns, oldest first, the live packs among the Condemn.Sources of operation.
func (s *State) findSources(operation *Operation) []*Pack {
	if operation.Condemn == nil || len(operation.Condemn.Sources) == 0 {
		return nil
	}
	return s.findPacks(operation.Condemn.Sources, operation.ValidatedAt)
}

// findPacks returns, oldest first, the unsealed live packs among packKeys. It searches backward from lastSlot first, because a
// pack merge is validated at the slot of its newest input, and a busy repository has thousands of packs on both sides.
func (s *State) findPacks(packKeys []string, lastSlot uint64) (found []*Pack) {
	hasKey := newKeyMatcher(packKeys)
	isNamed := func(pack *Pack) bool { return !isSealed(pack) && hasKey(pack) }
	end := sort.Search(len(s.Packs), func(index int) bool { return s.Packs[index].Slot > lastSlot })
	for index := end - 1; index >= 0 && len(found) < len(packKeys); index-- {
		if isNamed(s.Packs[index]) {
			found = append(found, s.Packs[index])
		}
	}
	slices.Reverse(found)
	for index := end; index < len(s.Packs) && len(found) < len(packKeys); index++ {
		if isNamed(s.Packs[index]) {
			found = append(found, s.Packs[index])
		}
	}
	return found
}

// Fence raises the floors, to at most its own slot. It is valid in every Status.
type Fence struct {
	// Floor makes it safe to delete the packs with a lower base that are not protected afterwards.
	Floor uint64 `cbor:"1,keyasint,omitempty"`
	// ValidationFloor, set above a Pin.HolderSlot, stops the Create of an unfinished fork.
	ValidationFloor uint64 `cbor:"2,keyasint,omitempty"`
}

func (*Fence) evaluateOperation(*State, *Operation) Verdict { return Verdict{} }

func (f *Fence) apply(state draftState, _ *Operation) {
	state.Floor = max(state.Floor, min(f.Floor, state.Slot))
	state.ValidationFloor = max(state.ValidationFloor, min(f.ValidationFloor, state.Slot))
}

// Condemn starts pruning. Operation.Pack holds the objects to keep, and those
// Inputs that are still live become condemned. Without Inputs, it records only
// that pruning found nothing to drop.
type Condemn struct {
	Inputs KeyList `cbor:"1,keyasint,omitempty"`
	// PrunedThroughSlot is the last slot whose discarded ref values are not kept.
	PrunedThroughSlot uint64 `cbor:"2,keyasint,omitempty"`
	// RetainedIDs holds unreachable objects whose children a purge drops. They count as ref values that this slot discards.
	RetainedIDs []object.ID `cbor:"3,keyasint,omitempty"`
	// SegmentNumber, unless 0, must follow State.StagedSegmentCount. So two jobs never both add copies of the same objects.
	SegmentNumber uint64 `cbor:"4,keyasint,omitempty"`
	// SurveyedSegmentCount is the last SegmentNumber that the pruning has searched or added.
	SurveyedSegmentCount uint64 `cbor:"5,keyasint,omitempty"`
	// KeepsObjects means that the repository loses no object, as in a split. It affects no verdict.
	KeepsObjects bool `cbor:"6,keyasint,omitempty"`
	// IsPartial means that the pruning has not surveyed every pack, so another stays due. See journal/partial-pruning.md.
	IsPartial bool `cbor:"110,keyasint,omitempty"`
	// Sources, unless empty, holds the keys of the packs whose objects Operation.Pack copies. That may have pointers into
	// their attachments, so they must be live. A key may omit its manifest. Inputs is then empty, and the pack counts as a staged segment.
	Sources KeyList `cbor:"205,keyasint,omitempty"`
}

// NewCopyingCondemn returns a Condemn with sources. It omits their manifests.
func NewCopyingCondemn(sources []*Pack) *Condemn {
	return &Condemn{Sources: NewReplace(sources).Inputs}
}

// MayDropObjects reports whether the repository may lack an object after o that it had before. A restore and `recover` end with a Fence of both floors.
func (o *Operation) MayDropObjects() bool {
	return o.Delete != nil || o.Reset != nil || o.Condemn != nil && len(o.Condemn.Inputs) > 0 && !o.Condemn.KeepsObjects ||
		o.Fence != nil && o.Fence.Floor > 0 && o.Fence.ValidationFloor > 0
}

func (c *Condemn) evaluateOperation(state *State, operation *Operation) Verdict {
	if c.SegmentNumber != 0 && c.SegmentNumber != state.StagedSegmentCount+1 {
		return reject(Superseded, "another job has added segment %d", c.SegmentNumber)
	}
	if state.HasCondemnedPacks() {
		return reject(Superseded, "pruning is already in progress")
	}
	if liveCount := len(state.findSources(operation)); liveCount != len(c.Sources) {
		return reject(Superseded, "%d of %d source packs are live", liveCount, len(c.Sources))
	}
	return getFirstRejection(state.checkExists(), state.checkValidation(operation), state.checkDeduplication(operation), state.checkUnsealed(operation))
}

func (c *Condemn) apply(state draftState, _ *Operation) {
	if state.StagedSegmentCount = max(state.StagedSegmentCount, c.SegmentNumber); len(c.Sources) > 0 {
		state.StagedSegmentCount++
		return
	}
	liveInputCount := state.setCondemned(newKeyMatcher(c.Inputs), true)
	if liveInputCount > 0 {
		state.ValidationFloor = state.Slot
	}
	// If compaction replaced or copied an input meanwhile, its unreachable objects survive in that pack.
	if c.IsPartial || liveInputCount == len(c.Inputs) && c.SurveyedSegmentCount >= state.StagedSegmentCount {
		state.PrunedThroughSlot = max(state.PrunedThroughSlot, c.PrunedThroughSlot)
	}
	if c.IsPartial || len(c.RetainedIDs) > 0 {
		state.recordDiscard()
	}
}

// setCondemned sets Pack.Condemned in the live packs that match, and returns their count.
func (s draftState) setCondemned(matches func(*Pack) bool, value bool) (matchCount int) {
	s.Packs = slices.Clone(s.Packs)
	for index, pack := range s.Packs {
		if !isSealed(pack) && matches(pack) {
			changed := *pack
			changed.Condemned, s.Packs[index] = value, &changed
			matchCount++
		}
	}
	return matchCount
}

// recordDiscard notes that the current slot may have made objects unreachable.
func (s draftState) recordDiscard() {
	if s.LastDiscardSlot <= s.PrunedThroughSlot {
		s.PrunedThroughSlot = s.Slot - 1
	}
	s.LastDiscardSlot = s.Slot
}

// Retire ends pruning by removing the condemned packs. Operation.Pack holds
// what refs and uncondemned packs needed from them at Operation.ValidatedAt.
type Retire struct {
	// Inputs holds the keys of the condemned packs, so that the log shows when each was retired.
	Inputs KeyList `cbor:"1,keyasint,omitempty"`
	// IsCancellation keeps the packs live and clears Pack.Condemned instead. Inputs is then empty.
	IsCancellation bool `cbor:"2,keyasint,omitempty"`
}

func (*Retire) evaluateOperation(state *State, operation *Operation) Verdict {
	if !state.HasCondemnedPacks() {
		return reject(Superseded, "no pack is condemned")
	}
	return state.checkValidation(operation)
}

func (r *Retire) apply(state draftState, _ *Operation) {
	if !r.IsCancellation {
		state.Packs = state.removePacks(state.Packs, isCondemned)
		return
	}
	state.setCondemned(isCondemned, false)
	state.recordDiscard()
}
