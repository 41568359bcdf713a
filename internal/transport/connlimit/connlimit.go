// Package connlimit bounds the memory of pending connections: those on which no request
// runs, because they are idle, in a handshake or in a request header. Admission does not see them,
// nor the input that SSH and HTTP/2 buffer ahead of a request, which the package bounds too.
package connlimit

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxSmallHeaderBytes is the input after which a pending connection needs a header slot.
	maxSmallHeaderBytes = 4 << 10
	// A header of short fields takes 16 times its size once it is parsed.
	connectionSlotBytes = 64 << 10
	headerSlotBytes     = 1 << 20
	// These are the reciprocals of the shares of the memory limit that each kind of slot may use.
	connectionSlotShare = 8
	headerSlotShare     = 32
)

// Listener accepts Connections.
type Listener struct {
	net.Listener
	connectionSlots, headerSlots *slotPool
	headerTimeout                time.Duration
	// backlogBytes is the sum of the connections' backlogs.
	backlogBytes    atomic.Int64
	maxBacklogBytes int64
	// streamBytes is the sum of the charges of ChargeStream.
	streamBytes    atomic.Int64
	maxStreamBytes int64
	// responseBytes is the sum of the charges of ChargeResponse.
	responseBytes    atomic.Int64
	maxResponseBytes int64
}

// NewListener limits listener to a share of memoryLimit, the limit of the whole
// process, unless that is 0. headerTimeout is the longest time for which a Read waits for memory.
func NewListener(listener net.Listener, memoryLimit int64, headerTimeout time.Duration) net.Listener {
	if memoryLimit == 0 {
		return listener
	}
	return &Listener{
		Listener: listener, headerTimeout: headerTimeout, maxBacklogBytes: memoryLimit / backlogShare, maxStreamBytes: memoryLimit / streamShare,
		maxResponseBytes: memoryLimit / responseShare,
		connectionSlots:  newSlotPool(memoryLimit / connectionSlotShare / connectionSlotBytes),
		headerSlots:      newSlotPool(memoryLimit / headerSlotShare / headerSlotBytes),
	}
}

// Accept returns a pending *Connection. At the limit, it waits for up to minEvictionAge.
func (l *Listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &Connection{Conn: socket, listener: l}
	c.lifetime, c.cancel = context.WithCancelCause(context.Background())
	c.connectionSlot, err = l.connectionSlots.acquireSlot(c.lifetime, c)
	return c, err
}

// Connection may be closed while it is pending, if others wait for its memory.
// StartRequest, EndRequest and MarkIdle have no effect on a nil *Connection.
type Connection struct {
	net.Conn
	listener *Listener
	lifetime context.Context //nolint:containedctx // Close cancels it.
	cancel   context.CancelCauseFunc
	// streamCount counts the streams that ChargeStream has charged, and responseCount those of ChargeResponse.
	streamCount, responseCount atomic.Int64

	mutex sync.Mutex
	// connectionSlot is nil unless the connection is pending.
	connectionSlot, headerSlot *slot
	// pendingBytes counts the bytes that were read while pending, since the last MarkIdle.
	pendingBytes int
	requestCount int
	backlog      backlog
}

func (c *Connection) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	c.awaitBacklogLocked()
	isPending := c.connectionSlot != nil
	needsHeaderSlot := isPending && c.headerSlot == nil && c.pendingBytes >= maxSmallHeaderBytes
	c.mutex.Unlock()
	if needsHeaderSlot {
		if err := c.acquireHeaderSlot(); err != nil {
			return 0, &net.OpError{Op: "read", Net: c.LocalAddr().Network(), Addr: c.RemoteAddr(), Err: err}
		}
	}
	count, err := c.Conn.Read(buffer)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.setBacklogLocked(c.backlog.byteCount + count)
	if isPending {
		c.pendingBytes += count
	}
	return count, err
}

func (c *Connection) acquireHeaderSlot() error {
	ctx, cancel := context.WithTimeoutCause(c.lifetime, c.listener.headerTimeout, os.ErrDeadlineExceeded)
	defer cancel()
	acquired, err := c.listener.headerSlots.acquireSlot(ctx, c)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.headerSlot = acquired; c.connectionSlot == nil { // It was closed, or a request of HTTP/2 has started.
		releaseSlot(&c.headerSlot)
		return nil
	}
	return err
}

// StartRequest ends the pending state. It returns net.ErrClosed if the connection can no longer deliver a response.
func (c *Connection) StartRequest() error {
	if c == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requestCount++
	releaseSlot(&c.connectionSlot)
	releaseSlot(&c.headerSlot)
	return context.Cause(c.lifetime)
}

// EndRequest follows each StartRequest. With protectsResponse, the connection becomes pending only at the next MarkIdle.
func (c *Connection) EndRequest(protectsResponse bool) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.setBacklogLocked(0)
	if c.requestCount--; !protectsResponse {
		c.markPendingLocked()
	}
}

// MarkIdle reports that every response has been sent, and that no header is in memory.
func (c *Connection) MarkIdle() {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pendingBytes = 0
	releaseSlot(&c.headerSlot)
	c.markPendingLocked()
}

func (c *Connection) markPendingLocked() {
	if c.connectionSlot == nil && c.requestCount == 0 && c.lifetime.Err() == nil {
		c.connectionSlot = c.listener.connectionSlots.addSlot(c)
	}
}

// Close also ends a Read that waits for memory.
func (c *Connection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.closeLocked()
}

func (c *Connection) closeIfHolding(held *slot) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if held == c.connectionSlot || held == c.headerSlot {
		_ = c.closeLocked() // The connection's next Read reports that it is closed.
	}
}

func (c *Connection) closeLocked() error {
	c.cancel(net.ErrClosed)
	c.setBacklogLocked(0)
	releaseSlot(&c.connectionSlot)
	releaseSlot(&c.headerSlot)
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver a response before it closes a connection with unread input.
func (c *Connection) CloseWrite() error {
	if socket, isTCP := c.Conn.(interface{ CloseWrite() error }); isTCP {
		return socket.CloseWrite()
	}
	return errors.ErrUnsupported
}
