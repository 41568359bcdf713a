package httprelay

import (
	"context"
	"errors"
	"net"
	"time"
)

const (
	acceptRetryDelay = 10 * time.Millisecond
	lingerTimeout    = 2 * time.Second
)

// Handler answers one request, whose body is unread, and reports whether the
// connection can carry another.
type Handler func(client *Connection, request *Head) (keepAlive bool)

// Serve passes the requests of a TCP listener to handle until ctx is canceled.
func Serve(ctx context.Context, listener net.Listener, handle Handler) {
	stop := context.AfterFunc(ctx, func() { _ = listener.Close() })
	defer stop()
	for {
		socket, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil: // Usually the file descriptor limit.
			time.Sleep(acceptRetryDelay)
		default:
			go serveConnection(ctx, newConnection(socket), handle)
		}
	}
}

func serveConnection(ctx context.Context, client *Connection, handle Handler) {
	defer client.Close()
	stop := context.AfterFunc(ctx, client.Close)
	defer stop()
	for {
		request, err := readRequestHead(client.reader)
		if err != nil {
			return
		}
		if !handle(client, request) || !request.KeepAlive {
			break
		}
	}
	// Closing with unread input sends a reset, which can overtake the response.
	client.CloseWrite()
	_ = client.socket.SetReadDeadline(time.Now().Add(lingerTimeout))
	client.DiscardUntilClosed()
}

// InterruptRead makes a concurrent read, and every later one, fail.
func (c *Connection) InterruptRead() { _ = c.socket.SetReadDeadline(time.Now()) }
