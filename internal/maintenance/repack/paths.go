package repack

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/git/object"
)

// pathTable knows one path of each tree and blob, which lets the delta search
// compare versions of the same file. It is filled from the trees in delta
// order, which needs no history walk and parses only the entries that changed.
type pathTable struct {
	// links holds the index + 1 of a tree that lists the object, above the hash
	// of its name there. It is 0 for a root tree.
	links []atomic.Uint64
	// visitAbsent, if not nil, is called concurrently with the link of each blob that the catalog lacks.
	visitAbsent func(id object.ID, link uint64)
}

func (c *catalog) findPaths(ctx context.Context, families []family, visitAbsent func(object.ID, uint64)) (*pathTable, error) {
	paths := &pathTable{links: make([]atomic.Uint64, len(c.nodes)), visitAbsent: visitAbsent}
	treeFamilies := slices.DeleteFunc(slices.Clone(families), func(members family) bool {
		return c.nodes[members[0]].Type != object.TypeTree
	})
	return paths, processInParallel(ctx, c, treeFamilies, func(_ context.Context, w *worker, members family) error {
		for _, index := range members {
			if err := paths.addTree(w, index); err != nil {
				return err
			}
		}
		return nil
	})
}

func (p *pathTable) addTree(w *worker, tree int32) error {
	baseContent, err := w.readContent(w.nodes[tree].base) // It is nil for noNode.
	if err != nil {
		return err
	}
	content, err := w.readContent(tree)
	if err != nil {
		return err
	}
	return object.VisitChangedEntries(w.format, content, baseContent, func(entry object.TreeEntry, _ bool) error {
		link := uint64(tree+1)<<32 | uint64(hashName(entry.Name))
		if child, found := w.indexes[entry.ID]; found {
			storeMinimum(&p.links[child], link)
		} else if p.visitAbsent != nil && entry.Mode.GetType() == object.TypeBlob {
			p.visitAbsent(entry.ID, link)
		}
		return nil
	})
}

// storeMinimum makes the result independent of the order of the workers.
func storeMinimum(target *atomic.Uint64, value uint64) {
	for old := target.Load(); (old == 0 || value < old) && !target.CompareAndSwap(old, value); {
		old = target.Load()
	}
}

// hashPath returns the sort key of the object with firstLink. It orders objects by the ends of their names,
// so that similar kinds of file are close, and equal names by their directories.
func (p *pathTable) hashPath(firstLink uint64) uint64 {
	const multiplier, maxComponentCount = 0x9e3779b1, 32
	var pathHash uint32
	link := firstLink
	for count := 0; link != 0 && count < maxComponentCount; count++ {
		pathHash = (pathHash + uint32(link)) * multiplier
		link = p.links[link>>32-1].Load()
	}
	return firstLink<<32 | uint64(pathHash)
}

// hashName is git's pack_name_hash, in which the last bytes weigh the most.
func hashName(name []byte) (hash uint32) {
	for _, value := range name {
		hash = hash>>2 + uint32(value)<<24
	}
	return hash
}
