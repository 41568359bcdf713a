// Package growstack spares a new goroutine the repeated doubling of its stack, each of which walks
// all its frames. Call its functions while the stack has few frames. See journal/server-cpu.md.
package growstack

// Grow enlarges the calling goroutine's stack to 32 KiB, which holds a store request with all its wrappers.
func Grow() { reserveFrame[[16 << 10]byte](nil) }

// GrowForHandler enlarges it to 16 KiB, since an idle connection keeps its stack.
func GrowForHandler() { reserveFrame[[8 << 10]byte](nil) }

// reserveFrame has room for the argument of use, but never touches that memory if use is nil.
//
//go:noinline
func reserveFrame[Frame any](use func(Frame)) {
	if use != nil {
		var frame Frame
		use(frame)
	}
}
