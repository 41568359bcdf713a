package objstore

import (
	"context"
	"sync/atomic"
)

type replicaFlagKey struct{}

// IsReplica reports whether the store marks key as written by the replication of another bucket.
func IsReplica(ctx context.Context, store Store, key string) (bool, error) {
	var isReplica atomic.Bool
	_, err := store.Get(context.WithValue(ctx, replicaFlagKey{}, &isReplica), key, Range{})
	return isReplica.Load(), err
}

// ReportReplica is called by the Get of a Store whose answer has that mark.
func ReportReplica(ctx context.Context) {
	if isReplica, ok := ctx.Value(replicaFlagKey{}).(*atomic.Bool); ok {
		isReplica.Store(true)
	}
}
