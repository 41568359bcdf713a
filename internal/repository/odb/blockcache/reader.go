package blockcache

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	minPinnedBytes = 12 * ChunkSize
	maxPinnedBytes = 32 * ChunkSize
)

// Reader is one request's view of a Cache, safe for concurrent use. It pins the
// chunks that it used last. That makes a repeated read an array access, and
// keeps prefetched blocks until their use even if the cache does not admit them.
type Reader struct {
	// UsesOnlyMemory makes each read that would wait fail with ErrNotCached. Set it before the first read.
	UsesOnlyMemory bool

	cache     *Cache
	readAhead readAheadState
	// expectedBytes is set by SetExpectedBytes.
	expectedBytes atomic.Int64
	// pacedSlot admits one paced load at a time.
	pacedSlot chan struct{}
	// clock advances whenever the pinned bytes grow, and orders the pins by their last use.
	clock atomic.Int64
	// unreadableFiles holds each optional *File that is missing or damaged.
	unreadableFiles sync.Map

	mutex sync.Mutex
	pins  []*chunkSlot
	// pinnedBytes estimates the size of the pinned chunks.
	pinnedBytes int64
}

// chunkSlot is one Reader's state of one chunk of a File.
type chunkSlot struct {
	pinned atomic.Pointer[chunk]
	// usedAt is the Reader's clock at the last use, or 0 before the first.
	usedAt atomic.Int64
	// readBlocks is the blockMask of the blocks that have been read. It outlasts the pin.
	readBlocks atomic.Uint64
}

// NewReader returns a Reader. readAhead may be nil.
func (c *Cache) NewReader(readAhead ReadAheadFunc) *Reader {
	return &Reader{cache: c, readAhead: readAheadState{plan: readAhead}, pacedSlot: make(chan struct{}, 1)}
}

func (r *Reader) getPinLimit() int64 {
	return min(max(r.cache.memoryBytes/2, minPinnedBytes), maxPinnedBytes)
}

// GetRoundBytes returns the size of the blocks that may be requested at once.
// They stay pinned until their use, with the gaps between them and the read-ahead.
func (r *Reader) GetRoundBytes() int64 { return r.getPinLimit() / 4 }

// CanRetain reports whether byteCount bytes are likely to stay in memory beside what else a request reads.
func (r *Reader) CanRetain(byteCount int64) bool {
	return byteCount <= max(r.cache.memoryBytes/2, r.getPinLimit())
}

func (r *Reader) markUsed(slot *chunkSlot) {
	if now := r.clock.Load(); slot.usedAt.Load() != now {
		slot.usedAt.Store(now)
	}
}

func (r *Reader) addPin(slot *chunkSlot, pinned *chunk) {
	r.addPinnedBytes(pinned.byteCount.Load())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.markUsed(slot); slot.pinned.CompareAndSwap(nil, pinned) {
		r.pins = append(r.pins, slot)
	}
}

// addPinnedBytes makes room for byteCount bytes by releasing the least recently used pins.
func (r *Reader) addPinnedBytes(byteCount int64) {
	r.clock.Add(1)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pinnedBytes += byteCount; r.pinnedBytes <= r.getPinLimit() {
		return
	}
	type pinUse struct {
		slot   *chunkSlot
		usedAt int64
	}
	uses := make([]pinUse, len(r.pins)) // Other goroutines change usedAt during the sort.
	r.pinnedBytes = byteCount
	for index, slot := range r.pins {
		uses[index] = pinUse{slot, slot.usedAt.Load()}
		r.pinnedBytes += slot.pinned.Load().byteCount.Load()
	}
	slices.SortStableFunc(uses, func(a, b pinUse) int { return cmp.Compare(a.usedAt, b.usedAt) })
	r.pins = r.pins[:0]
	for _, use := range uses {
		if r.pinnedBytes > r.getPinLimit()*3/4 {
			r.pinnedBytes -= use.slot.pinned.Swap(nil).byteCount.Load()
		} else {
			r.pins = append(r.pins, use.slot)
		}
	}
}

// UnpinPrecedingChunks releases the chunks of s.File that end before s. They stay readable.
func (s Span) UnpinPrecedingChunks() {
	r := s.File.reader
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pins = slices.DeleteFunc(r.pins, func(slot *chunkSlot) bool {
		pinned := slot.pinned.Load()
		if pinned.key.storeKey != s.File.key || pinned.key.index >= s.Offset/ChunkSize {
			return false
		}
		slot.pinned.Store(nil)
		r.pinnedBytes = max(r.pinnedBytes-pinned.byteCount.Load(), 0)
		return true
	})
}
