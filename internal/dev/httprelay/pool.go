package httprelay

import (
	"net"
	"time"

	"github.com/veltrane/packlog/internal/process/connpool"
	"github.com/veltrane/packlog/internal/process/rawsocket"
)

const dialTimeout = 2 * time.Second

// Pool keeps idle connections to one address.
type Pool struct {
	// Address is a TCP address of the form HOST:PORT.
	Address string
	idle    connpool.Pool[*Connection]
}

// Acquire returns an open connection. After an error nothing has been sent.
func (p *Pool) Acquire() (*Connection, error) {
	if connection, isFound := p.idle.TakeConnection(); isFound {
		return connection, nil
	}
	socket, err := net.DialTimeout("tcp", p.Address, dialTimeout)
	if err != nil {
		return nil, err
	}
	return newConnection(socket), nil
}

// Release keeps connection for a later Acquire if keepAlive is set, and closes it otherwise.
func (p *Pool) Release(connection *Connection, keepAlive bool) {
	if keepAlive {
		p.idle.AddConnection(connection)
	} else {
		connection.Close()
	}
}

// IsReusable implements connpool.Connection.
func (c *Connection) IsReusable() bool {
	return c.reader.Buffered() == 0 && rawsocket.NewStream(c.socket.(*net.TCPConn)).IsIdle()
}
