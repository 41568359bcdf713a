package httpserver

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitUnsentBytes makes a blocked write resume before the client has accepted maxWriteSize. Linux
// otherwise waits for a third of a send buffer of up to 4 MiB, so a slow client would reach the idle timeout.
func limitUnsentBytes(connection net.Conn) {
	controlSocket(connection, func(descriptor int) { // After a failure, the connection works as it would without the option.
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxWriteSize)
	})
}

// hasUnacknowledgedOutput reports false for a closed connection.
func hasUnacknowledgedOutput(connection net.Conn) (hasOutput bool) {
	controlSocket(connection, func(descriptor int) {
		byteCount, err := unix.IoctlGetInt(descriptor, unix.SIOCOUTQ)
		hasOutput = err == nil && byteCount > 0
	})
	return hasOutput
}

// controlSocket calls control if connection is an open socket.
func controlSocket(connection net.Conn, control func(descriptor int)) {
	if socket, isSocket := connection.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { control(int(descriptor)) })
		}
	}
}
