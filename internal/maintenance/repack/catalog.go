package repack

import (
	"fmt"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb"
)

// noNode is the base of a whole object, and ends a list of node indexes.
const noNode = -1

// node is one object of the output.
type node struct {
	// Entry locates the current encoding in the staging area. Its BaseOffset,
	// and the base in the encoded header, are not used.
	pack.Entry
	// base is the index of the delta base.
	base int32
	// depth is the length of the chain down from the family's root, and height
	// that of the longest chain of deltas against the object.
	depth, height int32
	// owner is the commit that precedes the object in its input, or noNode. In a
	// pushed pack and in a merged one, that commit is of the branch that added the object.
	owner int32
	tier  tier
	// wasSearched marks an object that an earlier delta search left whole.
	wasSearched bool
}

// catalog holds each object of the output once. Its deltas form a forest, whose
// trees are called families: a whole object and all deltas that derive from it.
type catalog struct {
	// largeDeltas is trailer.GraphInput.KnownDeltas.
	largeDeltas odb.DeltaEntries
	// sortKeys, unless nil, orders the families of blobs by path, so that a regrouping reads a few ranges of each segment.
	sortKeys []uint64

	options Options
	format  object.Format
	staging *stagingArea
	nodes   []node
	indexes map[object.ID]int32
	// pointers is the result of stagingArea.readPointers.
	pointers map[object.ID][]inputPointer
	// referenceSets has one set for each goroutine that has verified the output, if Options.ListsReferences is set.
	referenceSets []ReferenceSet
}

// newCatalog takes each object from the first input that has it. A delta's base
// then comes from the same input, whose deltas have no cycle, or from an earlier
// one. So there is no cycle, even if inputs hold deltas in opposite directions.
func newCatalog(staging *stagingArea, inputs []stagedPack, options Options) (*catalog, error) {
	entryCount := 0
	for _, input := range inputs {
		entryCount += len(input.entries)
	}
	pointers, err := staging.readPointers(options.Format, inputs)
	if err != nil {
		return nil, err
	}
	c := &catalog{
		options: options, format: options.Format, staging: staging, pointers: pointers,
		nodes: make([]node, 0, entryCount), indexes: make(map[object.ID]int32, entryCount),
	}
	for _, input := range inputs {
		if err := c.addPack(input); err != nil {
			return nil, err
		}
	}
	return c, c.replaceWholeCopies(inputs)
}

func (c *catalog) addPack(input stagedPack) (err error) {
	firstNewIndex, owner := len(c.nodes), int32(noNode)
	for _, entry := range input.entries {
		if entry.IsPointer && c.pointers[entry.ID] == nil { // Another input has a copy.
			continue
		}
		index, isDuplicate := c.indexes[entry.ID]
		if !isDuplicate {
			index = int32(len(c.nodes))
		}
		if entry.Type == object.TypeCommit {
			owner = index
		}
		if !isDuplicate {
			c.indexes[entry.ID] = index
			entry.Offset += input.offset
			c.nodes = append(c.nodes, node{Entry: entry, base: noNode, owner: owner, wasSearched: input.wasSearched && entry.BaseOffset == 0})
		}
	}
	for i := firstNewIndex; i < len(c.nodes) && err == nil; i++ {
		if delta := &c.nodes[i]; delta.BaseOffset != 0 {
			delta.base, err = c.findBase(input, &delta.Entry)
		}
	}
	return err
}

// findBase returns the node of the base of delta, which is an entry of input.
func (c *catalog) findBase(input stagedPack, delta *pack.Entry) (int32, error) {
	baseIndex, found := pack.FindEntry(input.entries, delta.BaseOffset)
	if !found {
		return noNode, fmt.Errorf("%w: base of delta %s is not in its pack", pack.ErrCorrupt, delta.ID)
	}
	return c.indexes[input.entries[baseIndex].ID], nil
}

// family lists node indexes depth first: the root, and each base before its deltas.
type family []int32

// listFamilies returns the families in the order of their roots, and sets the
// depth and height of every node.
func (c *catalog) listFamilies() []family {
	firstChild, nextSibling := c.linkChildren()
	var families []family
	order := make([]int32, 0, len(c.nodes))
	var stack []int32
	for root := range c.nodes {
		if c.nodes[root].base != noNode {
			continue
		}
		start := len(order)
		for stack = append(stack, int32(root)); len(stack) > 0; {
			index := stack[len(stack)-1]
			order, stack = append(order, index), stack[:len(stack)-1]
			for child := firstChild[index]; child != noNode; child = nextSibling[child] {
				stack = append(stack, child)
			}
		}
		families = append(families, order[start:])
		c.measureChains(order[start:])
	}
	return families
}

// linkChildren returns the deltas of each node as a linked list, last one first.
func (c *catalog) linkChildren() (firstChild, nextSibling []int32) {
	firstChild, nextSibling = make([]int32, len(c.nodes)), make([]int32, len(c.nodes))
	for i := range firstChild {
		firstChild[i] = noNode
	}
	for i := range c.nodes {
		if base := c.nodes[i].base; base != noNode {
			nextSibling[i], firstChild[base] = firstChild[base], int32(i)
		}
	}
	return firstChild, nextSibling
}

func (c *catalog) measureChains(members family) {
	for _, index := range members {
		c.nodes[index].height = 0
		c.updateDepth(index)
	}
	for i := len(members) - 1; i > 0; i-- {
		delta := &c.nodes[members[i]]
		c.nodes[delta.base].height = max(c.nodes[delta.base].height, delta.height+1)
	}
}

func (c *catalog) updateDepth(index int32) {
	current := &c.nodes[index]
	current.depth = 0
	if current.base != noNode {
		current.depth = c.nodes[current.base].depth + 1
	}
}
