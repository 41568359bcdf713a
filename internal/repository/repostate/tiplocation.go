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
		if contents := pack.getContents(); contents.First <= ref.PackSequence && ref.PackSequence <= contents.Last {
			packs = append(packs, pack)
		}
	}
	return packs
}

func (p *Pack) getContents() SequenceRange {
	return cmp.Or(p.Contents, SequenceRange{First: p.AddedAt, Last: p.AddedAt})
}

// getContentRange returns the Pack.Contents of the pack of operation, which s has not applied yet.
func (s *State) getContentRange(operation *Operation) (union SequenceRange) {
	var isInput func(*Pack) bool
	remainingCount := len(s.Packs)
	switch {
	case s.isLegacy():
		return union
	case operation.Replace != nil:
		isInput, remainingCount = newKeyMatcher(operation.Replace.Inputs), len(operation.Replace.Inputs)
	case operation.Condemn != nil:
		isInput = newKeyMatcher(operation.Condemn.Inputs)
	case operation.Retire != nil:
		isInput = isCondemned
	default:
		return union
	}
	for _, pack := range s.Packs {
		if contents := pack.getContents(); isInput(pack) {
			union.First, union.Last = min(cmp.Or(union.First, contents.First), contents.First), max(union.Last, contents.Last)
			if remainingCount--; remainingCount == 0 { // The inputs of a merge are usually among the oldest of many packs.
				break
			}
		}
	}
	return union
}
