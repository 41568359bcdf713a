package repack

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// tier ranks objects by how many requests read them. The tiers above tierHistory form
// the pack's prefix, which a cold instance reads in one range. No delta has its base in a lower tier.
type tier uint8

const (
	tierHistory tier = iota
	// tierRecent holds the last commits of the default branch, with their trees and blobs.
	tierRecent
	// tierTip holds the default branch's snapshot, and what refs point to.
	tierTip
)

// sectionIndexes orders the sections of the output. Everything between the sections
// of blobs is one range for a blobless clone, in which every delta keeps its distance to its base.
var sectionIndexes = [...][object.TypeTag + 1]uint32{
	tierTip:     {object.TypeBlob: 0, object.TypeCommit: 2, object.TypeTag: 2, object.TypeTree: 4},
	tierRecent:  {object.TypeBlob: 1, object.TypeCommit: 3, object.TypeTree: 5},
	tierHistory: {object.TypeCommit: 6, object.TypeTag: 7, object.TypeTree: 8, object.TypeBlob: 9},
}

// The blobs of tierTip are ordered by descending size class. Any end of the prefix then holds
// as many files as its bytes allow: see journal/tip-hint.md.
const (
	sizeClassCount      = 8
	smallestClassLength = 1 << 10
	sectionCount        = 10 * sizeClassCount
)

func getSection(current *node) uint32 {
	section := sectionIndexes[current.tier][current.Type] * sizeClassCount
	if current.tier == tierTip && current.Type == object.TypeBlob {
		section += uint32(max(sizeClassCount-1-bits.Len64(uint64(current.Length/smallestClassLength)), 0))
	}
	return section
}

// listOutputOrder returns the nodes by section. Within a section the members of
// a family stay together, and a commit is followed by its first parent.
//
// With separateChains, each chain of commits has its own sections. Pushes to
// many branches arrive interleaved, so a fetch of one would otherwise read a
// block for nearly every object: see journal/long-histories.md.
func (c *catalog) listOutputOrder(ranks map[int32]commitRank, separateChains bool) []int32 {
	families := c.listFamilies()
	getSequence := func(members family) uint64 {
		if c.nodes[members[0]].Type == object.TypeCommit {
			return uint64(ranks[members[0]].sequence)
		} else if c.sortKeys != nil {
			return c.sortKeys[members[0]]
		}
		return 0
	}
	slices.SortFunc(families, func(a, b family) int {
		return cmp.Or(cmp.Compare(getSequence(a), getSequence(b)), cmp.Compare(a[0], b[0]))
	})
	unsorted := slices.Concat(families...)
	sections, sortKeys := make([]uint32, len(c.nodes)), make([]uint64, len(unsorted))
	for position, index := range unsorted {
		current := &c.nodes[index]
		sections[index] = getSection(current)
		if separateChains {
			sections[index] += uint32(ranks[current.owner].chain) * sectionCount
		}
		if current.base != noNode { // A base must precede its deltas.
			sections[index] = max(sections[index], sections[current.base])
		}
		sortKeys[position] = uint64(sections[index])<<32 | uint64(position)
	}
	slices.Sort(sortKeys)
	order := make([]int32, len(sortKeys))
	for position, key := range sortKeys {
		order[position] = unsorted[uint32(key)]
	}
	return order
}

// countPrefixObjects requires that no delta has its base in a lower tier.
func (c *catalog) countPrefixObjects() (count uint32) {
	for index := range c.nodes {
		if c.nodes[index].tier > tierHistory {
			count++
		}
	}
	return count
}
