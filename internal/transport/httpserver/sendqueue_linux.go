package httpserver

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitUnsentBytes makes a blocked write resume before the client has accepted maxWriteSize. Linux
// otherwise waits for a third of a send buffer of up to 4 MiB, so a slow client would reach the idle timeout.
func limitUnsentBytes(connection net.Conn) {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil { // After a failure, the connection works as it would without the option.
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxWriteSize)
		})
	}
}
