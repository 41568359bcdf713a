package repostate

import (
	"bytes"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// TrustedBranches holds the facts about other branches on which the check of a push's denied paths has relied.
// The log answers Revalidate if one of them no longer holds. A fast-forward changes none. See journal/trusted-branches.md.
type TrustedBranches struct {
	// Slot is that of the state on which the check ran.
	Slot uint64 `cbor:"1,keyasint,omitempty"`
	// Head is the name of the default branch, or empty if that did not exist.
	Head string `cbor:"2,keyasint,omitempty"`
	// Commit, unless zero, is the newest value of the default branch whose history the check has trusted.
	Commit object.ID `cbor:"3,keyasint,omitzero"`
	// ProtectedRefs holds, sorted, the updated refs that were checked as protected ones.
	ProtectedRefs []string `cbor:"4,keyasint,omitempty"`
	// UsesProtectedBranches means that a ref takes a change from a protected branch, which only a change of the settings can revoke.
	UsesProtectedBranches bool `cbor:"5,keyasint,omitempty"`
}

// NewTrustedBranches returns the facts of s for a check of updates that has trusted no commit yet.
func (s *State) NewTrustedBranches(updates ...RefUpdate) *TrustedBranches {
	trusted := &TrustedBranches{Slot: s.Slot, Head: s.getExistingHead()}
	for _, update := range updates {
		if s.IsProtected(update.Name) {
			trusted.ProtectedRefs = append(trusted.ProtectedRefs, update.Name)
		}
	}
	slices.Sort(trusted.ProtectedRefs)
	return trusted
}

// getExistingHead returns the name of the default branch, or "" if that does not exist.
func (s *State) getExistingHead() string {
	if s.GetHeadID().IsZero() {
		return ""
	}
	return s.Head
}

// SelectNewestHead returns the element of ids that was the value of the default branch last, or the zero ID if WasHead is false for all.
func (s *State) SelectNewestHead(ids ...object.ID) (newest object.ID) {
	headID, newestOffset := s.GetHeadID(), -1
	for _, id := range ids {
		if id.IsZero() {
			continue
		} else if id == headID {
			return id
		}
		if offset := bytes.LastIndex(s.HeadHistory.FormerIDs, id.Bytes()); offset > newestOffset {
			newest, newestOffset = id, offset
		}
	}
	return newest
}

// CheckTrustedBranches accepts if trusted, which may be nil, still holds for a push of updates.
func (s *State) CheckTrustedBranches(trusted *TrustedBranches, updates []RefUpdate) Verdict {
	isNewlyProtected := func(update RefUpdate) bool {
		_, wasProtected := slices.BinarySearch(trusted.ProtectedRefs, update.Name)
		return !wasProtected && s.IsProtected(update.Name)
	}
	switch {
	case trusted == nil:
		return Verdict{}
	case trusted.Head != s.getExistingHead():
		return reject(Revalidate, "another branch became the default after slot %d", trusted.Slot)
	case !trusted.Commit.IsZero() && s.HeadHistory.RewindSlot > trusted.Slot && !s.WasHead(trusted.Commit):
		return reject(Revalidate, "the default branch may have lost commit %s in slot %d", trusted.Commit, s.HeadHistory.RewindSlot)
	case s.ConfiguredSlot > trusted.Slot && (trusted.UsesProtectedBranches || slices.ContainsFunc(updates, isNewlyProtected)):
		return reject(Revalidate, "the protected refs may have changed in slot %d", s.ConfiguredSlot)
	}
	return Verdict{}
}

// MayBeRevokedBy reports whether cause can make CheckTrustedBranches reject a push of updates. t may be nil.
func (t *TrustedBranches) MayBeRevokedBy(cause *Operation, updates []RefUpdate) bool {
	if t == nil {
		return false
	}
	if configure := cause.GetConfigure(); configure != nil {
		added := Settings{Protected: configure.Protect}
		if configure.Head != "" || t.UsesProtectedBranches || slices.ContainsFunc(updates, func(update RefUpdate) bool { return added.IsProtected(update.Name) }) {
			return true
		}
	}
	return cause.Push != nil && slices.ContainsFunc(cause.Push.Updates, func(update RefUpdate) bool {
		if t.Head == "" {
			return update.Old.IsZero()
		}
		return update.Name == t.Head && update.MayDiscardObjects()
	})
}
