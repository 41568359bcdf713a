package repack

import (
	"context"
	"fmt"

	"github.com/veltrane/packlog/internal/git/object"
)

// keepOnly removes from the catalog every object but ids. A delta whose base it removes becomes whole.
func (c *catalog) keepOnly(ctx context.Context, ids []object.ID) error {
	isKept := make([]bool, len(c.nodes))
	for _, id := range ids {
		index, isFound := c.indexes[id]
		if !isFound {
			return fmt.Errorf("object %s is in none of the input packs", id)
		}
		isKept[index] = true
	}
	w, newIndexes, keptCount := c.newWorker(1), make([]int32, len(c.nodes)), int32(0)
	for index := range int32(len(c.nodes)) {
		if newIndexes[index] = noNode; !isKept[index] {
			continue
		}
		if base := c.nodes[index].base; base != noNode && !isKept[base] {
			if err := w.rebaseObject(ctx, index, nil); err != nil {
				return err
			}
		}
		newIndexes[index], keptCount = keptCount, keptCount+1
	}
	getNewIndex := func(index int32) int32 {
		if index == noNode {
			return noNode
		}
		return newIndexes[index]
	}
	for index, current := range c.nodes {
		if !isKept[index] {
			delete(c.indexes, current.ID)
			continue
		}
		current.base, current.owner = getNewIndex(current.base), getNewIndex(current.owner)
		c.nodes[newIndexes[index]], c.indexes[current.ID] = current, newIndexes[index]
	}
	c.nodes = c.nodes[:keptCount]
	return ctx.Err()
}
