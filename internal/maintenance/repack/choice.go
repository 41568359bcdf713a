package repack

import "github.com/veltrane/packlog/internal/git/pack"

// deltaOverhead is the amount by which a delta must undercut half of its object.
const deltaOverhead = 20

// deltaChoice is the best delta found so far for one object.
type deltaChoice struct {
	// base is noNode while there is none.
	base  int32
	depth int32
	delta []byte
	spare []byte
}

// getSizeLimit returns the size up to which a delta at depth beats the choice.
// As in git, a delta may be larger in proportion to the depth that it leaves
// for further deltas, and the first must be under half of the object.
func (c *deltaChoice) getSizeLimit(objectSize int, depth, depthLimit int32) int {
	size, referenceDepth := objectSize/2-deltaOverhead, int32(1)
	if c.base != noNode {
		size, referenceDepth = len(c.delta), c.depth
	}
	limit := size * int(depthLimit+1-depth) / int(depthLimit+1-referenceDepth)
	if c.base != noNode && depth >= c.depth {
		limit = min(limit, size-1)
	}
	return limit
}

// tryDelta replaces the choice if the delta of content against base, whose
// index is baseIndex, has at most sizeLimit bytes.
func (c *deltaChoice) tryDelta(baseIndex *pack.DeltaIndex, base, depth int32, content []byte, sizeLimit int) {
	if delta := baseIndex.CreateDelta(c.spare[:0], content, sizeLimit); delta != nil {
		c.base, c.depth, c.delta, c.spare = base, depth, delta, c.delta
	}
}
