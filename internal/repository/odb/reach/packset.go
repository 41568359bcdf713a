package reach

import (
	"cmp"
	"context"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// AddPacks adds every object of packs, which must be among the packs of the set's view.
func (s *Set) AddPacks(ctx context.Context, packs ...*repostate.Pack) error {
	ranges, err := s.listPackRanges(packs)
	if err != nil {
		return err
	}
	lowest, err := s.reader.Locator.FindLowestLocations(ctx, roaring.FastOr(ranges...))
	if err == nil {
		s.members.Or(lowest)
	}
	return cmp.Or(s.err, err)
}

// NewPackSets returns a set of the objects of each of packs, at the cost of one AddPacks for all of them.
func NewPackSets(ctx context.Context, objects *odb.View, packs []*repostate.Pack) (sets []*Set, _ error) {
	empty := NewSet(objects)
	ranges, err := empty.listPackRanges(packs)
	if err == nil && len(ranges) > 0 {
		ranges, err = empty.reader.Locator.FindLowestLocationsOfEach(ctx, ranges...)
	}
	for _, members := range ranges {
		sets = append(sets, &Set{view: objects, reader: empty.reader, members: members})
	}
	return sets, err
}

// listPackRanges returns the locations of each of packs.
func (s *Set) listPackRanges(packs []*repostate.Pack) (ranges []*roaring.Bitmap, _ error) {
	list := s.reader.Packs
	var ordinals []int
	for _, added := range packs {
		ordinal, isListed := list.FindOrdinal(added)
		if !isListed {
			return nil, errPacksReplaced
		}
		locations := roaring.New()
		locations.AddRange(uint64(list.GetStart(ordinal)), uint64(list.GetStart(ordinal+1)))
		ranges, ordinals = append(ranges, locations), append(ordinals, ordinal)
	}
	return ranges, list.CheckLocated(ordinals...)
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
