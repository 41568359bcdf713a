package admission

import (
	"container/list"
	"context"
	"sync"
)

// revocableFiles lists the temporary files that are closed when a required one needs their disk space.
type revocableFiles struct {
	mutex sync.Mutex
	// closeFuncs has a func() for each file, the oldest first.
	closeFuncs list.List
}

type optionalDiskKey struct{}

// WithOptionalDisk returns the context of a file that its request can do without. Its Meter revokes no other file.
func WithOptionalDisk(ctx context.Context) context.Context {
	return context.WithValue(ctx, optionalDiskKey{}, true)
}

// RegisterRevocableFile lets a Meter of Disk that would be refused call closeFile, from any goroutine,
// until unregister returns. Neither function may be called with a lock that closeFile takes.
func RegisterRevocableFile(ctx context.Context, closeFile func()) (unregister func()) {
	account := getClass(ctx).account
	if account == nil {
		return func() {}
	}
	files := &account.revocable
	files.mutex.Lock()
	defer files.mutex.Unlock()
	element := files.closeFuncs.PushBack(closeFile)
	return func() {
		files.mutex.Lock()
		defer files.mutex.Unlock()
		files.closeFuncs.Remove(element)
	}
}

// resizeByRevocation closes revocable files until the lease of m can grow to byteCount.
func (m *Meter) resizeByRevocation(byteCount int64) (isResized bool) {
	if m.resource != Disk || m.ctx.Value(optionalDiskKey{}) != nil {
		return false
	}
	files := &getClass(m.ctx).account.revocable
	files.mutex.Lock()
	defer files.mutex.Unlock()
	for !m.lease.tryResize(byteCount, false) {
		if files.closeFuncs.Len() == 0 {
			return false
		}
		files.closeFuncs.Remove(files.closeFuncs.Front()).(func())()
	}
	return true
}
