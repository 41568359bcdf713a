package repack

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/odb/memcache"
)

// worker reads and rewrites objects in one goroutine. Concurrent workers must
// use different families.
type worker struct {
	*catalog
	// memoryLimit is the worker's share of Options.MemoryLimit.
	memoryLimit int64
	cache       memcache.ContentCache[int32]
	deltaIndex  pack.DeltaIndex
	// Scratch buffers.
	encoded, delta []byte
}

// newWorker returns one of workerCount workers.
func (c *catalog) newWorker(workerCount int) *worker {
	memoryLimit := c.options.MemoryLimit / int64(workerCount)
	return &worker{catalog: c, memoryLimit: memoryLimit, cache: memcache.NewContentCache[int32](memoryLimit / 2)}
}

// fitsWorker reports whether one of workerCount workers has the memory to compare
// an object with others, which takes several copies of it and their delta indexes.
func (c *catalog) fitsWorker(index int32, workerCount int) bool {
	const copyCount = 8
	return c.nodes[index].Size <= c.options.MemoryLimit/int64(workerCount)/copyCount
}

// processInParallel calls process for each of tasks.
func processInParallel[Task any](ctx context.Context, c *catalog, tasks []Task, process func(context.Context, *worker, Task) error) error {
	var nextTask atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	workerCount := min(c.options.Concurrency, len(tasks))
	for range workerCount {
		group.Go(panicguard.Wrap(func() error {
			w := c.newWorker(workerCount)
			for i := nextTask.Add(1) - 1; i < int64(len(tasks)); i = nextTask.Add(1) - 1 {
				admission.Yield(ctx)
				if err := ctx.Err(); err != nil {
					return err
				}
				if err := process(ctx, w, tasks[i]); err != nil {
					return err
				}
			}
			return nil
		}))
	}
	return group.Wait()
}

// readContent returns the content of a node, which the caller must not modify.
func (w *worker) readContent(index int32) ([]byte, error) {
	var content []byte
	var chain []int32
	for ; index != noNode; index = w.nodes[index].base {
		if cached, found := w.cache.Get(index); found {
			content = cached
			break
		}
		chain = append(chain, index)
	}
	for _, index := range slices.Backward(chain) {
		var err error
		if content, err = w.decodeEntry(&w.nodes[index], content); err != nil {
			return nil, fmt.Errorf("read object %s: %w", w.nodes[index].ID, err)
		}
		w.cache.Set(index, content)
	}
	return content, nil
}

func (w *worker) decodeEntry(current *node, baseContent []byte) ([]byte, error) {
	w.encoded = slices.Grow(w.encoded[:0], int(current.Length))
	header, compressed, err := pack.ReadEntry(w.format, w.staging, &current.Entry, w.encoded)
	if err != nil {
		return nil, err
	}
	if current.base == noNode {
		content, _, err := pack.Inflate(nil, compressed, header.Size)
		return content, err
	}
	if w.delta, _, err = pack.Inflate(w.delta[:0], compressed, header.Size); err != nil {
		return nil, err
	}
	return pack.ApplyDelta(nil, baseContent, w.delta)
}

// encodeEntry returns the entry that holds payload: the content of a node if
// base is noNode, and otherwise a delta. The result is valid until the next
// read or encoding.
func (w *worker) encodeEntry(index, base int32, payload []byte) []byte {
	header := pack.EntryHeader{Type: w.nodes[index].Type, Size: int64(len(payload))}
	if base != noNode {
		header.Type, header.BaseDistance = pack.TypeOffsetDelta, 1 // The output gets the real distance.
	}
	w.encoded = pack.Deflate(pack.AppendEntryHeader(w.encoded[:0], header), payload)
	return w.encoded
}

// replaceEntry makes encoded, a result of encodeEntry, the encoding of a node.
func (w *worker) replaceEntry(index, base int32, encoded []byte) error {
	offset, err := w.staging.appendBytes(encoded)
	current := &w.nodes[index]
	current.Offset, current.Length, current.base = offset, int64(len(encoded)), base
	w.updateDepth(index)
	return err
}
