// Package growstack spares a new goroutine the repeated doubling of its stack,
// each of which walks all its frames. See journal/server-cpu.md.
package growstack

// frameSize leads to a stack of 16 KiB, which holds a store request.
const frameSize = 8 << 10

// Grow enlarges the calling goroutine's stack in one step. Call it while the stack has few frames.
func Grow() { readFromFrame(0) }

// readFromFrame takes index so that the compiler cannot remove the frame.
//
//go:noinline
func readFromFrame(index int) byte {
	var frame [frameSize]byte
	return frame[index]
}
