package repostate

import "cmp"

// SequenceRange is the values of State.Sequence from First through Last. The zero value is empty.
type SequenceRange struct {
	_           struct{} `cbor:",toarray"`
	First, Last uint64
}

// ListTipPacks returns the live packs that probably hold the objects which the last update of ref added, oldest first.
// It is a hint: the result may be empty, and the tip's commit may have been in another pack already.
func (s *State) ListTipPacks(ref Ref) (packs []*Pack) {
	for _, pack := range s.Packs {
		if pack.MayHoldPush(ref.PackSequence) {
			packs = append(packs, pack)
		}
	}
	return packs
}

// MayHoldPush reports whether the pack may have taken the objects of the push with sequence.
func (p *Pack) MayHoldPush(sequence uint64) bool {
	contents := p.getContents()
	return !p.IsCohort() && contents.First <= sequence && sequence <= contents.Last
}

func (p *Pack) getContents() SequenceRange {
	return cmp.Or(p.Contents, SequenceRange{First: p.AddedAt, Last: p.AddedAt})
}

// getContentRange returns the Pack.Contents of the pack that takes the objects of inputs.
func (s *State) getContentRange(inputs []*Pack) (union SequenceRange) {
	if s.isLegacy() {
		return union
	}
	for _, input := range inputs {
		contents := input.getContents()
		union.First, union.Last = min(cmp.Or(union.First, contents.First), contents.First), max(union.Last, contents.Last)
	}
	return union
}
