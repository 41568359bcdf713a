package merge

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/maypok86/otter/v2"

	"github.com/veltrane/packlog/internal/git/lfspointer"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

const (
	maxPointerCacheSize = 8 << 20
	// The cache holds about this many bytes for a tree, and for each OID below it.
	cachedTreeSize, cachedOIDSize = 128, 80
	// memoryPerSearchEntry covers an edge between two trees, or one OID of a tree.
	memoryPerSearchEntry = 64
	// maxCachedTreesPerSearch selects the trees that are nearest to the root.
	maxCachedTreesPerSearch = 1 << 11
	// A search reads this many trees, or looks up about this many blobs, at once.
	searchBatchSize = 4096
)

// pointerFinder searches whole trees for the pointers whose blob ID does not follow from their object, such as those with an extension.
type pointerFinder struct {
	// treeOIDs maps a tree to the objects of its noncanonical pointers at any depth.
	treeOIDs *otter.Cache[object.ID, []string]
	// searches maps the name of a repository to a channel that is closed when its running search ends.
	searches sync.Map
}

func newPointerFinder() *pointerFinder {
	// The synchronous executor keeps the cache from starting goroutines.
	return &pointerFinder{treeOIDs: otter.Must(&otter.Options[object.ID, []string]{
		MaximumWeight: maxPointerCacheSize, Executor: func(task func()) { task() },
		Weigher: func(_ object.ID, oids []string) uint32 { return uint32(cachedTreeSize + cachedOIDSize*len(oids)) },
	})}
}

// lockRepository serializes the searches for the target name, which cover nearly the same trees.
func (f *pointerFinder) lockRepository(ctx context.Context, name reponame.Name) (unlock func(), err error) {
	done := make(chan struct{})
	for {
		running, isLocked := f.searches.LoadOrStore(name, done)
		if !isLocked {
			return func() { f.searches.Delete(name); close(done) }, nil
		}
		select {
		case <-running.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// listNoncanonicalPointerOIDs returns the objects of such pointers in the trees of commits. Its memory grows only with the trees and those pointers.
func (f *pointerFinder) listNoncanonicalPointerOIDs(ctx context.Context, name reponame.Name, objects *odb.View, commits []object.ID, memory *memoryAccount) ([]string, error) {
	unlock, err := f.lockRepository(ctx, name)
	if err != nil {
		return nil, err
	}
	defer unlock()
	search := pointerSearch{finder: f, objects: objects, memory: memory, nodes: map[object.ID]*searchNode{}, blobParents: map[object.ID][]*searchNode{}}
	root := &searchNode{}
	for _, id := range commits {
		search.queue, search.nodes[id] = append(search.queue, id), root
	}
	switch err := search.readQueue(ctx); {
	case err == nil:
		trees := search.queue[len(commits):]
		for _, id := range trees[:min(len(trees), maxCachedTreesPerSearch)] {
			f.treeOIDs.Set(id, slices.Collect(maps.Keys(search.nodes[id].oids)))
		}
	case errors.Is(err, errMemoryNotFree) && memory.getRemainingBytes() < memoryPerCopiedObject: // The merge is valid without the rest of the search.
	default:
		return nil, err
	}
	return slices.Sorted(maps.Keys(root.oids)), nil
}

// searchNode is a tree of a pointerSearch, or all of its commits.
type searchNode struct {
	parents []*searchNode
	// oids holds the objects of the pointers found so far, at any depth.
	oids map[string]bool
}

// pointerSearch reads, breadth first, the trees that finder has not cached.
type pointerSearch struct {
	finder  *pointerFinder
	objects *odb.View
	memory  *memoryAccount
	queue   []object.ID
	nodes   map[object.ID]*searchNode
	// blobParents holds the blobs that are not yet read.
	blobParents      map[object.ID][]*searchNode
	pendingBlobCount int
}

func (s *pointerSearch) readQueue(ctx context.Context) error {
	for index, prefetchedCount := 0, 0; index < len(s.queue); index++ {
		if index == prefetchedCount {
			prefetchedCount = min(index+searchBatchSize, len(s.queue))
			if err := s.objects.Prefetch(ctx, slices.Clone(s.queue[index:prefetchedCount])); err != nil {
				return err
			}
		}
		parent := s.nodes[s.queue[index]]
		objectType, content, err := s.objects.ReadObject(ctx, s.queue[index])
		if err == nil {
			err = object.VisitReferences(s.objects.GetFormat(), objectType, content, func(id object.ID, entryType object.Type) error {
				return s.addEntry(parent, id, entryType)
			})
		}
		if err == nil && (s.pendingBlobCount >= searchBatchSize || index == len(s.queue)-1) {
			err = s.readBlobs(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *pointerSearch) addEntry(parent *searchNode, id object.ID, entryType object.Type) error {
	if entryType == object.TypeBlob {
		s.blobParents[id] = append(s.blobParents[id], parent)
		s.pendingBlobCount++
	}
	if entryType != object.TypeTree {
		return nil
	}
	if node := s.nodes[id]; node != nil {
		node.parents = append(node.parents, parent)
		return errors.Join(s.addOIDs(slices.Collect(maps.Keys(node.oids)), parent), s.memory.chargeMemory(memoryPerSearchEntry))
	}
	if oids, isCached := s.finder.treeOIDs.GetIfPresent(id); isCached {
		return s.addOIDs(oids, parent)
	}
	s.queue, s.nodes[id] = append(s.queue, id), &searchNode{parents: []*searchNode{parent}}
	return s.memory.chargeMemory(memoryPerCopiedObject)
}

func (s *pointerSearch) readBlobs(ctx context.Context) error {
	blobs, oids, err := readPointerOIDs(ctx, s.objects, object.SortIDs(slices.Collect(maps.Keys(s.blobParents))), lfspointer.ParseNoncanonicalOID)
	for index := 0; err == nil && index < len(blobs); index++ {
		if oids[index] != "" {
			err = s.addOIDs(oids[index:index+1], s.blobParents[blobs[index]]...)
		}
	}
	clear(s.blobParents)
	s.pendingBlobCount = 0
	return err
}

// addOIDs adds oids to nodes and their ancestors.
func (s *pointerSearch) addOIDs(oids []string, nodes ...*searchNode) error {
	for _, oid := range oids {
		for queue := slices.Clone(nodes); len(queue) > 0; queue = queue[1:] {
			node := queue[0]
			if node.oids[oid] {
				continue
			}
			if err := s.memory.chargeMemory(memoryPerSearchEntry); err != nil {
				return err
			}
			if node.oids == nil {
				node.oids = map[string]bool{}
			}
			node.oids[oid], queue = true, append(queue, node.parents...)
		}
	}
	return nil
}
