package repolog

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// The tail is a copy of the last slots under a fixed key, so that a Reader that is far behind gets
// them in one request beside its listing. A busy combiner stores it while it creates the newest of those slots,
// so that slot may go to another writer. A Reader uses a tail only up to a slot that it has
// compared with the log: its writer had applied the slots before that one. See journal/log-tail.md.

const (
	// tailSignature is the magic number and the version.
	tailSignature    = "PLTL\x01"
	maxTailSize      = 256 << 10
	maxTailSlotCount = 128
)

// logTail holds the stored bytes of consecutive slots.
type logTail struct {
	lastSlot uint64
	// frames is ordered newest first, so that the start of an encoded tail is a tail too.
	frames [][]byte
}

func appendTailHeader(data []byte, name reponame.Name) []byte {
	return append(append(append(data, tailSignature...), name...), 0)
}

func (t logTail) encode(name reponame.Name) []byte {
	parts := [][]byte{binary.AppendUvarint(appendTailHeader(nil, name), t.lastSlot)}
	for _, frame := range t.frames {
		parts = append(parts, binary.AppendUvarint(nil, uint64(len(frame))), frame)
	}
	return slices.Concat(parts...)
}

// decodeTail returns the whole frames at the start of data, or none if data is not a tail of name.
func decodeTail(data []byte, name reponame.Name) (tail logTail) {
	data, hasHeader := bytes.CutPrefix(data, appendTailHeader(nil, name))
	lastSlot, width := binary.Uvarint(data)
	if !hasHeader || width <= 0 {
		return tail
	}
	for tail.lastSlot, data = lastSlot, data[width:]; uint64(len(tail.frames)) < lastSlot; {
		length, width := binary.Uvarint(data)
		if width <= 0 || length > uint64(len(data)-width) {
			break
		}
		tail.frames, data = append(tail.frames, data[width:][:length]), data[width:][length:]
	}
	return tail
}

func (t logTail) getFirstSlot() uint64 { return t.lastSlot + 1 - uint64(len(t.frames)) }

// getFrame returns nil unless t holds slot.
func (t logTail) getFrame(slot uint64) []byte {
	if slot < t.getFirstSlot() || slot > t.lastSlot {
		return nil
	}
	return t.frames[t.lastSlot-slot]
}

// frameCache holds the stored bytes of the newest slots that a Reader has seen in the log. It is safe for concurrent use.
type frameCache struct {
	mutex  sync.Mutex
	frames map[uint64][]byte
	// verifiedAt holds, for each of frames, when it was added or last compared with the store.
	verifiedAt map[uint64]time.Time
	byteCount  int
}

func (c *frameCache) addFrame(slot uint64, frame []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.frames == nil {
		c.frames, c.verifiedAt = map[uint64][]byte{}, map[uint64]time.Time{}
	}
	c.byteCount += len(frame) - len(c.frames[slot])
	c.frames[slot], c.verifiedAt[slot] = frame, time.Now()
	for c.byteCount > maxTailSize || len(c.frames) > maxTailSlotCount {
		oldest := slices.Min(slices.Collect(maps.Keys(c.frames)))
		c.byteCount -= len(c.frames[oldest])
		delete(c.frames, oldest)
		delete(c.verifiedAt, oldest)
	}
}

func (c *frameCache) getFrame(slot uint64) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.frames[slot]
}

func (c *frameCache) getVerificationTime(slot uint64) time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.verifiedAt[slot]
}

func (c *frameCache) markVerified(slot uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.frames[slot] != nil {
		c.verifiedAt[slot] = time.Now()
	}
}

// listFramesBefore returns the frames that directly precede slot, newest first.
func (c *frameCache) listFramesBefore(slot uint64) (frames [][]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for ; c.frames[slot-1] != nil; slot-- {
		frames = append(frames, c.frames[slot-1])
	}
	return frames
}
