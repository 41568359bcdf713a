package httpserver

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// getLastInputTime returns when the kernel last received data on connection, or the zero time if that is unknown.
func getLastInputTime(connection net.Conn) time.Time {
	return getSocketEventTime(connection, func(info *unix.TCPInfo) uint32 { return info.Last_data_recv })
}

// getConnectionTime takes a connection that has sent no data. It returns when the kernel established it, or the zero time if that is unknown.
func getConnectionTime(connection net.Conn) time.Time {
	return getSocketEventTime(connection, func(info *unix.TCPInfo) uint32 { return info.Last_data_sent })
}

// hasReceivedInput reports whether the kernel has received any data on connection.
func hasReceivedInput(connection net.Conn) (hasInput bool) {
	controlSocket(connection, func(descriptor int) {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		hasInput = err == nil && info.Bytes_received > 0
	})
	return hasInput
}

// countInputSegments returns the number of the segments with data that the kernel has received on connection, or 0 if that is unknown.
func countInputSegments(connection net.Conn) (count uint32) {
	controlSocket(connection, func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			count = info.Data_segs_in
		}
	})
	return count
}

func getSocketEventTime(connection net.Conn, getAgeMilliseconds func(*unix.TCPInfo) uint32) (eventTime time.Time) {
	now := time.Now() // A delay before the system call can only make the result earlier.
	controlSocket(connection, func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			eventTime = now.Add(-time.Duration(getAgeMilliseconds(info)) * time.Millisecond)
		}
	})
	return eventTime
}
