package connlimit

import (
	"io"
	"time"
)

const (
	// backlogShare is the reciprocal of the share of the memory limit above which backlogs stop growing.
	backlogShare = 32
	// minLimitedBacklog is about what the charge for a request covers.
	minLimitedBacklog = 64 << 10
	// A backlog is taken for framing once a reader of payload has waited for starvedReaderTimeout, or none has read for backlogTimeout.
	starvedReaderTimeout = 250 * time.Millisecond
	backlogTimeout       = 3 * time.Second
)

// backlog estimates the input that SSH or HTTP/2 has read from a socket, and that no request has read yet. Their flow
// control lets that reach megabytes for each connection, whenever the clients are faster than the instance.
type backlog struct {
	// shrunk is nil unless the backlog is limited.
	shrunk                 chan struct{}
	byteCount, readerCount int
}

// LimitBacklog is for a connection whose requests read all their input through ReadPayload. It has no effect on a nil *Connection.
func (c *Connection) LimitBacklog() {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.backlog.shrunk == nil {
		c.backlog.shrunk = make(chan struct{}, 1)
	}
}

// ReadPayload reads from stream, which the connection carries. c may be nil.
func (c *Connection) ReadPayload(stream io.Reader, buffer []byte) (int, error) {
	if c == nil {
		return stream.Read(buffer)
	}
	c.mutex.Lock()
	c.backlog.readerCount++
	c.mutex.Unlock()
	count, err := stream.Read(buffer)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.backlog.readerCount--
	if count < len(buffer) { // The stream is drained, which corrects the estimate.
		c.setBacklogLocked(0)
	} else {
		c.setBacklogLocked(max(c.backlog.byteCount-count, 0))
	}
	return count, err
}

func (c *Connection) setBacklogLocked(byteCount int) {
	if c.backlog.shrunk == nil || c.lifetime.Err() != nil {
		byteCount = 0
	}
	if byteCount < c.backlog.byteCount {
		select {
		case c.backlog.shrunk <- struct{}{}:
		default:
		}
	}
	c.listener.backlogBytes.Add(int64(byteCount - c.backlog.byteCount))
	c.backlog.byteCount = byteCount
}

// awaitBacklogLocked leaves further input to TCP's flow control while the backlogs exceed their share. It releases the mutex meanwhile.
func (c *Connection) awaitBacklogLocked() {
	for waitTime := time.Duration(0); c.backlog.byteCount > minLimitedBacklog && c.listener.backlogBytes.Load() > c.listener.maxBacklogBytes; {
		hadReader, isTimedOut := c.backlog.readerCount > 0, false
		c.mutex.Unlock()
		select {
		case <-c.backlog.shrunk:
		case <-time.After(starvedReaderTimeout):
			waitTime, isTimedOut = waitTime+starvedReaderTimeout, true
		}
		c.mutex.Lock()
		if isTimedOut && hadReader || waitTime >= backlogTimeout {
			c.setBacklogLocked(0)
		}
	}
}
