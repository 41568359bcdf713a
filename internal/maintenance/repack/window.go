package repack

import (
	"cmp"
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/admission"
)

const (
	// windowSize is the number of bases that are tried for an object, as git's pack.window.
	windowSize = 10
	// maxSizeRatio excludes bases that are this many times larger than the object.
	maxSizeRatio = 32
	// minSampledSize is the size above which an incompressible object is sampled before a whole comparison.
	minSampledSize = 4 << 10
)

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
		admission.Yield(ctx)
		if err := ctx.Err(); err != nil {
			return err
		}
		target := cmp.Or(s.spare, new(candidate))
		s.spare, target.index, target.content, target.isIndexed = nil, item.index, nil, false
		if err := s.improveEntry(target); err != nil {
			return err
		}
		s.slideWindow(target)
	}
	return nil
}

// improveEntry replaces the entry of target if it finds a smaller one.
func (s *searcher) improveEntry(target *candidate) error {
	s.best.base = noNode
	for _, base := range slices.Backward(s.window) {
		if err := s.tryBase(base, target); err != nil {
			return err
		}
	}
	current, payload := &s.nodes[target.index], s.best.delta
	if s.best.base == noNode {
		if current.Length <= current.Size || current.wasSearched {
			return nil
		}
		// The entry is not compressed, like the bases that complete a small thin pack.
		if err := s.loadContent(target); err != nil {
			return err
		}
		payload = target.content
	}
	if encoded := s.encodeEntry(target.index, s.best.base, payload); int64(len(encoded)) < current.Length {
		return s.replaceEntry(target.index, s.best.base, encoded)
	}
	return nil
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
	if isIncompressible := targetNode.Length > max(targetNode.Size/8*7, minSampledSize); isIncompressible && !base.deltaIndex.HasSampledMatch(target.content) {
		return nil
	}
	s.best.tryDelta(&base.deltaIndex, base.index, depth, target.content, sizeLimit)
	return nil
}

func isUsableBase(base, target *node) bool {
	return base.Type == target.Type && base.tier >= target.tier &&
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
