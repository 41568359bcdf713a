package objstore

import (
	"context"
	"sync/atomic"
)

type versioningFlagKey struct{}

// DetectVersioning returns a context, and a flag that is set once the store has assigned a version ID to a write with that context.
func DetectVersioning(ctx context.Context) (context.Context, *atomic.Bool) {
	isVersioned := new(atomic.Bool)
	return context.WithValue(ctx, versioningFlagKey{}, isVersioned), isVersioned
}

// ReportVersionID is called by a write of a Store whose answer has one.
func ReportVersionID(ctx context.Context) {
	if isVersioned, ok := ctx.Value(versioningFlagKey{}).(*atomic.Bool); ok {
		isVersioned.Store(true)
	}
}
