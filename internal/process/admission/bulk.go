package admission

import (
	"context"
	"time"
)

// maxBulkAge is the age up to which bulk work yields. It bounds what one request
// loses if a burst never ends, or if unrelated programs saturate the machine.
const maxBulkAge = 10 * time.Second

// Bulk describes work of priority Low that takes seconds in any case. It also yields to the other
// processes that share the machine's cores and the store's links: see journal/large-clone-pacing.md.
type Bulk struct {
	StartedAt time.Time
	// HasBurst reports whether pushes are in progress, on any instance.
	HasBurst func() bool
	// IsSmall means that the work is short, so it yields only on a congested link to the store.
	IsSmall bool
}

type bulkKey struct{}

// WithBulk returns a context for bulk work. That excludes the shared work of a Promotion.
func WithBulk(ctx context.Context, bulk Bulk) context.Context {
	return context.WithValue(ctx, bulkKey{}, bulk)
}

// IsPaced reports whether ctx's work should make its large store reads one at a time, and pause on a busy machine.
func IsPaced(ctx context.Context) bool {
	bulk, _ := ctx.Value(bulkKey{}).(Bulk)
	return !bulk.IsSmall && YieldsToPushes(ctx)
}

// YieldsToPushes reports whether ctx's work should leave a congested link to the pushes that are in progress.
func YieldsToPushes(ctx context.Context) bool {
	bulk, isFound := ctx.Value(bulkKey{}).(Bulk)
	return isFound && getClass(ctx).promoted == nil && time.Since(bulk.StartedAt) < maxBulkAge && bulk.HasBurst()
}
