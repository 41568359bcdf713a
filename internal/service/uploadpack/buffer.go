package uploadpack

import (
	"bufio"
	"io"
	"sync"

	"github.com/veltrane/packlog/internal/git/protocol"
)

const (
	// packetBufferSize joins small pack entries into one sideband packet.
	packetBufferSize = 16 << 10
	// outputBufferSize joins sideband packets into one system call, which fills two segments of 64 KiB.
	outputBufferSize = 127 << 10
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
