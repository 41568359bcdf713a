package reach

import (
	"cmp"
	"context"

	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// SplitForwardDeltas returns the forward deltas of the members that a client can rebuild from
// clientObjects through such deltas alone, each after its base, and a set of the other members.
func (s *Set) SplitForwardDeltas(ctx context.Context, clientObjects *Set) (deltas []storedpack.ForwardDelta, others *Set, err error) {
	atClient, others := s.getMembersOf(clientObjects), s.Clone()
	if s.members.IsEmpty() || s.members.Minimum() >= s.reader.Packs.GetStart(1) {
		return nil, others, s.err
	}
	// Only in the first pack is a position also the lowest location.
	stored, err := s.reader.OpenPack(0)
	if err != nil {
		return nil, nil, err
	}
	isUsableBase := func(base uint32) bool {
		return !others.members.Contains(base) && (s.members.Contains(base) || atClient.Contains(base))
	}
	err = stored.VisitForwardDeltas(s.reader.Blocks.NewAccess(ctx), func(delta storedpack.ForwardDelta) {
		if others.members.Contains(delta.Position) && isUsableBase(delta.Base) {
			others.members.Remove(delta.Position)
			deltas = append(deltas, delta)
		}
	})
	return deltas, others, cmp.Or(s.err, err)
}
