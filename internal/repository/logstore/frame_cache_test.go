package logstore

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestFrameCacheKeepsRecentSlotsBeyondTheTail(t *testing.T) {
	const lastSlot = 1000
	for frameSize, expected := range map[int]struct{ cachedCount, tailCount int }{
		100:      {MaxTailSlotCount, MaxTailSlotCount},
		4 << 10:  {64, 64},
		64 << 10: {recentFrameCount, 4},
		1 << 20:  {4, 0},
		2 << 20:  {0, 0},
	} {
		var cache FrameCache
		frame := make([]byte, frameSize)
		for slot := uint64(1); slot <= lastSlot; slot++ {
			cache.AddFrame(slot, frame)
		}
		assert.Equal(t, expected.cachedCount*frameSize, cache.GetByteCount(), "frameSize: %d", frameSize)
		assert.Equal(t, expected.cachedCount > 0, cache.GetFrame(lastSlot) != nil, "frameSize: %d", frameSize)
		assert.Len(t, cache.ListFramesBefore(lastSlot+1, 0), expected.tailCount, "frameSize: %d", frameSize)
	}
}
