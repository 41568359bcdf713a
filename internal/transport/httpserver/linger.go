package httpserver

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// net/http closes an HTTP/2 socket 1 s after GOAWAY and the last write, when the kernel may still hold the end
// of a response. A slow client's next WINDOW_UPDATE would then cause a reset, which discards those bytes.

const (
	// minLingerBytes is the output from which a socket lingers. A handshake and an error stay below it.
	minLingerBytes    = 16 << 10
	maxLingeringCount = 1024
	// maxLingerInputBytes covers the flow control of the queued output.
	maxLingerInputBytes = 256 << 10
)

// lingeringListener accepts lingeringConnections.
type lingeringListener struct {
	net.Listener
	timeout time.Duration
	permits *semaphore.Weighted
	// sockets has each lingering net.Conn as a key.
	sockets sync.Map
}

func newLingeringListener(listener net.Listener, timeout time.Duration) *lingeringListener {
	return &lingeringListener{Listener: listener, timeout: timeout, permits: semaphore.NewWeighted(maxLingeringCount)}
}

func (l *lingeringListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if socket, isTCP := accepted.(*net.TCPConn); isTCP {
		return &lingeringConnection{TCPConn: socket, listener: l}, nil
	}
	return accepted, err
}

// lingeringConnection keeps its socket half-open after Close, until the client closes it or the timeout passes.
type lingeringConnection struct {
	*net.TCPConn
	listener     *lingeringListener
	writtenBytes atomic.Int64
}

func (c *lingeringConnection) Write(data []byte) (int, error) {
	c.writtenBytes.Add(int64(len(data)))
	return c.TCPConn.Write(data)
}

// Close ends the reads and writes of c at once. A duplicate of the descriptor lingers.
func (c *lingeringConnection) Close() error {
	if c.writtenBytes.Load() >= minLingerBytes {
		if duplicate, err := c.File(); err == nil {
			defer c.listener.startLinger(duplicate)
		}
	}
	return c.TCPConn.Close()
}

func (l *lingeringListener) startLinger(duplicate *os.File) {
	socket, err := net.FileConn(duplicate)
	_ = duplicate.Close()
	if err != nil {
		return
	}
	if !l.permits.TryAcquire(1) {
		_ = socket.Close()
		return
	}
	l.sockets.Store(socket, nil)
	go l.waitForClose(socket)
}

func (l *lingeringListener) waitForClose(socket net.Conn) {
	defer socket.Close()
	defer l.permits.Release(1)
	defer l.sockets.Delete(socket)
	if socket.(*net.TCPConn).CloseWrite() == nil && socket.SetReadDeadline(time.Now().Add(l.timeout)) == nil {
		_, _ = io.CopyN(io.Discard, socket, maxLingerInputBytes)
	}
}

// hasUndeliveredOutput reports whether an exit, which closes the lingering sockets, could cut off a response.
func (l *lingeringListener) hasUndeliveredOutput() bool {
	for socket := range l.sockets.Range {
		if hasUnacknowledgedOutput(socket.(net.Conn)) {
			return true
		}
	}
	return false
}
