//go:build !race

package rawsocket

import (
	"syscall"
	"unsafe"
)

func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(syscall.SYS_READ, descriptor, buffer)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(syscall.SYS_WRITE, descriptor, data)
}

func transferBytes(trap, descriptor uintptr, buffer []byte) (int, error) {
	for {
		length, _, errno := syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
		if errno == 0 {
			return int(length), nil
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}
