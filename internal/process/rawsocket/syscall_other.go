//go:build !linux || race

package rawsocket

import "syscall"

// These calls notify the scheduler, and tell the race detector that a write precedes the read of its bytes.

func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return syscall.Write(int(descriptor), data)
}
