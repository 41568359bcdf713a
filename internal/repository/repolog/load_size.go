package repolog

import (
	"context"
	"fmt"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// EstimateLoadSize returns the size of the largest of the newest checkpoints and slots. Concurrent calls share one listing.
func (r *Reader) EstimateLoadSize() (int64, error) {
	prefix := keys.GetPrefix(keys.LogRoot, r.name)
	size, err, _ := r.reads.Do(prefix, func() (any, error) { return r.findLargestObjectSize(r.client.ctx, prefix) })
	if err != nil {
		return 0, fmt.Errorf("list log of %s: %w", r.name, err)
	}
	return size.(int64), nil
}

func (r *Reader) findLargestObjectSize(ctx context.Context, prefix string) (size int64, _ error) {
	page, err := r.store.List(ctx, objstore.ListQuery{Prefix: prefix, MaxKeys: logPageSize})
	for _, info := range page.Objects {
		if _, isTable := keys.ParseRefTableKey(info.Key); !isTable { // Its blocks are loaded on demand.
			size = max(size, info.Size)
		}
	}
	return size, err
}

// IsLoading reports whether a sync is in flight, and the Reader has no state yet.
func (r *Reader) IsLoading() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.position.state.Slot == 0 && r.completedRoundNumber == 0 && (r.runningRound != nil || r.nextRound != nil)
}
