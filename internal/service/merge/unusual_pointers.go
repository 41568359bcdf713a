package merge

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/maypok86/otter/v2"

	"github.com/veltrane/packlog/internal/git/lfspointer"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

const (
	maxCachedTreeCount = 1 << 15
	// maxCachedTreesPerSearch selects the trees that are nearest to the root.
	maxCachedTreesPerSearch = 1 << 11
	// A search reads this many trees, or looks up about this many blobs, at once.
	searchBatchSize = 4096
)

// pointerFinder searches whole trees for the pointers whose blob ID does not follow from their object, such as those with an extension.
type pointerFinder struct {
	// cleanTrees holds trees that have no such pointer at any depth.
	cleanTrees *otter.Cache[object.ID, struct{}]
	// searches maps the name of a repository to a channel that is closed when its running search ends.
	searches sync.Map
}

func newPointerFinder() *pointerFinder {
	// The synchronous executor keeps the cache from starting goroutines.
	return &pointerFinder{cleanTrees: otter.Must(&otter.Options[object.ID, struct{}]{MaximumSize: maxCachedTreeCount, Executor: func(task func()) { task() }})}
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

// listUnusualPointerOIDs returns the objects of such pointers in the trees of commits. Its memory grows only with the number of trees.
func (f *pointerFinder) listUnusualPointerOIDs(ctx context.Context, name reponame.Name, objects *odb.Snapshot, commits []object.ID, memory *memoryAccount) (oids []string, err error) {
	unlock, err := f.lockRepository(ctx, name)
	if err != nil {
		return nil, err
	}
	defer unlock()
	queue, isQueued := slices.Clone(commits), map[object.ID]bool{}
	var blobs []object.ID
	addEntry := func(id object.ID, objectType object.Type) error {
		if objectType == object.TypeBlob {
			blobs = append(blobs, id)
		} else if _, isClean := f.cleanTrees.GetIfPresent(id); objectType == object.TypeTree && !isClean && !isQueued[id] {
			queue, isQueued[id] = append(queue, id), true
			return memory.chargeMemory(memoryPerCopiedObject)
		}
		return nil
	}
	for index, prefetchedCount := 0, 0; index < len(queue); index++ {
		if index == prefetchedCount {
			prefetchedCount = min(index+searchBatchSize, len(queue))
			if err := objects.Prefetch(ctx, slices.Clone(queue[index:prefetchedCount])); err != nil {
				return nil, err
			}
		}
		objectType, content, err := objects.ReadObject(ctx, queue[index])
		if err == nil {
			err = object.VisitReferences(objects.GetFormat(), objectType, content, addEntry)
		}
		if errors.Is(err, errMemoryNotFree) && memory.getRemainingBytes() < memoryPerCopiedObject { // The merge is valid without the rest of the search.
			return oids, nil
		}
		if err == nil && (len(blobs) >= searchBatchSize || index == len(queue)-1) {
			var found []string
			found, err = listPointerOIDs(ctx, objects, object.SortIDs(blobs), lfspointer.ParseUnusualOID)
			oids, blobs = append(oids, found...), blobs[:0]
		}
		if err != nil {
			return nil, err
		}
	}
	if trees := queue[len(commits):]; len(oids) == 0 {
		for _, id := range trees[:min(len(trees), maxCachedTreesPerSearch)] {
			f.cleanTrees.Set(id, struct{}{})
		}
	}
	return oids, nil
}
