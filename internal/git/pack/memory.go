package pack

import (
	"context"
	"slices"
)

const (
	// A worker keeps a few buffers for reuse, outside the memory limit.
	maxFreeBufferCount = 6
	maxFreeBufferSize  = 1 << 20
)

// bufferList is the memory of one worker.
type bufferList struct {
	free [][]byte
	// heldSize is the capacity of the buffers in use.
	heldSize int64
}

// allocateBuffer returns an empty buffer with room for size bytes. If the
// workers together exceed their part of the memory limit, all but one wait
// here until that one has finished its family.
func (w *worker) allocateBuffer(ctx context.Context, size int64) ([]byte, error) {
	if err := w.checkDeltaBaseSize(size); err != nil {
		return nil, err
	}
	if !w.holdsOverLimitPermit && w.heldSize.Load()+size > w.MemoryLimit/4 {
		select {
		case w.overLimitPermit <- struct{}{}:
			w.holdsOverLimitPermit = true
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	var buffer []byte
	if i := slices.IndexFunc(w.buffers.free, func(free []byte) bool { return int64(cap(free)) >= size }); i >= 0 {
		buffer = w.buffers.free[i]
		w.buffers.free = slices.Delete(w.buffers.free, i, i+1)
	} else {
		// Versions of one file differ little in size, so some slack lets them share buffers.
		buffer = make([]byte, 0, size+min(size/4, maxFreeBufferSize))
	}
	w.addHeldSize(cap(buffer))
	return buffer, nil
}

func (w *worker) freeBuffer(buffer []byte) {
	w.addHeldSize(-cap(buffer))
	if cap(buffer) > maxFreeBufferSize {
		return
	}
	if len(w.buffers.free) == maxFreeBufferCount {
		w.buffers.free = slices.Delete(w.buffers.free, 0, 1)
	}
	w.buffers.free = append(w.buffers.free, buffer[:0])
}

func (w *worker) addHeldSize(size int) {
	w.buffers.heldSize += int64(size)
	w.heldSize.Add(int64(size))
}

// freeObject frees chain[depth] after its last delta.
func (w *worker) freeObject(depth int) {
	w.freeContent(depth)
	if depth > 0 || len(w.chain) == 1 { // The file of a thin base could not be rebuilt.
		w.chain[depth].closeFile()
	}
}

func (w *worker) freeContent(depth int) {
	link := &w.chain[depth]
	if link.isOwned {
		w.freeBuffer(link.content)
	}
	link.content, link.isOwned = nil, false
}

// evictAncestors frees the objects before chain[depth], root first, while the
// worker alone exceeds its part of the memory limit. loadContent rebuilds them.
func (w *worker) evictAncestors(depth int) {
	for ancestor := 0; ancestor < depth && w.buffers.heldSize > w.MemoryLimit/4; ancestor++ {
		w.freeContent(ancestor)
	}
}

func (w *worker) endFamily() {
	for depth := range w.chain {
		w.chain[depth].closeFile()
	}
	if w.holdsOverLimitPermit {
		w.holdsOverLimitPermit = false
		<-w.overLimitPermit
	}
}
