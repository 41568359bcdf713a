package repack

import (
	"cmp"
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/pack"
)

const (
	// windowSize is the number of bases that are tried for an object, as git's pack.window.
	windowSize = 10
	// minSearchSize is the size below which no delta can save anything.
	minSearchSize = 50
	// maxSizeRatio excludes bases that are this many times larger than the object.
	maxSizeRatio = 32
	// segmentLength is the number of objects after which another worker may take over.
	segmentLength = 1024
)

// searchItem is a whole object in the order of the search.
type searchItem struct {
	index   int32
	sortKey uint64
}

// searchDeltas tries to store each whole object as a delta against another one
// that precedes it in git's order: by type, path and descending size. Existing
// deltas are kept, so the cost follows the new objects and not the repository.
func (c *catalog) searchDeltas(ctx context.Context) error {
	families := c.listFamilies()
	paths, err := c.findPaths(ctx, families)
	if err != nil {
		return err
	}
	items := make([]searchItem, 0, len(families))
	for _, members := range families {
		if root := members[0]; c.nodes[root].Size >= minSearchSize && !c.isLargeObject(root) {
			items = append(items, searchItem{index: root, sortKey: paths.getSortKey(root)})
		}
	}
	slices.SortFunc(items, c.compareSearchItems)
	return processInParallel(ctx, c, splitSegments(items), searchSegment)
}

func (c *catalog) compareSearchItems(a, b searchItem) int {
	first, second := &c.nodes[a.index], &c.nodes[b.index]
	if order := cmp.Or(cmp.Compare(first.Type, second.Type), cmp.Compare(a.sortKey, b.sortKey)); order != 0 {
		return order
	}
	// A tip object can be the base of any other, but not the reverse.
	if first.isTip != second.isTip {
		if first.isTip {
			return -1
		}
		return 1
	}
	return cmp.Or(cmp.Compare(second.Size, first.Size), cmp.Compare(a.index, b.index))
}

// splitSegments avoids splitting the versions of one path, unless they are many.
func splitSegments(items []searchItem) (segments [][]searchItem) {
	for len(items) > 0 {
		length := min(segmentLength, len(items))
		for length < min(8*segmentLength, len(items)) && items[length].sortKey == items[length-1].sortKey {
			length++
		}
		segments, items = append(segments, items[:length]), items[length:]
	}
	return segments
}

// candidate is an object in the window. Its content and index are built on first use.
type candidate struct {
	index      int32
	content    []byte
	deltaIndex pack.DeltaIndex
	isIndexed  bool
}

// searcher slides a window over one segment.
type searcher struct {
	*worker
	// window holds the possible bases, the most promising one last.
	window []*candidate
	// spare is an evicted candidate, whose memory is reused.
	spare *candidate
	best  deltaChoice
}

func searchSegment(ctx context.Context, w *worker, segment []searchItem) error {
	s := searcher{worker: w}
	for _, item := range segment {
		if err := ctx.Err(); err != nil {
			return err
		}
		target := cmp.Or(s.spare, new(candidate))
		s.spare, target.index, target.content, target.isIndexed = nil, item.index, nil, false
		if err := s.findBestDelta(target); err != nil {
			return err
		}
		s.slideWindow(target)
	}
	return nil
}

func (s *searcher) findBestDelta(target *candidate) error {
	s.best.base = noNode
	for _, base := range slices.Backward(s.window) {
		if err := s.tryBase(base, target); err != nil {
			return err
		}
	}
	if s.best.base == noNode {
		return nil
	}
	encoded := s.encodeEntry(target.index, s.best.base, s.best.delta)
	if int64(len(encoded)) >= s.nodes[target.index].Length {
		s.best.base = noNode
		return nil
	}
	return s.replaceEntry(target.index, s.best.base, encoded)
}

func (s *searcher) tryBase(base, target *candidate) error {
	baseNode, targetNode := &s.nodes[base.index], &s.nodes[target.index]
	depth, depthLimit := baseNode.depth+1, min(targetNode.getDepthLimit(), maxDepth-targetNode.height)
	if depth > depthLimit || !isUsableBase(baseNode, targetNode) {
		return nil
	}
	sizeLimit := s.best.getSizeLimit(int(targetNode.Size), depth, depthLimit)
	if int64(sizeLimit) <= max(targetNode.Size-baseNode.Size, 0) {
		return nil
	}
	if err := cmp.Or(s.loadContent(base), s.loadContent(target)); err != nil {
		return err
	}
	if !base.isIndexed {
		base.deltaIndex.Reset(base.content)
		base.isIndexed = true
	}
	s.best.tryDelta(&base.deltaIndex, base.index, depth, target.content, sizeLimit)
	return nil
}

func isUsableBase(base, target *node) bool {
	return base.Type == target.Type && (base.isTip || !target.isTip) &&
		base.Size/maxSizeRatio <= target.Size && (!base.wasSearched || !target.wasSearched)
}

// loadContent bypasses the cache: an object is whole until after it is first loaded.
func (s *searcher) loadContent(item *candidate) (err error) {
	if item.content == nil {
		item.content, err = s.decodeEntry(&s.nodes[item.index], nil)
	}
	return err
}

// slideWindow adds target, and keeps its base longest: a good base often suits the next object too.
func (s *searcher) slideWindow(target *candidate) {
	s.window = append(s.window, target)
	if i := slices.IndexFunc(s.window, func(item *candidate) bool { return item.index == s.best.base }); i >= 0 {
		base := s.window[i]
		s.window = append(slices.Delete(s.window, i, i+1), base)
	}
	var windowBytes int64
	for _, item := range s.window {
		windowBytes += s.nodes[item.index].Size
	}
	// A candidate and its index take about twice its size.
	for len(s.window) > windowSize || 2*windowBytes > s.memoryLimit {
		windowBytes -= s.nodes[s.window[0].index].Size
		s.spare = s.window[0]
		s.window = slices.Delete(s.window, 0, 1)
	}
}
