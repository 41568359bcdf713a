package uploadpack

import (
	"bufio"
	"io"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/git/protocol"
)

const (
	// packetBufferSize joins small pack entries into one sideband packet.
	packetBufferSize = 16 << 10
	// outputBufferSize joins sideband packets into one system call.
	outputBufferSize = 256 << 10
)

var (
	packetBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, packetBufferSize) }}
	outputBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, outputBufferSize) }}
)

// bufferedOutput holds a pooled buffer only between its first write and its
// next flush, so that a queued request holds none.
type bufferedOutput struct {
	pool        *sync.Pool
	destination io.Writer
	buffer      *bufio.Writer
}

func (b *bufferedOutput) Write(data []byte) (int, error) {
	if b.buffer == nil {
		b.buffer = b.pool.Get().(*bufio.Writer)
		b.buffer.Reset(b.destination)
	}
	return b.buffer.Write(data)
}

// Flush flushes the destination too.
func (b *bufferedOutput) Flush() error {
	if err := b.releaseBuffer(); err != nil {
		return err
	}
	return protocol.FlushOutput(b.destination)
}

// releaseBuffer writes what is buffered.
func (b *bufferedOutput) releaseBuffer() error {
	if b.buffer == nil {
		return nil
	}
	err := b.buffer.Flush()
	b.buffer.Reset(nil)
	b.pool.Put(b.buffer)
	b.buffer = nil
	return err
}

// yieldingWriter lets other goroutines run after each full output buffer. A
// fast client never blocks a write, so each clone would otherwise keep a core
// for a whole time slice while pushes wait. While a core is free, yielding
// would only wake a thread: see journal/clone-scheduling.md.
type yieldingWriter struct {
	destination   io.Writer
	responseCount *atomic.Int64
}

func (w yieldingWriter) Write(data []byte) (int, error) {
	if len(data) >= outputBufferSize && w.responseCount.Load() >= int64(runtime.GOMAXPROCS(0)) {
		defer runtime.Gosched()
	}
	return w.destination.Write(data)
}

func (w yieldingWriter) Flush() error { return protocol.FlushOutput(w.destination) }
