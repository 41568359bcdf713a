package merge

import (
	"sync"
	"sync/atomic"
)

// batchBuilder lets one call of this process at a time build batches for a ref. The log accepts
// only one of concurrent batches, and the others would take the CPU time that it needs to win against pushes.
type batchBuilder struct {
	owner atomic.Pointer[queuedCall]
	// callCount is guarded by the mutex of the builderTable.
	callCount int
}

func (b *batchBuilder) tryAcquire(call *queuedCall) bool {
	return b.owner.CompareAndSwap(nil, call) || b.owner.Load() == call
}

func (b *batchBuilder) releaseIfOwned(call *queuedCall) { b.owner.CompareAndSwap(call, nil) }

// builderTable holds the batchBuilder of each queue that has a call. The zero value is empty.
type builderTable struct {
	mutex           sync.Mutex
	builderByPrefix map[string]*batchBuilder
}

// openBuilder returns the builder of the queue with prefix, which call must close.
func (t *builderTable) openBuilder(prefix string, call *queuedCall) (builder *batchBuilder, closeBuilder func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.builderByPrefix == nil {
		t.builderByPrefix = map[string]*batchBuilder{}
	}
	if builder = t.builderByPrefix[prefix]; builder == nil {
		builder = &batchBuilder{}
		t.builderByPrefix[prefix] = builder
	}
	builder.callCount++
	return builder, func() {
		builder.releaseIfOwned(call)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if builder.callCount--; builder.callCount == 0 {
			delete(t.builderByPrefix, prefix)
		}
	}
}
