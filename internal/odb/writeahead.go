package odb

import "sync/atomic"

const (
	// maxWriteAheadBytes is the most of a pack's following steps that loads while a window is written.
	maxWriteAheadBytes = 16 << 20
	// writeAheadShare is the reciprocal of the share of the cache's size that all writers may load ahead.
	writeAheadShare = 2
)

// writeAheadBudget divides the bytes that pack writers load ahead, and so pin,
// among them. A slow client keeps its writer after it has left the admission
// queue, so their number has no limit. See journal/cache-limits.md.
type writeAheadBudget struct {
	totalBytes  int64
	writerCount atomic.Int64
}

// addWriter counts the writer of a pack of byteCount bytes until remove is called.
func (b *writeAheadBudget) addWriter(byteCount int64) (remove func()) {
	if byteCount <= windowBytes {
		return func() {}
	}
	b.writerCount.Add(1)
	return func() { b.writerCount.Add(-1) }
}

// getBytesPerWriter includes the window that is being written.
func (b *writeAheadBudget) getBytesPerWriter() int64 {
	return min(max(b.totalBytes/max(b.writerCount.Load(), 1), windowBytes), maxWriteAheadBytes)
}
