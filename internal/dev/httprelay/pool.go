package httprelay

import (
	"errors"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	dialTimeout = 2 * time.Second
	// maxIdleTime is well below any server's idle timeout, so that a request
	// never meets a server that is just closing the connection.
	maxIdleTime = 10 * time.Second
)

// Pool keeps idle connections to one address.
type Pool struct {
	// Address is a TCP address of the form HOST:PORT.
	Address string

	mutex sync.Mutex
	idle  []idleConnection // Oldest first.
}

type idleConnection struct {
	connection *Connection
	since      time.Time
}

// Acquire returns an open connection. After an error nothing has been sent.
func (p *Pool) Acquire() (*Connection, error) {
	for connection := p.takeIdle(); connection != nil; connection = p.takeIdle() {
		if connection.isReusable() {
			return connection, nil
		}
		connection.Close()
	}
	socket, err := net.DialTimeout("tcp", p.Address, dialTimeout)
	if err != nil {
		return nil, err
	}
	return newConnection(socket), nil
}

// Release keeps connection for a later Acquire if keepAlive is set, and closes it otherwise.
func (p *Pool) Release(connection *Connection, keepAlive bool) {
	if !keepAlive {
		connection.Close()
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, idleConnection{connection: connection, since: time.Now()})
}

func (p *Pool) takeIdle() *Connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.idle) > 0 && time.Since(p.idle[0].since) > maxIdleTime {
		p.idle[0].connection.Close()
		p.idle = p.idle[1:]
	}
	if len(p.idle) == 0 {
		return nil
	}
	newest := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	return newest.connection
}

// isReusable reports whether the peer has neither closed an idle connection nor written to it.
func (c *Connection) isReusable() bool {
	rawSocket, err := c.socket.SyscallConn()
	if err != nil || c.reader.Buffered() > 0 {
		return false
	}
	var peekErr error
	err = rawSocket.Control(func(descriptor uintptr) {
		_, _, peekErr = syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
	})
	return err == nil && errors.Is(peekErr, syscall.EAGAIN)
}
