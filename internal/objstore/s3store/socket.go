package s3store

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/veltrane/packlog/internal/process/rawsocket"
)

const (
	// batchUnit exceeds what the readers above a socket buffer, TLS included.
	batchUnit    = 128 << 10
	maxBatchSize = 4 * batchUnit
	// maxBatchWait keeps the progress of a slow response visible to the stall timeout.
	maxBatchWait = 200 * time.Millisecond
)

// batchingSocket wakes the reader of a large body for each batch of bytes, and not for each segment. See journal/server-cpu.md.
type batchingSocket struct {
	*net.TCPConn
	// raw carries the requests, and the small responses of priority High, which no long computation follows.
	raw            rawsocket.Stream
	isHighPriority bool
	// unreadBodySize is 0 or less if it is unknown.
	unreadBodySize int64
	batchSize      int64
}

func (s *batchingSocket) Read(buffer []byte) (int, error) {
	s.setBatchSize(min(max(s.unreadBodySize/batchUnit-1, 0)*batchUnit, maxBatchSize))
	if s.isHighPriority && s.batchSize == 0 {
		return s.raw.Read(buffer)
	}
	length, err := s.TCPConn.Read(buffer)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		s.setBatchSize(0)
		return s.TCPConn.Read(buffer)
	}
	return length, err
}

func (s *batchingSocket) Write(data []byte) (int, error) { return s.raw.Write(data) }

// setBatchSize fails only for a closed socket, which the next read reports.
func (s *batchingSocket) setBatchSize(size int64) {
	if size == s.batchSize {
		return
	}
	s.batchSize = size
	var deadline time.Time
	if size > 0 {
		deadline = time.Now().Add(maxBatchWait)
	}
	_ = s.SetReadDeadline(deadline)
	if rawSocket, err := s.SyscallConn(); err == nil {
		_ = rawSocket.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, int(max(size, 1)))
		})
	}
}
