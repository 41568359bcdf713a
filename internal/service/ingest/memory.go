package ingest

import (
	"context"
	"sync"

	"github.com/veltrane/packlog/internal/git/pack"
)

// maxSharedBufferSize is the largest object that any number of pushes may hold in memory at once.
const maxSharedBufferSize = 64 << 20

// bufferGuard admits the large buffers of one push. Applying a delta needs its
// whole base in memory, and a pack of 1 MB can declare a base of 1 GiB. So the
// size is limited, and only one push of the process holds such buffers at a time.
type bufferGuard struct {
	maxSize int64
	// semaphore is shared by all pushes.
	semaphore chan struct{}

	once       sync.Once
	acquireErr error
	isHolding  bool
}

// admitBuffer is safe for concurrent use. It is first called after the whole
// pack has arrived, so a slow client cannot hold the semaphore.
func (g *bufferGuard) admitBuffer(ctx context.Context, size int64) error {
	if size > g.maxSize {
		return &pack.LimitError{Name: pack.LimitDeltaBaseSize, Limit: g.maxSize}
	}
	if size <= maxSharedBufferSize {
		return nil
	}
	g.once.Do(func() {
		select {
		case g.semaphore <- struct{}{}:
			g.isHolding = true
		case <-ctx.Done():
			g.acquireErr = ctx.Err()
		}
	})
	return g.acquireErr
}

func (g *bufferGuard) releaseBuffers() {
	if g.isHolding {
		<-g.semaphore
	}
}
