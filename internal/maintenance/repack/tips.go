package repack

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// refTargetBudget limits the stored bytes of tags, and of commits, that join the snapshot.
const refTargetBudget = 256 << 10

// markTips chooses the objects of tierTip.
func (c *catalog) markTips(ctx context.Context) error {
	if len(c.options.Tips) == 0 {
		return nil
	}
	if head := c.findHead(); head != noNode {
		if _, err := c.newWorker(1).markCommitTree(ctx, head, tierTip); err != nil {
			return err
		}
		if err := c.saveLargeDeltas(); err != nil {
			return err
		}
	}
	for _, id := range c.options.CurrentBlobIDs {
		if index, found := c.indexes[id]; found {
			c.nodes[index].tier = tierTip
		}
	}
	budgets := map[object.Type]int64{object.TypeCommit: refTargetBudget, object.TypeTag: refTargetBudget}
	mark := func(current *node) {
		if current.tier < tierTip && current.Length < budgets[current.Type] {
			current.tier = tierTip
			budgets[current.Type] -= current.Length
		}
	}
	for _, id := range c.options.Tips {
		if index, found := c.indexes[id]; found {
			mark(&c.nodes[index])
		}
	}
	for i := range c.nodes {
		if c.nodes[i].Type == object.TypeTag {
			mark(&c.nodes[i])
		}
	}
	return nil
}

// chooseHead makes the start of the longest first-parent chain the first tip of a catalog that lacks the
// default branch's commit. That chain is most likely the older history of the default branch.
func (c *catalog) chooseHead(ranks map[int32]commitRank) {
	if len(ranks) == 0 {
		return
	}
	lengths := map[int32]int{}
	for _, rank := range ranks {
		lengths[rank.chain]++
	}
	head := slices.MinFunc(slices.Collect(maps.Keys(ranks)), func(a, b int32) int {
		return cmp.Or(cmp.Compare(lengths[ranks[b].chain], lengths[ranks[a].chain]), cmp.Compare(ranks[a].sequence, ranks[b].sequence))
	})
	c.options.Tips = slices.Concat([]object.ID{c.nodes[head].ID}, c.options.Tips)
}

// findHead returns the default branch's commit, or noNode.
func (c *catalog) findHead() int32 {
	if len(c.options.Tips) == 0 {
		return noNode
	}
	return c.findCommit(c.options.Tips[0])
}

// markCommitTree raises to target the commit head, its parents, its trees and its blobs,
// and returns the raised nodes. It does not descend into trees that the catalog
// lacks: those are in older packs, and so are their entries.
func (w *worker) markCommitTree(ctx context.Context, head int32, target tier) (marked []int32, err error) {
	pending := []int32{head}
	mark := func(index int32) {
		if current := &w.nodes[index]; current.tier < target {
			if current.tier, marked = target, append(marked, index); current.Type == object.TypeTree {
				pending = append(pending, index)
			}
		}
	}
	for mark(head); len(pending) > 0 && ctx.Err() == nil; {
		index := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		content, err := w.readContent(index)
		if err != nil {
			return nil, err
		}
		// A reader of head takes its parents' IDs from their rows.
		err = object.VisitReferences(w.format, w.nodes[index].Type, content, func(id object.ID, _ object.Type) error {
			if referenced, found := w.indexes[id]; found {
				mark(referenced)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return marked, ctx.Err()
}
