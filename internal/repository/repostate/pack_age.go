package repostate

import (
	"strings"

	"github.com/veltrane/packlog/internal/repository/keys"
)

// GetFirstSlot returns the slot of the oldest push whose objects the pack holds, or 0 if that is unknown.
func (p *Pack) GetFirstSlot() uint64 {
	if p.Contents == (SequenceRange{}) && strings.HasPrefix(p.Key, keys.UploadsRoot) {
		return p.Slot
	}
	return p.FirstSlot
}

// findFirstSlot returns the Pack.FirstSlot of the pack that takes the objects of inputs.
func (s *State) findFirstSlot(inputs []*Pack) uint64 {
	if s.hasEarlierVersion || len(inputs) == 0 {
		return 0
	}
	firstSlot := s.Slot
	for _, input := range inputs {
		if firstSlot = min(firstSlot, input.GetFirstSlot()); s.IsInherited(input) {
			return 0
		}
	}
	return firstSlot
}
