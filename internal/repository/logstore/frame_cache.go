package logstore

import (
	"slices"
	"sync"
)

// A tail holds only about 4 slots of a log with 1,000 pushes a second, so event streams and merges would read the preceding ones again.
// A FrameCache therefore exceeds MaxTailSize for the newest recentFrameCount slots, up to maxRecentFrameBytes.
const (
	recentFrameCount    = 32
	maxRecentFrameBytes = 4 << 20
	// A slot above maxRecentFrameSize holds a bulk update, which says nothing about the rate of the log.
	maxRecentFrameSize = 1 << 20
)

// FrameCache holds the stored bytes of the newest slots that a Reader has seen in the log. It is safe for concurrent use.
type FrameCache struct {
	mutex  sync.Mutex
	frames map[uint64][]byte
	// slots holds the keys of frames in ascending order.
	slots     []uint64
	byteCount int
}

// AddFrame evicts the oldest slots that are neither recent nor within the size of a tail.
func (c *FrameCache) AddFrame(slot uint64, frame []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.frames == nil {
		c.frames = map[uint64][]byte{}
	}
	c.byteCount += len(frame) - len(c.frames[slot])
	c.frames[slot] = frame
	if index, isCached := slices.BinarySearch(c.slots, slot); !isCached {
		c.slots = slices.Insert(c.slots, index, slot)
	}
	maxByteCount := maxRecentFrameBytes
	if len(frame) > maxRecentFrameSize {
		maxByteCount = MaxTailSize
	}
	for c.byteCount > maxByteCount || c.byteCount > MaxTailSize && len(c.frames) > recentFrameCount || len(c.frames) > MaxTailSlotCount {
		oldest := c.slots[0]
		c.slots = c.slots[1:]
		c.byteCount -= len(c.frames[oldest])
		delete(c.frames, oldest)
	}
}

// GetFrame returns nil unless slot is cached.
func (c *FrameCache) GetFrame(slot uint64) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.frames[slot]
}

// ListFramesBefore returns the frames from firstSlot on that directly precede slot, newest first, up to MaxTailSize.
func (c *FrameCache) ListFramesBefore(slot, firstSlot uint64) (frames [][]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for byteCount := 0; slot > firstSlot && c.frames[slot-1] != nil; slot-- {
		if byteCount += len(c.frames[slot-1]); byteCount > MaxTailSize {
			break
		}
		frames = append(frames, c.frames[slot-1])
	}
	return frames
}

// GetMeanSize returns the mean size of the cached frames among the CheckpointInterval slots up to lastSlot, or 0.
func (c *FrameCache) GetMeanSize(lastSlot uint64) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	frameCount, byteCount := 0, 0
	for slot := lastSlot; c.frames[slot] != nil && frameCount < CheckpointInterval; slot-- {
		frameCount, byteCount = frameCount+1, byteCount+len(c.frames[slot])
	}
	return byteCount / max(frameCount, 1)
}

// GetByteCount returns the total size of the frames.
func (c *FrameCache) GetByteCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.byteCount
}
