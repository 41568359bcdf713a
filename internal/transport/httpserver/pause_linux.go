package httpserver

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// getLastInputTime returns when the kernel last received data on connection, or the zero time if that is unknown.
func getLastInputTime(connection net.Conn) (receivedAt time.Time) {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return receivedAt
	}
	now := time.Now() // A delay before the system call can only make the result earlier.
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				receivedAt = now.Add(-time.Duration(info.Last_data_recv) * time.Millisecond)
			}
		})
	}
	return receivedAt
}
