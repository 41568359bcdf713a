package merge

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// slowInstanceDelay is the additional wait of a slow instance's call for the batch of another, and the additional time for its own attempt before a lease.
const slowInstanceDelay = 1500 * time.Millisecond

// slowRequestOffset is added to the time in the key of a slow instance's request. The calls that
// start within that time precede it in the queue, so they do not wait for its batch, and merge it in theirs.
const slowRequestOffset = 2 * slowInstanceDelay

// announceRequest stores the call's request in the queue.
func (c *queuedCall) announceRequest(ctx context.Context) error {
	if !c.target.repo.Log.Runtime.Speed.IsSlow() {
		return c.queue.storeRequest(ctx, c.own)
	}
	header := c.own.MergeRequestHeader
	header.CreatedAt = repostate.NewTimestamp(header.CreatedAt.ToTime().Add(slowRequestOffset))
	c.slowKey = c.queue.getKey(header)
	return c.queue.store.Put(ctx, c.slowKey, objstore.NewBody(c.own.Encode()))
}

// deleteSlowRequest deletes the key that no batch derives from the request.
func (c *queuedCall) deleteSlowRequest(ctx context.Context) {
	if c.slowKey != "" {
		deleteKeys(ctx, c.queue.store, c.slowKey)
	}
}

// getSlowInstanceDelay returns how much longer the call waits for the batch of another.
func (c *queuedCall) getSlowInstanceDelay() time.Duration {
	if c.slowKey != "" {
		return slowInstanceDelay
	}
	return 0
}
