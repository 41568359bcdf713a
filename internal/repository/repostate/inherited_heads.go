package repostate

import (
	"bytes"
	"slices"
)

// NewInheritedHeads returns the Create.InheritedHeads of a rename from s. inherited is that of the operation that created s.
func (s *State) NewInheritedHeads(inherited []byte) []byte {
	formerIDs := slices.Concat(s.SelectInheritedHeads(inherited), s.HeadHistory.FormerIDs)
	if headID := s.GetHeadID(); len(formerIDs) > 0 && !headID.IsZero() {
		return append(formerIDs, headID.Bytes()...)
	}
	return nil
}

// MayHaveInheritedHeads is false if SelectInheritedHeads needs no argument to return nothing.
func (s *State) MayHaveInheritedHeads() bool {
	return s.RenamedFrom != "" && s.HeadHistory.RewindSlot == 0 && len(s.HeadHistory.FormerIDs) < MaxFormerHeadCount*s.Format.Size()
}

// SelectInheritedHeads returns the part of inherited, a Create.InheritedHeads, that precedes HeadHistory.FormerIDs within MaxFormerHeadCount.
// That is nothing unless its last ID is the oldest known value of the default branch, which proves that the others are ancestors of the current one.
func (s *State) SelectInheritedHeads(inherited []byte) []byte {
	headID, idSize, ownIDs := s.GetHeadID(), s.Format.Size(), s.HeadHistory.FormerIDs
	if !s.MayHaveInheritedHeads() || headID.IsZero() || len(inherited)%idSize != 0 {
		return nil
	}
	oldestID := headID.Bytes()
	if len(ownIDs) > 0 {
		oldestID = ownIDs[:idSize]
	}
	formerIDs, isContinued := bytes.CutSuffix(inherited, oldestID)
	if !isContinued {
		return nil
	}
	return formerIDs[max(len(formerIDs)+len(ownIDs)-MaxFormerHeadCount*idSize, 0):]
}
