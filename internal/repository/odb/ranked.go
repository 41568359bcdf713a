package odb

import (
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// rankedIndex is a rank in its upper half and an index of a slice in its lower half.
type rankedIndex uint64

func newRankedIndex(rank uint32, index int) rankedIndex {
	return rankedIndex(rank)<<32 | rankedIndex(index)
}
func (r rankedIndex) getRank() uint32 { return uint32(r >> 32) }
func (r rankedIndex) getIndex() int   { return int(uint32(r)) }

// rankLocations returns the indexes of locations in location order.
func rankLocations(locations []location) []rankedIndex {
	order := make([]rankedIndex, len(locations))
	for index, at := range locations {
		order[index] = newRankedIndex(at, index)
	}
	slices.Sort(order)
	return order
}

// rankKeys returns the indexes of ids in key order.
func rankKeys(ids []object.ID) []rankedIndex {
	order := make([]rankedIndex, len(ids))
	for index := range ids {
		order[index] = newRankedIndex(storedpack.GetKey(&ids[index]), index)
	}
	slices.Sort(order)
	return order
}
