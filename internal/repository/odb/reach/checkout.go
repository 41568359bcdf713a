package reach

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// A tree beyond these limits is walked by AddTrees, whose memory follows the distinct objects.
const (
	MaxCheckoutDepth = 64
	maxCheckoutBytes = 32 << 20
	locationBytes    = 4
)

var errCheckoutLimit = errors.New("the tree exceeds MaxCheckoutDepth or maxCheckoutBytes")

// NewCheckoutSet returns root and everything below it. With omitsBlobs it may lack blobs. It caches the result
// for each subtree, so a similar tree costs only the directories that differ: see journal/checkouts.md.
//
// Members need not be at their lowest locations. So Subtract may leave a common object, and a pack needs RemoveDuplicates.
func NewCheckoutSet(ctx context.Context, objects *odb.View, root object.ID, omitsBlobs bool) (*Set, error) {
	set := NewSet(objects)
	walk := checkoutWalk{reader: set.reader, cache: newClosureCache(set.reader, omitsBlobs), nodes: map[packlist.Location]*treeNode{}}
	closure, err := walk.walkTree(ctx, root)
	if errors.Is(err, errCheckoutLimit) {
		return set, set.AddTrees(ctx, []object.ID{root}, nil)
	} else if err != nil {
		return nil, err
	}
	set.members = closure
	return set, nil
}

type treeNode struct {
	at       packlist.Location
	blobs    []packlist.Location
	subtrees []*treeNode
	// closure is nil until everything below the tree is known.
	closure *roaring.Bitmap
}

// treeReference is an entry of parent that has not been located.
type treeReference struct {
	parent *treeNode
	isTree bool
}

// checkoutWalk reads breadth first the trees whose closures are unknown, and then computes those.
type checkoutWalk struct {
	reader    *packreader.Reader
	cache     *closureCache
	nodes     map[packlist.Location]*treeNode
	nextLevel []*treeNode
	// references is parallel to referenceIDs.
	references   []treeReference
	referenceIDs []object.ID
	byteCount    int
}

func (w *checkoutWalk) walkTree(ctx context.Context, root object.ID) (*roaring.Bitmap, error) {
	var commit treeNode
	w.references, w.referenceIDs = []treeReference{{&commit, true}}, []object.ID{root}
	for range MaxCheckoutDepth + 1 {
		if err := w.locateReferences(ctx); err != nil {
			return nil, err
		}
		level := w.nextLevel
		if w.nextLevel = nil; len(level) == 0 {
			return w.computeClosure(commit.subtrees[0])
		}
		err := w.reader.Blocks.RunBatch(ctx, len(level), func(access *blockcache.Access, index int) error { return w.visitTree(access, level[index]) })
		if err != nil {
			return nil, err
		}
	}
	return nil, errCheckoutLimit
}

func (w *checkoutWalk) visitTree(access *blockcache.Access, node *treeNode) error {
	if node.closure = w.cache.getClosure(node.at); node.closure != nil {
		return w.chargeMemory(int(node.closure.GetSizeInBytes()))
	}
	stored, position, err := w.reader.OpenLocation(node.at)
	if err == nil && stored.File.Tag == 0 {
		if node.closure, err = stored.ReadBitmap(access, position); node.closure != nil {
			return w.chargeMemory(int(node.closure.GetSizeInBytes()))
		}
	}
	if err != nil {
		return err
	}
	content, err := w.reader.Contents.ReadTyped(access, node.at, object.TypeTree)
	scanner := object.NewTreeScanner(w.reader.Packs.Format, content)
	for err == nil && scanner.Scan() {
		if entryType := scanner.Entry.Mode.GetType(); entryType == object.TypeTree || entryType == object.TypeBlob && !w.cache.variant.omitsBlobs {
			w.references, w.referenceIDs = append(w.references, treeReference{node, entryType == object.TypeTree}), append(w.referenceIDs, scanner.Entry.ID)
		}
		if len(w.references) == packreader.MaxPendingIDs {
			err = w.locateReferences(access.GetContext())
		}
	}
	return cmp.Or(err, scanner.Err())
}

// locateReferences adds the pending references to their parents, and the new trees to the next level in stored order.
func (w *checkoutWalk) locateReferences(ctx context.Context) error {
	locations, err := w.reader.Locator.RequireAll(ctx, w.referenceIDs)
	if err != nil {
		return err
	}
	for _, ranked := range packreader.RankLocations(locations) {
		at, reference := ranked.GetRank(), w.references[ranked.GetIndex()]
		if !reference.isTree {
			reference.parent.blobs = append(reference.parent.blobs, at)
			continue
		}
		node := w.nodes[at]
		if node == nil {
			node = &treeNode{at: at}
			w.nodes[at], w.nextLevel = node, append(w.nextLevel, node)
		}
		reference.parent.subtrees = append(reference.parent.subtrees, node)
	}
	w.references, w.referenceIDs = w.references[:0], w.referenceIDs[:0]
	return w.chargeMemory(2 * locationBytes * len(locations))
}

func (w *checkoutWalk) chargeMemory(byteCount int) error {
	if w.byteCount += byteCount; w.byteCount > maxCheckoutBytes {
		return errCheckoutLimit
	}
	return nil
}

func (w *checkoutWalk) computeClosure(node *treeNode) (*roaring.Bitmap, error) {
	if node.closure != nil {
		return node.closure, nil
	}
	node.closure = roaring.BitmapOf(append(node.blobs, node.at)...)
	for _, subtree := range node.subtrees {
		closure, err := w.computeClosure(subtree)
		if err != nil {
			return nil, err
		}
		node.closure.Or(closure)
	}
	w.cache.setClosure(node.at, node.closure)
	return node.closure, w.chargeMemory(int(node.closure.GetSizeInBytes()))
}

// RemoveDuplicates keeps the lowest member among the copies of each object.
func (s *Set) RemoveDuplicates(ctx context.Context) error {
	firstByPrefix, ambiguous := make(map[uint64]packlist.Location, s.Len()), roaring.New()
	err := s.visitRows(ctx, func(at packlist.Location, row *storedpack.Row) error {
		if first, isFound := firstByPrefix[binary.BigEndian.Uint64(row.RawID)]; isFound {
			ambiguous.AddMany([]packlist.Location{first, at})
		} else {
			firstByPrefix[binary.BigEndian.Uint64(row.RawID)] = at
		}
		return nil
	})
	if err != nil {
		return err
	}
	isKept := map[object.ID]bool{}
	return s.reader.VisitRows(ctx, ambiguous, func(at packlist.Location, row *storedpack.Row) error {
		if isKept[row.GetID()] {
			s.members.Remove(at)
		}
		isKept[row.GetID()] = true
		return nil
	})
}
