package repoimport

import (
	"iter"
	"sync"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
)

// referenceCounter finds the unreachable objects of a pack. Objects form no cycle, so counts suffice, and only the unreachable ones are read again.
type referenceCounter struct {
	format object.Format
	mutex  sync.Mutex
	// counts holds the number of references to each object from the objects of isCounted.
	counts    map[object.ID]int
	isCounted map[object.ID]bool
}

// addObject is a pack.ObjectVisitor that is safe for concurrent use. It ignores duplicates.
func (c *referenceCounter) addObject(parsed pack.ParsedObject) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isCounted[parsed.ID] {
		return nil
	}
	c.isCounted[parsed.ID] = true
	// The push reports an object that does not parse, if it is reachable.
	_ = object.VisitReferences(c.format, parsed.Type, parsed.Content, func(id object.ID, _ object.Type) error {
		c.counts[id]++
		return nil
	})
	return nil
}

// findUnreachableIDs returns those of entries that no path through the added objects leads to from tips. It consumes the counts.
func (c *referenceCounter) findUnreachableIDs(entries []pack.Entry, tips iter.Seq[object.ID], readEntry func(pack.Entry) ([]byte, error)) (map[object.ID]bool, error) {
	for id := range tips {
		c.counts[id]++
	}
	var pendingIndexes []int
	indexByID := make(map[object.ID]int, len(entries))
	for index, entry := range entries {
		if indexByID[entry.ID] = index; c.counts[entry.ID] == 0 {
			pendingIndexes = append(pendingIndexes, index)
		}
	}
	unreachableIDs := map[object.ID]bool{}
	for ; len(pendingIndexes) > 0; pendingIndexes = pendingIndexes[1:] {
		entry := entries[pendingIndexes[0]]
		if unreachableIDs[entry.ID] = true; !c.isCounted[entry.ID] {
			continue
		}
		content, err := readEntry(entry)
		if err != nil {
			return nil, err
		}
		_ = object.VisitReferences(c.format, entry.Type, content, func(id object.ID, _ object.Type) error { // It visits what it did in addObject.
			c.counts[id]--
			if index, found := indexByID[id]; found && c.counts[id] == 0 {
				pendingIndexes = append(pendingIndexes, index)
			}
			return nil
		})
	}
	return unreachableIDs, nil
}
