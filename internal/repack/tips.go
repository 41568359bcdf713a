package repack

import (
	"context"

	"github.com/veltrane/packlog/internal/git/object"
)

// markSnapshot marks the commit head, its trees and its blobs as tip objects.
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
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}
