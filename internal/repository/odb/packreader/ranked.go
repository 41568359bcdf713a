package packreader

import (
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// RankedIndex is a rank in its upper half and an index of a slice in its lower half.
type RankedIndex uint64

func newRankedIndex(rank uint32, index int) RankedIndex {
	return RankedIndex(rank)<<32 | RankedIndex(index)
}
func (r RankedIndex) GetRank() uint32 { return uint32(r >> 32) }
func (r RankedIndex) GetIndex() int   { return int(uint32(r)) }

// RankLocations returns the indexes of locations in location order.
func RankLocations(locations []packlist.Location) []RankedIndex {
	order := make([]RankedIndex, len(locations))
	for index, at := range locations {
		order[index] = newRankedIndex(at, index)
	}
	slices.Sort(order)
	return order
}

// RankKeys returns the indexes of ids in key order.
func RankKeys(ids []object.ID) []RankedIndex {
	order := make([]RankedIndex, len(ids))
	for index := range ids {
		order[index] = newRankedIndex(storedpack.GetKey(&ids[index]), index)
	}
	slices.Sort(order)
	return order
}
