package repack

import (
	"cmp"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// The sections of the output, in order. The tip objects are one range for a
// depth-1 clone, and everything between the two sections of blobs is one for a
// blobless clone, in which every delta keeps its distance to its base.
var (
	tipSections   = [...]uint32{object.TypeBlob: 0, object.TypeCommit: 1, object.TypeTag: 1, object.TypeTree: 2}
	otherSections = [...]uint32{object.TypeCommit: 3, object.TypeTag: 4, object.TypeTree: 5, object.TypeBlob: 6}
)

const sectionCount = 7

// listOutputOrder returns the nodes by section. Within a section the members of
// a family stay together, and a commit is followed by its first parent.
//
// With separateChains, each chain of commits has its own sections. Pushes to
// many branches arrive interleaved, so a fetch of one would otherwise read a
// block for nearly every object: see journal/long-histories.md.
func (c *catalog) listOutputOrder(ranks map[int32]commitRank, separateChains bool) []int32 {
	families := c.listFamilies()
	getSequence := func(members family) int32 {
		if c.nodes[members[0]].Type != object.TypeCommit {
			return 0
		}
		return ranks[members[0]].sequence
	}
	slices.SortFunc(families, func(a, b family) int {
		return cmp.Or(cmp.Compare(getSequence(a), getSequence(b)), cmp.Compare(a[0], b[0]))
	})
	unsorted := slices.Concat(families...)
	sections, sortKeys := make([]uint32, len(c.nodes)), make([]uint64, len(unsorted))
	for position, index := range unsorted {
		current := &c.nodes[index]
		if sections[index] = current.getSection(); separateChains {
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

func (n *node) getSection() uint32 {
	if n.isTip {
		return tipSections[n.Type]
	}
	return otherSections[n.Type]
}
