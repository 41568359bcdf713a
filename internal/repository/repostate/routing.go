package repostate

import (
	"math"
	"slices"
)

// RoutingRun is a part of the routing index: it maps the IDs of the objects of some packs to positions, which number those
// objects pack after pack. Its files are not live, and nothing but speed depends on them. See journal/routing-index.md.
type RoutingRun struct {
	// ID is a digest of the packs and their order, so a Route is true of every run with its RunID, in any repository. It is not 0.
	ID uint64 `cbor:"1,keyasint"`
	// ObjectCount is the number of positions. It includes those of packs that are no longer live.
	ObjectCount uint32 `cbor:"2,keyasint"`
	// Parts holds one file for each of equal ranges of IDs. Only Key, Base, Size and Summary are set.
	Parts []*Pack `cbor:"3,keyasint"`
}

// Route gives the first position of a pack in a run. The pack is covered while State.RoutingRuns has that run.
// It is stored as a map, because the encoder never omits an array, which would enlarge every manifest.
type Route struct {
	RunID  uint64 `cbor:"1,keyasint"`
	Offset uint32 `cbor:"2,keyasint"`
}

// RoutingRuns holds disjoint runs, oldest first. Each covers a live pack.
type RoutingRuns []*RoutingRun

// FindRun returns the index of the run with runID, or -1.
func (r RoutingRuns) FindRun(runID uint64) int {
	return slices.IndexFunc(r, func(run *RoutingRun) bool { return run.ID == runID })
}

// FindPart returns the index of the run that has the file with key, or -1.
func (r RoutingRuns) FindPart(key string) int {
	return slices.IndexFunc(r, func(run *RoutingRun) bool {
		return slices.ContainsFunc(run.Parts, func(part *Pack) bool { return part.Key == key })
	})
}

// ListParts returns the files of all runs.
func (r RoutingRuns) ListParts() (parts []*Pack) {
	for _, run := range r {
		parts = append(parts, run.Parts...)
	}
	return parts
}

func (r RoutingRuns) isWellFormed() bool {
	return !slices.ContainsFunc(r, func(run *RoutingRun) bool {
		return run == nil || run.ID == 0 || run.ObjectCount > MaxRunObjectCount || len(run.Parts) == 0 || slices.Contains(run.Parts, nil)
	})
}

// ReplaceRuns removes the runs of Inputs, and adds Run in place of the first. Run covers the packs of those, and the other Inputs.
// Without Run, it leaves the packs of a lost run uncovered.
type ReplaceRuns struct {
	Inputs []RunInput  `cbor:"1,keyasint,omitempty"`
	Run    *RoutingRun `cbor:"2,keyasint,omitempty"`
}

// RunInput is a run or else a pack, which need not be live any more, and its first position in the new run.
type RunInput struct {
	RunID   uint64 `cbor:"1,keyasint,omitempty"`
	PackKey string `cbor:"2,keyasint,omitempty"`
	Offset  uint32 `cbor:"3,keyasint,omitempty"`
}

// MaxRunObjectCount keeps the positions of a run below the value that marks a free slot.
const MaxRunObjectCount = math.MaxInt32

func (r *ReplaceRuns) isWellFormed() bool { return r.Run == nil || RoutingRuns{r.Run}.isWellFormed() }

func (r *ReplaceRuns) evaluateOperation(state *State, operation *Operation) Verdict {
	if !r.isWellFormed() {
		return reject(Invalid, "routing run %x is malformed", r.Run.ID)
	}
	if slices.ContainsFunc(r.Inputs, func(input RunInput) bool { return input.RunID != 0 && state.RoutingRuns.FindRun(input.RunID) < 0 }) {
		return reject(Superseded, "an input run has been replaced")
	}
	if r.Run != nil && slices.ContainsFunc(r.Run.Parts, func(part *Pack) bool { return part.Base < state.Floor }) {
		return reject(Superseded, "a part of the run has a base below floor %d", state.Floor)
	}
	if r.Run != nil && state.RoutingRuns.FindRun(r.Run.ID) >= 0 {
		return reject(Superseded, "routing run %x exists", r.Run.ID)
	}
	return getFirstRejection(state.checkActive(), state.checkValidation(operation))
}

// apply relies on no earlier ReplaceRuns, since a repair does not restore those of lost slots.
func (r *ReplaceRuns) apply(state draftState, _ *Operation) {
	runOffsets, packOffsets := map[uint64]uint32{}, map[string]uint32{}
	for _, input := range r.Inputs {
		if input.RunID != 0 {
			runOffsets[input.RunID] = input.Offset
		} else {
			packOffsets[input.PackKey] = input.Offset
		}
	}
	isReplaced := func(run *RoutingRun) bool {
		_, isInput := runOffsets[run.ID]
		return isInput || r.Run != nil && run.ID == r.Run.ID
	}
	index := slices.IndexFunc(state.RoutingRuns, isReplaced)
	if state.RoutingRuns = copyWithout(state.RoutingRuns, isReplaced); r.Run == nil {
		return
	}
	if index < 0 {
		index = len(state.RoutingRuns)
	}
	state.RoutingRuns, state.Packs = slices.Insert(state.RoutingRuns, index, r.Run), slices.Clone(state.Packs)
	for index, pack := range state.Packs {
		offset, isInput := runOffsets[pack.Route.RunID]
		if offset += pack.Route.Offset; !isInput && !isSealed(pack) {
			offset, isInput = packOffsets[pack.Key]
		}
		if isInput {
			covered := *pack
			covered.Route, state.Packs[index] = Route{RunID: r.Run.ID, Offset: offset}, &covered
		}
	}
}

// dropUnusedRuns removes the runs that cover no live pack after operation, which had inputs. A Reset removes all, since it may give a pack other positions.
func (s draftState) dropUnusedRuns(operation *Operation, inputs []*Pack) {
	hasRoute := func(pack *Pack) bool { return pack.Route.RunID != 0 }
	if s.RoutingRuns == nil || operation.Push != nil || operation.Replace != nil && !slices.ContainsFunc(inputs, hasRoute) {
		return
	}
	isUsed, lastID := map[uint64]bool{}, uint64(0)
	for _, pack := range s.Packs {
		if pack.Route.RunID != lastID {
			lastID, isUsed[pack.Route.RunID] = pack.Route.RunID, true
		}
	}
	if s.RoutingRuns = copyWithout(s.RoutingRuns, func(run *RoutingRun) bool { return !isUsed[run.ID] || operation.Reset != nil }); len(s.RoutingRuns) == 0 {
		s.RoutingRuns = nil
	}
}
