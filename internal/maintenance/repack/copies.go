package repack

// replaceWholeCopies stores an object as the delta that a later input has, if
// the first input has it whole. Every thin push adds whole copies of its bases,
// and merges finish out of order, so the copy often precedes the original.
func (c *catalog) replaceWholeCopies(inputs []stagedPack) error {
	roots := c.newRootFinder()
	for _, input := range inputs {
		for _, entry := range input.entries {
			if entry.BaseOffset == 0 {
				continue
			}
			index := c.indexes[entry.ID]
			current := &c.nodes[index]
			if current.base != noNode || current.wasSearched || current.Length <= entry.Length {
				continue
			}
			base, err := c.findBase(input, &entry)
			if err != nil {
				return err
			}
			if roots.findRoot(base) != index { // Otherwise the deltas would form a cycle.
				entry.Offset += input.offset
				current.Entry, current.base, roots[index] = entry, base, base
			}
		}
	}
	return nil
}

// rootFinder is a disjoint-set forest of the families. It holds an ancestor of each delta, and noNode for a root.
type rootFinder []int32

func (c *catalog) newRootFinder() rootFinder {
	roots := make(rootFinder, len(c.nodes))
	for index := range roots {
		roots[index] = c.nodes[index].base
	}
	return roots
}

func (f rootFinder) findRoot(index int32) int32 {
	root := index
	for f[root] != noNode {
		root = f[root]
	}
	for index != root {
		index, f[index] = f[index], root
	}
	return root
}
