package repostate

import (
	"slices"
	"strings"
)

// RefLookups is what applying one decision reads of the refs, other than the default branch. The writer
// of the slot records it, so that no reader loads a block. See journal/ref-deletions.md.
type RefLookups struct {
	// DeletedRefs holds those of the deleted refs that had request IDs, sorted by name.
	DeletedRefs []DeletedRef `cbor:"1,keyasint,omitempty"`
	// Refs holds the result of the first lookup of each other name, such as that of a new default branch.
	Refs []RefLookup `cbor:"2,keyasint,omitempty"`
}

// DeletedRef holds the Ref.RequestIDs that a ref had before its deletion.
type DeletedRef struct {
	_          struct{} `cbor:",toarray"`
	Name       string
	RequestIDs string
}

// RefLookup holds the ref Name, encoded as a block. That is empty if the ref is absent.
type RefLookup struct {
	_     struct{} `cbor:",toarray"`
	Name  string
	Block []byte
}

func compareDeletedNames(left, right DeletedRef) int { return strings.Compare(left.Name, right.Name) }

// isWellFormed accepts a nil RefLookups.
func (l *RefLookups) isWellFormed() bool {
	return l == nil || slices.IsSortedFunc(l.DeletedRefs, compareDeletedNames) && !slices.ContainsFunc(l.Refs, func(lookup RefLookup) bool {
		ref, err := parseSingleRef(lookup.Block)
		return err != nil || len(lookup.Block) > 0 && ref.Name != lookup.Name
	})
}

// findRef returns the recorded ref name, whose ID is zero if it is absent. l may be nil.
func (l *RefLookups) findRef(name string) (_ Ref, isRecorded bool) {
	for index := 0; l != nil && index < len(l.Refs); index++ {
		if l.Refs[index].Name == name {
			ref, _ := parseSingleRef(l.Refs[index].Block) // Decoding has checked it.
			ref.Name = name
			return ref, true
		}
	}
	return Ref{}, false
}

// applyAndRecordLookups is applyDecision for the writer of a slot. It returns nil if the decision reads no ref.
func (s draftState) applyAndRecordLookups(decision Decision) *RefLookups {
	lookups := &RefLookups{}
	decision.RefLookups, s.isRecording = lookups, true
	s.applyDecision(decision)
	if len(lookups.DeletedRefs)+len(lookups.Refs) == 0 {
		return nil
	}
	lookups.DeletedRefs = copyWithout(lookups.DeletedRefs, func(deleted DeletedRef) bool { return deleted.RequestIDs == "" })
	slices.SortFunc(lookups.DeletedRefs, compareDeletedNames)
	return lookups
}

// lookUpRef is how an effect reads a ref other than the default branch. It needs a block only in a slot before format version 4.
func (s draftState) lookUpRef(name string) (Ref, bool) {
	recorded, isRecorded := s.lookups.findRef(name)
	if isRecorded {
		s.Refs.supplyRef(s.Slot, recorded)
	}
	ref, exists := s.Refs.get(name)
	if s.isRecording && !isRecorded {
		s.lookups.Refs = append(s.lookups.Refs, RefLookup{Name: name, Block: encodeSingleRef(ref)})
	}
	return ref, exists
}

// lookUpRequestIDs is lookUpRef for a ref that the decision deletes.
func (s draftState) lookUpRequestIDs(name string) string {
	if s.lookups == nil || s.isRecording {
		ref, _ := s.Refs.get(name)
		if s.isRecording {
			s.lookups.DeletedRefs = append(s.lookups.DeletedRefs, DeletedRef{Name: name, RequestIDs: ref.RequestIDs})
		}
		return ref.RequestIDs
	}
	if index, found := slices.BinarySearchFunc(s.lookups.DeletedRefs, DeletedRef{Name: name}, compareDeletedNames); found {
		return s.lookups.DeletedRefs[index].RequestIDs
	}
	return ""
}
