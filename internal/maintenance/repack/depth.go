package repack

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/process/admission"
)

const (
	// maxDepth bounds delta chains, as git's pack.depth does by default.
	maxDepth = 50
	// maxTipDepth bounds the chains of the objects that most requests read.
	maxTipDepth = 10
)

func (n *node) getDepthLimit() int32 {
	if n.tier == tierTip {
		return maxTipDepth
	}
	return maxDepth
}

// boundChains rewrites the deltas that are too deep, and those whose base is in a lower tier.
func (c *catalog) boundChains(ctx context.Context) error {
	families := slices.DeleteFunc(c.listFamilies(), func(members family) bool { return len(members) == 1 })
	var small, large []family
	for _, members := range families {
		if slices.ContainsFunc(members, func(index int32) bool { return !c.fitsWorker(index, c.options.Concurrency) }) {
			large = append(large, members)
		} else {
			small = append(small, members)
		}
	}
	if err := processInParallel(ctx, c, small, boundFamily); err != nil {
		return err
	}
	return boundFamily(ctx, c.newWorker(1), slices.Concat(large...))
}

func boundFamily(ctx context.Context, w *worker, members family) error {
	for _, index := range members {
		w.updateDepth(index)
		current := &w.nodes[index]
		var candidates []int32
		switch {
		case current.base == noNode:
			continue
		case current.tier > w.nodes[current.base].tier:
			// Without candidates, it becomes whole.
		case current.depth > current.getDepthLimit(), current.depth == maxDepth && current.height > 0:
			// Moving a base at the limit spares rewriting each of its deltas.
			candidates = w.listShallowAncestors(index)
		default:
			continue
		}
		admission.Yield(ctx)
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := w.rebaseObject(ctx, index, candidates); err != nil {
			return err
		}
	}
	return nil
}

// listShallowAncestors returns the ancestors at depths 32, 16, 8, 4, 2, 1 and 0.
func (w *worker) listShallowAncestors(index int32) (ancestors []int32) {
	for ancestor := w.nodes[index].base; ancestor != noNode; ancestor = w.nodes[ancestor].base {
		if depth := w.nodes[ancestor].depth; depth&(depth-1) == 0 {
			ancestors = append(ancestors, ancestor)
		}
	}
	return ancestors
}

// rebaseObject stores an object whole or against one of candidates, whichever
// costs the fewest bytes for each level of depth that it frees. Successive
// pushes form one long chain, which thereby becomes a skip list instead of
// holding a whole copy every maxDepth versions; see journal/repack.md.
func (w *worker) rebaseObject(ctx context.Context, index int32, candidates []int32) error {
	if chain := w.listHugeChain(index); chain != nil {
		return w.storeWhole(ctx, chain)
	}
	content, err := w.readContent(index)
	if err != nil {
		return err
	}
	limit := w.nodes[index].getDepthLimit()
	best := deltaChoice{base: noNode}
	for _, candidate := range candidates {
		baseContent, err := w.readContent(candidate)
		if err != nil {
			return err
		}
		w.deltaIndex.Reset(baseContent)
		depth := w.nodes[candidate].depth + 1
		best.tryDelta(&w.deltaIndex, candidate, depth, content, best.getSizeLimit(len(content), depth, limit))
	}
	if best.base == noNode {
		return w.replaceEntry(index, noNode, w.encodeEntry(index, noNode, content))
	}
	return w.replaceEntry(index, best.base, w.encodeEntry(index, best.base, best.delta))
}
