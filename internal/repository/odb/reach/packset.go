package reach

import (
	"cmp"
	"context"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// AddPacks adds every object of packs, which must be among the packs of the set's view.
func (s *Set) AddPacks(ctx context.Context, packs ...*repostate.Pack) error {
	list, copies := s.reader.Packs, roaring.New()
	var ordinals []int
	for _, added := range packs {
		ordinal, isListed := list.FindOrdinal(added)
		if !isListed {
			return errPacksReplaced
		}
		copies.AddRange(uint64(list.GetStart(ordinal)), uint64(list.GetStart(ordinal+1)))
		ordinals = append(ordinals, ordinal)
	}
	if err := list.CheckLocated(ordinals...); err != nil {
		return err
	}
	lowest, err := s.reader.Locator.FindLowestLocations(ctx, copies)
	if err == nil {
		s.members.Or(lowest)
	}
	return cmp.Or(s.err, err)
}

// Intersect returns a set of the objects that both s and other have.
func (s *Set) Intersect(other *Set) *Set { return s.Select(s.getMembersOf(other)) }

// Select returns a set of the members at locations, which are those of a Selection of s.
func (s *Set) Select(locations *roaring.Bitmap) *Set {
	subset := *s
	subset.members = roaring.And(s.members, locations)
	return &subset
}

// SelectCondemned returns a set of the members whose odb.Info has Condemned. It does no I/O.
func (s *Set) SelectCondemned() *Set {
	list, condemned := s.reader.Packs, roaring.New()
	for ordinal, listed := range list.All() {
		if listed.Condemned {
			condemned.AddRange(uint64(list.GetStart(ordinal)), uint64(list.GetStart(ordinal+1)))
		}
	}
	return s.Select(condemned)
}
