package repostate

import (
	"math"
	"slices"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// Seal makes Packs a Cohort. They stay live, but no operation can take one as an input before an Unseal.
// It has no effect unless they are one of the results of State.ListSealableRanges, or a part of one. That
// is no verdict, because a repair does not restore the routing runs of lost slots.
type Seal struct {
	// Repository is the name of the log.
	Repository reponame.Name `cbor:"1,keyasint"`
	// Packs holds copies of the live packs.
	Packs []*Pack `cbor:"2,keyasint"`
	// StoredSize is the size of Packs and of their attachments. No rule reads it.
	StoredSize int64 `cbor:"3,keyasint"`
}

// Unseal dissolves the live or pinned cohort of Packs, if one existed at Operation.ValidatedAt. It is valid in every Status.
type Unseal struct {
	// Packs holds the expanded members, so that a reader of a collapsed state needs no other slot.
	Packs []*Pack `cbor:"1,keyasint"`
}

// NewUnseal returns the Unseal of the members of an expanded cohort.
func NewUnseal(members []*Pack) *Unseal {
	unseal := &Unseal{Packs: make([]*Pack, len(members))}
	for index, member := range members {
		unseal.Packs[index] = member.withCohort(nil)
	}
	return unseal
}

// hasWellFormedCohorts checks the packs that the operation adds to a state. Only a Seal adds a cohort.
func (o *Operation) hasWellFormedCohorts() bool {
	return (o.Seal == nil || areMembersWellFormed(o.Seal.Packs)) && (o.Unseal == nil || areMembersWellFormed(o.Unseal.Packs)) &&
		(o.Create == nil || !slices.ContainsFunc(o.Create.Packs, (*Pack).IsCohort)) &&
		(o.Reset == nil || o.Reset.State == nil || (&State{Metadata: o.Reset.State.Metadata}).ListCollapsedCohorts() == nil)
}

func areMembersWellFormed(members []*Pack) bool {
	return len(members) > 0 && !slices.ContainsFunc(members, func(pack *Pack) bool { return pack == nil || pack.IsCohort() })
}

// ListSealableRanges returns the longest sequences of live packs that are consecutive in one routing run, and of which any part can be sealed.
func (s *State) ListSealableRanges() (ranges [][]*Pack) {
	var covered []*Pack
	isSealable := map[*Pack]bool{}
	for index, pack := range s.Packs {
		if pack.Route.RunID == 0 || s.RoutingRuns.FindRun(pack.Route.RunID) < 0 {
			continue
		}
		// An expansion restores the order of the packs from AddedAt. The packs of one Create have the same.
		isUnique := (index == 0 || s.Packs[index-1].AddedAt < pack.AddedAt) && (index+1 == len(s.Packs) || s.Packs[index+1].AddedAt > pack.AddedAt)
		covered, isSealable[pack] = append(covered, pack), isUnique && !isSealed(pack) && !pack.Condemned && !pack.IsPromoted && !s.IsInherited(pack)
	}
	slices.SortStableFunc(covered, compareRoutes)
	for index, pack := range covered {
		if !isSealable[pack] {
			continue
		}
		if previous := covered[max(index-1, 0)]; !isSealable[previous] || previous.Route.RunID != pack.Route.RunID ||
			previous.AddedAt >= pack.AddedAt || previous.RestoredAt != pack.RestoredAt {
			ranges = append(ranges, nil)
		}
		ranges[len(ranges)-1] = append(ranges[len(ranges)-1], pack)
	}
	return ranges
}

func (*Seal) evaluateOperation(state *State, _ *Operation) Verdict { return state.checkActive() }

// findLivePacks returns the live packs that equal l.Packs, except that a merge of runs may have moved them all, or nil.
func (l *Seal) findLivePacks(state *State) []*Pack {
	for _, packs := range state.ListSealableRanges() {
		start := slices.IndexFunc(packs, func(pack *Pack) bool { return pack.Key == l.Packs[0].Key })
		if start < 0 || start+len(l.Packs) > len(packs) {
			continue
		}
		live := packs[start : start+len(l.Packs)]
		expected := (&Pack{Route: live[0].Route, RestoredAt: l.Packs[0].RestoredAt}).UpdateMembers(l.Packs)
		if slices.EqualFunc(live, expected, func(left, right *Pack) bool { return left.Key == right.Key && left.hasEqualHistory(right) }) {
			return live
		}
	}
	return nil
}

func (l *Seal) apply(state draftState, _ *Operation) {
	members := l.findLivePacks(state.State)
	if members == nil {
		return
	}
	first, last := members[0], members[len(members)-1]
	cohort := &Cohort{
		Digest: computeCohortDigest(members), Repository: l.Repository, Slot: state.Slot, StoredSize: l.StoredSize, MinBase: math.MaxUint64,
		PackCount: uint32(len(members)), PositionCount: last.Route.Offset + last.ObjectCount - first.Route.Offset,
	}
	state.Packs, state.SealSlot = slices.Clone(state.Packs), state.Slot
	for index, pack := range state.Packs {
		if len(members) > 0 && pack == members[0] {
			cohort.MinBase, cohort.MaxBase = min(cohort.MinBase, pack.Base), max(cohort.MaxBase, pack.Base)
			state.Packs[index], members = pack.withCohort(cohort), members[1:]
		}
	}
}

func (*Unseal) evaluateOperation(*State, *Operation) Verdict { return Verdict{} }

func (u *Unseal) apply(state draftState, operation *Operation) {
	digest, members := computeCohortDigest(u.Packs), CohortMembers{}
	// A restored cohort may also be pinned as it was before the deletion, with other values in its members.
	// A later cohort of the same packs may have other routes.
	matches := func(sealed *Pack) bool {
		return !sealed.Cohort.IsRetained() && sealed.Cohort.Digest == digest && sealed.Cohort.Slot <= operation.ValidatedAt &&
			sealed.RestoredAt == u.Packs[0].RestoredAt
	}
	for _, placeholder := range state.ListCollapsedCohorts() {
		if matches(placeholder) {
			members[placeholder] = placeholder.UpdateMembers(u.Packs)
		}
	}
	expanded := state.ExpandCohorts(members)
	state.Packs, state.Retained = expanded.Packs, expanded.Retained
	state.releaseMembers(matches, state.Slot)
}

// DissolveCohorts returns s, whose cohorts must be expanded, without any. Its checkpoint differs from that of the log, but needs no earlier slot.
func (s *State) DissolveCohorts() *State {
	dissolved := draftState{State: new(*s)}
	dissolved.dissolveCohorts()
	return dissolved.State
}

func (s draftState) dissolveCohorts() {
	s.RetainedCohorts = nil
	s.releaseMembers(isSealed, 0)
}

// releaseMembers turns the members that match into ordinary packs with unsealedSlot.
func (s draftState) releaseMembers(matches func(member *Pack) bool, unsealedSlot uint64) {
	s.Packs, s.Retained = slices.Clone(s.Packs), slices.Clone(s.Retained)
	dissolve := func(pack **Pack) {
		if isMember(*pack) && matches(*pack) {
			*pack = (*pack).withCohort(nil)
			(*pack).UnsealedSlot = unsealedSlot
		}
	}
	for index := range s.Packs {
		dissolve(&s.Packs[index])
	}
	for index := range s.Retained {
		dissolve(&s.Retained[index].Pack)
	}
	s.dropUnpinned()
}

func (p *Pack) withCohort(cohort *Cohort) *Pack {
	changed := *p
	changed.Cohort = cohort
	return &changed
}

// ListInputKeys returns the keys of the packs that must be unsealed before the operation.
func (o *Operation) ListInputKeys() []string {
	switch {
	case o.Replace != nil:
		return o.Replace.Inputs
	case o.Condemn != nil:
		return slices.Concat(o.Condemn.Inputs, o.Condemn.Sources)
	}
	return nil
}

// ListCohortsOfKeys returns the placeholder of each live cohort, in either form, that may have one of packKeys.
func (s *State) ListCohortsOfKeys(packKeys []string) (placeholders []*Pack) {
	if len(packKeys) == 0 || !slices.ContainsFunc(s.Packs, isSealed) {
		return nil
	}
	isUnsealed := map[string]bool{}
	for _, pack := range s.findPacks(packKeys, s.Slot) {
		isUnsealed[keys.GetIdentity(pack.Key)] = true
	}
	otherKeys := copyWithout(packKeys, func(key string) bool { return isUnsealed[keys.GetIdentity(key)] })
	return copyWithout(s.CollapseCohorts().Packs, func(pack *Pack) bool {
		return !pack.IsCohort() || !slices.ContainsFunc(otherKeys, pack.Cohort.MayHoldKey)
	})
}

// ListUnseals returns the operations that must precede one with the inputs packKeys. The cohorts of s must be expanded.
func (s *State) ListUnseals(packKeys []string) (operations []Operation) {
	for _, placeholder := range s.ListCohortsOfKeys(packKeys) {
		members := copyWithout(s.Packs, func(pack *Pack) bool { return !isMember(pack) || pack.Cohort.Digest != placeholder.Cohort.Digest })
		operations = append(operations, Operation{Unseal: NewUnseal(members)})
	}
	return operations
}

// checkUnsealed rejects a Condemn that may name a sealed pack. That would stay live, while the packs that it refers to are retired.
func (s *State) checkUnsealed(operation *Operation) Verdict {
	if placeholders := s.ListCohortsOfKeys(operation.ListInputKeys()); len(placeholders) > 0 {
		return reject(Superseded, "slot %d may have sealed an input pack", placeholders[0].Cohort.Slot)
	}
	return Verdict{}
}
