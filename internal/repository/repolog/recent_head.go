package repolog

import "context"

// ReadRecentHead returns the slot with which a request that arrives now would first be submitted.
// It sends no store request that such a request does not need too.
func (r *Reader) ReadRecentHead(ctx context.Context) (uint64, error) { return r.getRecentHead(ctx) }
