package trailer

import (
	"cmp"
	"context"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
)

const (
	// maxBitmapTips is the number of tips that get bitmaps. Change lists serve the others.
	maxBitmapTips = 4
	// minBitmapObjects is the smallest closure whose bitmap is faster than a walk.
	minBitmapObjects = 16
	// maxBitmapTreeDepth bounds the recursion and the overlap of nested trees' bitmaps.
	maxBitmapTreeDepth = 64
	// ancestorSpacing is the ratio between the distances of successive ancestors that get a bitmap.
	ancestorSpacing = 4
)

// addBitmaps adds bitmaps for the first tips, their trees and subtrees, and
// some ancestors of the first tip. A commit's closure ends at the objects of other packs, and
// a tree's that leaves the pack gets none. So a bitmap stays true whichever other packs are live.
func (b *graphBuilder) addBitmaps(ctx context.Context, tips []object.ID) error {
	var selected []uint32
	for index := 0; index < len(tips) && len(selected) < maxBitmapTips; index++ {
		if position, isFound := b.findPosition(&tips[index]); isFound && b.graph.Commits[position] != nil {
			selected = append(selected, position)
		}
	}
	if len(selected) == 0 {
		return nil
	}
	for _, position := range append(b.selectAncestors(selected[0]), selected...) {
		b.addBitmap(position, b.computeCommitClosure(position))
	}
	trees := treeClosureBuilder{graphBuilder: b, access: b.reader.Blocks.NewAccess(ctx), closures: map[uint32]*roaring.Bitmap{}}
	for index, position := range selected {
		closure, err := trees.computeClosure(b.graph.Commits[position].Tree, 0)
		if err != nil {
			return err
		}
		if index == 0 {
			b.graph.PrefixCount = max(b.graph.PrefixCount, trees.positionLimit)
			if closure != nil && position < b.graph.PrefixCount {
				b.graph.Head = b.entries[position].ID
			}
		}
	}
	return nil
}

func (b *graphBuilder) addBitmap(position uint32, closure *roaring.Bitmap) {
	if closure != nil && closure.GetCardinality() >= minBitmapObjects {
		b.graph.Bitmaps[position] = closure
	}
}

// selectAncestors returns first-parent ancestors of tip, oldest first. A walk
// from the ancestor at distance d reaches one of them in at most 3d steps.
func (b *graphBuilder) selectAncestors(tip uint32) (selected []uint32) {
	nextDistance := 64
	for distance, commit := 1, b.graph.Commits[tip]; commit != nil && len(commit.Parents) > 0; distance++ {
		if distance == nextDistance {
			selected, nextDistance = append(selected, commit.Parents[0]), nextDistance*ancestorSpacing
		}
		commit = b.graph.Commits[commit.Parents[0]]
	}
	slices.Reverse(selected)
	return selected
}

// computeCommitClosure returns nil if a commit of the closure has no change list.
func (b *graphBuilder) computeCommitClosure(tip uint32) *roaring.Bitmap {
	closure := roaring.New()
	for queue := []uint32{tip}; len(queue) > 0; queue = queue[1:] {
		commit := b.graph.Commits[queue[0]]
		switch {
		case closure.Contains(queue[0]):
		case b.isExternal(queue[0]):
			closure.Add(queue[0])
		case commit == nil || !commit.HasChanges:
			return nil
		case b.graph.Bitmaps[queue[0]] != nil:
			closure.Or(b.graph.Bitmaps[queue[0]])
		default:
			closure.Add(queue[0])
			closure.AddMany(commit.Changes)
			queue = append(queue, commit.Parents...)
		}
	}
	return closure
}

type treeClosureBuilder struct {
	*graphBuilder
	access *blockcache.Access
	// closures has nil for a tree whose closure leaves the pack.
	closures map[uint32]*roaring.Bitmap
	// positionLimit exceeds the position of every object seen so far.
	positionLimit uint32
}

// computeClosure returns nil if the closure is not known to be inside the pack.
func (b *treeClosureBuilder) computeClosure(tree uint32, depth int) (*roaring.Bitmap, error) {
	if closure, isDone := b.closures[tree]; isDone || b.isExternal(tree) || depth > maxBitmapTreeDepth {
		return closure, nil
	}
	closure, subtrees := roaring.BitmapOf(tree), roaring.New()
	isClosed, err := b.addEntries(tree, closure, subtrees)
	if err != nil {
		return nil, err
	}
	for position := range roaring.Values(subtrees) {
		subtree, err := b.computeClosure(position, depth+1)
		if err != nil {
			return nil, err
		}
		if isClosed = isClosed && subtree != nil; subtree != nil {
			closure.Or(subtree)
		}
	}
	b.positionLimit = max(b.positionLimit, closure.Maximum()+1)
	if !isClosed {
		closure = nil
	}
	b.closures[tree] = closure
	b.addBitmap(tree, closure)
	return closure, nil
}

// addEntries adds the entries of tree to blobs and subtrees, so that the recursion holds no
// tree's content. It reports whether the pack has all of them.
func (b *treeClosureBuilder) addEntries(tree uint32, blobs, subtrees *roaring.Bitmap) (isClosed bool, err error) {
	content, err := b.reader.Contents.ReadTyped(b.access, tree, object.TypeTree)
	if err = cmp.Or(err, b.access.GetContext().Err()); err != nil {
		return false, err
	}
	scanner := object.NewTreeScanner(b.reader.Packs.Format, content)
	for isClosed = true; scanner.Scan(); {
		switch position, isFound := b.findPosition(&scanner.Entry.ID); {
		case scanner.Entry.Mode.GetType() == object.TypeCommit:
		case !isFound:
			isClosed = false
		case scanner.Entry.Mode.GetType() == object.TypeBlob:
			blobs.Add(position)
		default:
			subtrees.Add(position)
		}
	}
	return isClosed, scanner.Err()
}
