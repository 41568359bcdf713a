package revwalk

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// listUpperLevels returns the trees and blobs above the filter's depth limit.
// Depth 0 holds commitTrees and, as in git, the entries of wantedTrees. An
// object counts at the smallest depth at which it occurs.
func (s objectSelector) listUpperLevels(ctx context.Context, commitTrees, wantedTrees []object.ID, filter Filter) ([]object.ID, error) {
	if filter.omitsTreesAndBlobs() {
		return nil, nil
	}
	seen := newIDSet(wantedTrees)
	trees, selected, err := s.listEntries(ctx, wantedTrees, seen)
	trees = append(trees, removeSeenIDs(slices.Clone(commitTrees), seen)...)
	selected = append(selected, trees...)
	for depth := int64(1); err == nil && depth < filter.treeDepthLimit && len(trees) > 0; depth++ {
		var blobs []object.ID
		trees, blobs, err = s.listEntries(ctx, trees, seen)
		selected = append(append(selected, trees...), blobs...)
	}
	return selected, err
}

// listEntries returns the entries of parents that are not in seen, and adds them to it.
func (s objectSelector) listEntries(ctx context.Context, parents []object.ID, seen idSet) (trees, blobs []object.ID, err error) {
	if err := s.objects.Prefetch(ctx, parents); err != nil {
		return nil, nil, err
	}
	for _, parent := range parents {
		content, err := s.objects.ReadTypedObject(ctx, parent, object.TypeTree)
		if err != nil {
			return nil, nil, err
		}
		scanner := object.NewTreeScanner(s.objects.GetFormat(), content)
		for scanner.Scan() {
			id, entryType := scanner.Entry.ID, scanner.Entry.Mode.GetType()
			if entryType == object.TypeCommit || seen[id] {
				continue
			}
			seen[id] = true
			if entryType == object.TypeTree {
				trees = append(trees, id)
			} else {
				blobs = append(blobs, id)
			}
		}
		if err := scanner.Err(); err != nil {
			return nil, nil, err
		}
	}
	return trees, blobs, nil
}
