package blockcache

import (
	"iter"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/process/admission"
)

const (
	// maxGapBlocks is the longest run of unrequested blocks that one request
	// spans. Copying that many costs about as much CPU as a second request.
	maxGapBlocks = 4
	// blockOverhead is the memory that a chunk needs for each of its blocks.
	blockOverhead = 40
)

type chunkKey struct {
	storeKey string
	index    int64
}

// chunk holds the loaded blocks of one aligned range of a store object.
type chunk struct {
	key chunkKey
	// size is the length of all blocks together.
	size      int64
	blocks    []atomic.Pointer[[]byte]
	byteCount atomic.Int64
	isSeeded  atomic.Bool
	// isDiskEligible is set when a second Reader uses the chunk, or a response that fits the disk cache.
	isDiskEligible atomic.Bool
	// isTransient is explained at transientQueue.
	isTransient atomic.Bool

	mutex sync.Mutex
	// loads has, for each block, the load in flight that includes it.
	loads []*load
}

// load is one read of the blocks [first, end) of a chunk.
type load struct {
	first, end int
	// urgent receives a value to let the load bypass the queue.
	urgent chan struct{}
	// pacedSlot, unless nil, replaces the slots of the queue.
	pacedSlot chan struct{}
	// leaveQueue is set before the load runs. It releases what the load holds of the loadQueue, and may be called repeatedly.
	leaveQueue func()
	// promotion keeps a push from waiting for the store at the priority of the clone that started the load.
	promotion *admission.Promotion
	done      chan struct{}
	err       error
	// success is closed with done, if err is nil.
	success chan struct{}
	// bypassedSuccess is nil, or the success channel of a larger load that includes the same blocks.
	bypassedSuccess <-chan struct{}
	// superseded is closed when File.AddExtents has supplied all blocks of the load.
	superseded chan struct{}
	// congestedLink is nil unless pacedSlot is loadQueue.yieldingSlots.
	congestedLink atomic.Pointer[Link]
	claimedAt     time.Time
}

func (l *load) markUrgent() {
	select {
	case l.urgent <- struct{}{}:
	default:
	}
}

// blockMask has one bit for each block of a chunk.
type blockMask uint64

func newBlockMask(first, end int) blockMask { return (1<<(end-first) - 1) << first }

func (m blockMask) countBlocks() int { return bits.OnesCount64(uint64(m)) }

// iterateRuns yields the ranges [first, end) of consecutive set bits.
func (m blockMask) iterateRuns() iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for remaining := m; remaining != 0; {
			first := bits.TrailingZeros64(uint64(remaining))
			end := first + bits.TrailingZeros64(^uint64(remaining>>first))
			if !yield(first, end) {
				return
			}
			remaining &^= newBlockMask(first, end)
		}
	}
}

func newChunk(key chunkKey, size int64) *chunk {
	blockCount := divideRoundingUp(size, BlockSize)
	created := &chunk{key: key, size: size, blocks: make([]atomic.Pointer[[]byte], blockCount), loads: make([]*load, blockCount)}
	created.byteCount.Store(blockCount * blockOverhead)
	return created
}

// getBlock returns nil if the block is not loaded.
func (c *chunk) getBlock(index int) []byte {
	if block := c.blocks[index].Load(); block != nil {
		return *block
	}
	return nil
}

func (c *chunk) setBlock(index int, block []byte) {
	if c.blocks[index].CompareAndSwap(nil, &block) {
		c.byteCount.Add(int64(len(block)))
	}
}

func (c *chunk) getLoadedMask() (mask blockMask) {
	for index := range c.blocks {
		if c.getBlock(index) != nil {
			mask |= 1 << index
		}
	}
	return mask
}

// getAbsentMask returns the blocks that are neither loaded nor in flight.
func (c *chunk) getAbsentMask() blockMask {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getAbsentMaskLocked()
}

func (c *chunk) getAbsentMaskLocked() (absent blockMask) {
	for index := range c.blocks {
		if c.loads[index] == nil && c.getBlock(index) == nil {
			absent |= 1 << index
		}
	}
	return absent
}

// claimBlocks returns new loads, which the caller must finish, for the
// requested blocks that are neither loaded nor in flight.
func (c *chunk) claimBlocks(requested blockMask) []*load {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	absent := c.getAbsentMaskLocked()
	var claimed []*load
	for first, end := range fillGaps(requested&absent, absent).iterateRuns() {
		claimed = append(claimed, c.addLoadLocked(first, end))
	}
	return claimed
}

func (c *chunk) addLoadLocked(first, end int) *load {
	created := &load{
		first: first, end: end, promotion: admission.NewPromotion(), claimedAt: time.Now(),
		urgent: make(chan struct{}, 1), done: make(chan struct{}), success: make(chan struct{}), superseded: make(chan struct{}),
	}
	for index := first; index < end; index++ {
		c.loads[index] = created
	}
	return created
}

// fillGaps adds to requested its short gaps that consist of absent blocks.
func fillGaps(requested, absent blockMask) blockMask {
	filled, previousEnd := requested, 0
	for first, end := range requested.iterateRuns() {
		gap := newBlockMask(previousEnd, first)
		if previousEnd > 0 && first-previousEnd <= maxGapBlocks && absent&gap == gap {
			filled |= gap
		}
		previousEnd = end
	}
	return filled
}

func (c *chunk) finishLoad(finished *load, err error) {
	c.mutex.Lock()
	for index := finished.first; index < finished.end; index++ {
		if c.loads[index] == finished { // Otherwise a load bypasses it.
			c.loads[index] = nil
		}
	}
	c.mutex.Unlock()
	finished.err = err
	close(finished.done)
	if err == nil {
		close(finished.success)
	}
}

// getLoad returns nil if the block is not in flight.
func (c *chunk) getLoad(index int) *load {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.loads[index]
}
