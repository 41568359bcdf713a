package repostate

import (
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// Promote adds Operation.Pack, a segment with copies of objects that the default branch reached at Operation.ValidatedAt.
// It is accepted only while that branch still reaches them, so it never restores an object that a pruning drops.
// It has no pack if there was nothing to copy. See journal/promotions.md.
type Promote struct {
	// Commit, unless zero, was a value of the default branch, and reaches only objects that segments or inherited packs now hold.
	Commit object.ID `cbor:"1,keyasint,omitzero"`
}

// Promotion describes an accepted Promote.
type Promotion struct {
	Commit object.ID `cbor:"1,keyasint,omitzero"`
	Slot   uint64    `cbor:"2,keyasint,omitempty"`
}

func (*Promote) evaluateOperation(state *State, operation *Operation) Verdict {
	switch {
	case state.LastPromotion.Slot > operation.ValidatedAt:
		return reject(Superseded, "slot %d has another promotion", state.LastPromotion.Slot)
	case state.HeadHistory.RewindSlot > operation.ValidatedAt:
		return reject(Superseded, "slot %d has rewound the default branch", state.HeadHistory.RewindSlot)
	case state.HasCondemnedPacks():
		return reject(Superseded, "pruning is in progress")
	}
	return getFirstRejection(state.checkActive(), state.checkValidation(operation))
}

func (p *Promote) apply(state draftState, _ *Operation) {
	state.LastPromotion = Promotion{Commit: p.Commit, Slot: state.Slot}
}

// GetPromotedCommit returns the last Promote.Commit. It returns the zero ID if the default branch may
// no longer reach that commit, or if a pruning may have moved its objects out of the segments.
func (s *State) GetPromotedCommit() object.ID {
	if s.LastPromotion.Slot <= max(s.ValidationFloor, s.HeadHistory.RewindSlot) {
		return object.ID{}
	}
	return s.LastPromotion.Commit
}

// CountUnpromotedUpdates counts the updates of the default branch after GetPromotedCommit, up to MaxFormerHeadCount.
func (s *State) CountUnpromotedUpdates() int {
	heads := append(s.ListFormerHeads(), s.GetHeadID())
	return len(heads) - 1 - max(slices.Index(heads, s.GetPromotedCommit()), 0)
}

// addsPromotedPack returns the Pack.IsPromoted of the pack of operation, which has inputs.
func addsPromotedPack(operation *Operation, inputs []*Pack) bool {
	return operation.Promote != nil || operation.Replace != nil && countPromoted(inputs) == len(inputs)
}

// countPromoted omits the condemned packs.
func countPromoted(packs []*Pack) (count int) {
	for _, pack := range packs {
		if pack.IsPromoted && !pack.Condemned {
			count++
		}
	}
	return count
}

// checkDeduplication rejects the Condemn of a promoted segment if a Replace with Holders has followed its plan.
// That plan may rely on a copy in an input of the Replace, which now relies on the segment in turn.
func (s *State) checkDeduplication(operation *Operation) Verdict {
	if s.DeduplicatedSlot > operation.ValidatedAt && countPromoted(s.findInputs(operation)) > 0 {
		return reject(Superseded, "slot %d has removed copies of the objects of promoted segments", s.DeduplicatedSlot)
	}
	return Verdict{}
}
