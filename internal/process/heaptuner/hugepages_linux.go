package heaptuner

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// hugePageHeapSize covers the growth of a cold instance's heap in a burst.
const hugePageHeapSize = 2 * minHeadroom

// EnableHugePages asks for transparent huge pages in the next hugePageHeapSize of the heap.
// The advice outlives the slice that it is given for, and the runtime reuses low addresses first.
func EnableHugePages() error {
	defer debug.FreeOSMemory()
	return unix.Madvise(make([]byte, hugePageHeapSize), unix.MADV_HUGEPAGE)
}
