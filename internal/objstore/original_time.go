package objstore

import (
	"context"
	"sync/atomic"
	"time"
)

type originalTimeKey struct{}

// ReadOriginalTime returns the modification time that a copying tool has recorded for the source of info, or else info.ModifiedAt.
func ReadOriginalTime(ctx context.Context, store Store, info ObjectInfo) (time.Time, error) {
	var originalTime atomic.Pointer[time.Time]
	originalTime.Store(&info.ModifiedAt)
	_, err := store.Get(context.WithValue(ctx, originalTimeKey{}, &originalTime), info.Key, Range{Length: 1})
	return *originalTime.Load(), err
}

// ReportOriginalTime is called by the Get of a Store whose answer has that time.
func ReportOriginalTime(ctx context.Context, modifiedAt time.Time) {
	if originalTime, ok := ctx.Value(originalTimeKey{}).(*atomic.Pointer[time.Time]); ok {
		originalTime.Store(&modifiedAt)
	}
}
