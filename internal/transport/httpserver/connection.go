package httpserver

import (
	"context"
	"io"
	"net"
	"sync/atomic"
)

// httpBufferSize is the size of net/http's write buffer.
const httpBufferSize = 4 << 10

// gatheringListener accepts gatheringConnections.
type gatheringListener struct{ net.Listener }

func (l gatheringListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if socket, isTCP := accepted.(*net.TCPConn); isTCP {
		return &gatheringConnection{TCPConn: socket}, nil
	}
	return accepted, err
}

// gatheringConnection sends a large chunk of a response in one system call. net/http first writes
// httpBufferSize bytes with the chunk's header, and then the rest. See journal/server-cpu.md.
type gatheringConnection struct {
	*net.TCPConn
	isGathering atomic.Bool
	// pending precedes the next write.
	pending []byte
}

func (c *gatheringConnection) Write(data []byte) (int, error) {
	if len(c.pending) > 0 {
		buffers := net.Buffers{c.pending, data}
		c.pending = c.pending[:0]
		if _, err := buffers.WriteTo(c.TCPConn); err != nil {
			return 0, err
		}
		return len(data), nil
	}
	if c.isGathering.Load() && len(data) <= httpBufferSize {
		c.pending = append(c.pending, data...)
		return len(data), nil
	}
	return c.TCPConn.Write(data)
}

// writeGathered passes data to a writer above c, and leaves nothing pending. c may be nil.
func (c *gatheringConnection) writeGathered(response io.Writer, data []byte) (int, error) {
	if c == nil {
		return response.Write(data)
	}
	c.isGathering.Store(true)
	count, err := response.Write(data)
	c.isGathering.Store(false)
	if err == nil && len(c.pending) > 0 {
		_, err = c.Write(nil)
	}
	return count, err
}

type connectionKey struct{}

func withConnection(ctx context.Context, connection net.Conn, pauses *pauseTracker) context.Context {
	if limited := getLimitedConnection(connection); limited != nil {
		limitUnsentBytes(limited.Conn)
		ctx = pauses.withPauseBacklog(ctx, limited.Conn)
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

// getGatheringConnection returns nil for a request over TLS.
func getGatheringConnection(ctx context.Context) *gatheringConnection {
	accepted := ctx.Value(connectionKey{})
	if limited := getLimitedConnection(accepted); limited != nil {
		accepted = limited.Conn
	}
	connection, _ := accepted.(*gatheringConnection)
	return connection
}
