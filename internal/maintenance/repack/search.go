package repack

import (
	"cmp"
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

const (
	// minSearchSize is the size below which no delta can save anything.
	minSearchSize = 50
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
	paths, err := c.findPaths(ctx, families, nil)
	if err != nil {
		return err
	}
	var small, large []searchItem
	for _, members := range families {
		item := searchItem{index: members[0], sortKey: paths.hashPath(paths.links[members[0]].Load())}
		item.sortKey = cmp.Or(item.sortKey, c.options.SortKeys[GetIDPrefix(c.nodes[item.index].ID)])
		if c.sortKeys != nil && c.nodes[item.index].Type == object.TypeBlob {
			c.sortKeys[item.index] = item.sortKey
		}
		switch {
		case c.nodes[item.index].Size < minSearchSize:
		case c.fitsWorker(item.index, c.options.Concurrency):
			small = append(small, item)
		case c.fitsWorker(item.index, 1):
			large = append(large, item)
		}
	}
	slices.SortFunc(small, c.compareSearchItems)
	slices.SortFunc(large, c.compareSearchItems)
	if err := processInParallel(ctx, c, splitSegments(small), searchSegment); err != nil {
		return err
	}
	return searchSegment(ctx, c.newWorker(1), large)
}

func (c *catalog) compareSearchItems(a, b searchItem) int {
	first, second := &c.nodes[a.index], &c.nodes[b.index]
	if order := cmp.Or(cmp.Compare(first.Type, second.Type), cmp.Compare(a.sortKey, b.sortKey)); order != 0 {
		return order
	}
	// Higher tiers come first, because only they can be bases of both.
	return cmp.Or(cmp.Compare(second.tier, first.tier), cmp.Compare(second.Size, first.Size), cmp.Compare(a.index, b.index))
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
