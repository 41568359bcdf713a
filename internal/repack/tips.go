package repack

import (
	"context"

	"github.com/veltrane/packlog/internal/git/object"
)

// refTargetBudget limits the stored bytes of tags, and of commits, that join the snapshot.
const refTargetBudget = 256 << 10

// markTips chooses the objects at the start of the pack, which a cold instance
// reads in one range: the default branch's snapshot, and what refs point to.
func (c *catalog) markTips(ctx context.Context, tips []object.ID) error {
	if len(tips) == 0 {
		return nil
	}
	if err := c.markSnapshot(ctx, tips[0]); err != nil {
		return err
	}
	budgets := map[object.Type]int64{object.TypeCommit: refTargetBudget, object.TypeTag: refTargetBudget}
	mark := func(current *node) {
		if !current.isTip && current.Length < budgets[current.Type] {
			current.isTip = true
			budgets[current.Type] -= current.Length
		}
	}
	for _, id := range tips {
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

// markSnapshot marks the commit head, its parents, its trees and its blobs as tip objects.
// It does not descend into trees that the catalog lacks: those are in older
// packs, and so are their entries.
func (c *catalog) markSnapshot(ctx context.Context, head object.ID) error {
	w := c.newWorker(1)
	var pending []int32
	mark := func(id object.ID) {
		if index, found := c.indexes[id]; found && !c.nodes[index].isTip {
			c.nodes[index].isTip = true
			if c.nodes[index].Type != object.TypeBlob {
				pending = append(pending, index)
			}
		}
	}
	for mark(head); len(pending) > 0 && ctx.Err() == nil; {
		index := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		content, err := w.readContent(index)
		if err != nil {
			return err
		}
		err = object.VisitReferences(c.format, c.nodes[index].Type, content, func(id object.ID, expectedType object.Type) error {
			if expectedType != object.TypeCommit {
				mark(id)
			} else if parent := c.findCommit(id); parent != noNode {
				c.nodes[parent].isTip = true // A reader of head takes its parents' IDs from their rows.
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}
