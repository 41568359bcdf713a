package pack

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/process/panicguard"
)

// resolver is the second pass. Each whole object is the root of a family, the
// tree of the deltas that derive from it, and workers take one family at a time.
type resolver struct {
	*indexer
	workers []*worker
	// heldSize is the memory that all workers hold for objects and deltas.
	heldSize atomic.Int64
	// overLimitPermit is a semaphore for the one worker that may exceed the memory limit.
	overLimitPermit chan struct{}
}

func newResolver(ix *indexer) *resolver {
	r := &resolver{indexer: ix, overLimitPermit: make(chan struct{}, 1)}
	workerCount := min(int64(ix.Concurrency), int64(len(ix.entries)), 1+ix.inflatedSize.Load()/bytesPerWorker)
	for range max(workerCount, 1) {
		w := &worker{resolver: r, hasher: ix.newHasher()}
		if ix.NewVisitor != nil {
			w.visit = ix.NewVisitor()
		}
		r.workers = append(r.workers, w)
	}
	return r
}

// resolveReceivedObjects resolves the families whose roots are in the pack,
// and runs sideTask beside them.
func (r *resolver) resolveReceivedObjects(ctx context.Context, sideTask func() error) error {
	r.moveLargestSubtreesFirst()
	var nextIndex atomic.Int32
	return r.runWorkers(ctx, func(context.Context) error { return sideTask() }, func(ctx context.Context, w *worker) error {
		for index := nextIndex.Add(1) - 1; int(index) < len(r.records); index = nextIndex.Add(1) - 1 {
			if r.records[index].isDelta {
				continue
			}
			if err := w.resolveFamily(ctx, index); err != nil {
				return err
			}
		}
		return nil
	})
}

// runWorkers runs sideTask, and work on each worker. A single worker runs after
// sideTask in the calling goroutine, so that a small pack starts no goroutine.
func (r *resolver) runWorkers(ctx context.Context, sideTask func(context.Context) error, work func(context.Context, *worker) error) error {
	if len(r.workers) == 1 {
		if err := sideTask(ctx); err != nil {
			return err
		}
		return work(ctx, r.workers[0])
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(panicguard.Wrap(func() error { return sideTask(ctx) }))
	for _, w := range r.workers {
		group.Go(panicguard.Wrap(func() error { return work(ctx, w) }))
	}
	return group.Wait()
}

// moveLargestSubtreesFirst puts the child with the most descendants at the head
// of each list. A worker resolves that child last and frees the base before it
// descends, so it holds at most log2(n) bases of a family of n offset deltas.
func (r *resolver) moveLargestSubtreesFirst() {
	subtreeSizes := make([]int32, len(r.records))
	for index := len(r.records) - 1; index >= 0; index-- { // Children follow their base.
		subtreeSizes[index] = 1
		head := &r.records[index].firstChild
		largest := head
		for link := head; *link != noEntry; link = &r.records[*link].nextSibling {
			subtreeSizes[index] += subtreeSizes[*link]
			if subtreeSizes[*link] > subtreeSizes[*largest] {
				largest = link
			}
		}
		if largest != head {
			child := *largest
			*largest = r.records[child].nextSibling
			r.records[child].nextSibling, *head = *head, child
		}
	}
}
