package repostate

import (
	"bytes"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// olderHeadsPerAge times the distance between two OlderHeads is at most the age of the newer one, in updates.
// So a full clone sends again at most that fraction of the updates since its base. See journal/former-heads.md.
const olderHeadsPerAge = 64

// OlderHeads is a sample of the values of the default branch before HeadHistory.FormerIDs. It grows with the logarithm of their count, and is immutable.
type OlderHeads struct {
	// IDs concatenates the values, oldest first. The first one is never dropped.
	IDs []byte `cbor:"1,keyasint,omitempty"`
	// Spans has for each value the number of updates until the next one.
	Spans []uint64 `cbor:"2,keyasint,omitempty"`
}

// SampleFormerHeads returns the Create.OlderHeads of a rename from s.
func (s *State) SampleFormerHeads() OlderHeads {
	return s.HeadHistory.OlderHeads.appendValues(s.HeadHistory.FormerIDs, s.Format.Size())
}

// Contains reports whether id is, very probably, one of the values.
func (h OlderHeads) Contains(id object.ID) bool { return bytes.Contains(h.IDs, id.Bytes()) }

// appendValues returns h followed by the consecutive values that addedIDs concatenates, without those that are no longer needed.
func (h OlderHeads) appendValues(addedIDs []byte, idSize int) OlderHeads {
	if len(addedIDs) == 0 {
		return h
	}
	ids, spans := slices.Concat(h.IDs, addedIDs), slices.Concat(h.Spans, slices.Repeat([]uint64{1}, len(addedIDs)/idSize))
	firstKept, age := len(spans), uint64(MaxFormerHeadCount)
	for index := range slices.Backward(spans) {
		if index > 0 && spans[index-1]+spans[index] <= age/olderHeadsPerAge {
			spans[index-1] += spans[index]
			continue
		}
		firstKept, age = firstKept-1, age+spans[index]
		spans[firstKept] = spans[index]
		copy(ids[firstKept*idSize:], ids[index*idSize:(index+1)*idSize])
	}
	return OlderHeads{IDs: ids[firstKept*idSize:], Spans: spans[firstKept:]}
}

func (h OlderHeads) isWellFormed(format object.Format) bool {
	return len(h.IDs)+len(h.Spans) == 0 || len(h.IDs) == len(h.Spans)*format.Size()
}
