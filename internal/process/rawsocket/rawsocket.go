// Package rawsocket reads and writes a non-blocking socket without notifying the Go scheduler. Any other system call in
// an idle process wakes the runtime's monitor thread, which costs more than a small exchange. While that thread sleeps, no
// goroutine is preempted, so use this package only where little computation follows. See journal/server-cpu.md.
package rawsocket

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// Stream is the io.ReadWriter of a TCP connection. It honors that connection's deadlines and its Close.
type Stream struct{ socket syscall.RawConn }

// NewStream returns the Stream of connection.
func NewStream(connection *net.TCPConn) Stream {
	socket, _ := connection.SyscallConn() // It fails only for a nil connection.
	return Stream{socket}
}

// Read implements io.Reader.
func (s Stream) Read(buffer []byte) (length int, err error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	waitErr := s.socket.Read(func(descriptor uintptr) bool {
		length, err = readDescriptor(descriptor, buffer)
		return !errors.Is(err, syscall.EAGAIN)
	})
	if err = wrapError("read", waitErr, err); err != nil {
		return 0, err
	} else if length == 0 {
		return 0, io.EOF
	}
	return length, nil
}

// Write implements io.Writer.
func (s Stream) Write(data []byte) (writtenCount int, err error) {
	waitErr := s.socket.Write(func(descriptor uintptr) bool {
		var length int
		for ; writtenCount < len(data); writtenCount += length {
			if length, err = writeDescriptor(descriptor, data[writtenCount:]); err != nil {
				return !errors.Is(err, syscall.EAGAIN)
			}
		}
		return true
	})
	return writtenCount, wrapError("write", waitErr, err)
}

// IsIdle reports whether the socket is open and has no unread input, of which it consumes a byte. It does not block.
func (s Stream) IsIdle() bool {
	var readErr error
	err := s.socket.Control(func(descriptor uintptr) { _, readErr = readDescriptor(descriptor, make([]byte, 1)) })
	return err == nil && errors.Is(readErr, syscall.EAGAIN)
}

// wrapError returns errors of the types that net.Conn does.
func wrapError(operation string, waitErr, syscallErr error) error {
	if waitErr != nil || syscallErr == nil {
		return waitErr
	}
	return &net.OpError{Op: operation, Net: "tcp", Err: os.NewSyscallError(operation, syscallErr)}
}
