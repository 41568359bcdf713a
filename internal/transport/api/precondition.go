package api

import (
	"context"
	"net/http"
	"time"
)

// recordArrival sets the precondition of a write whose body has not been read yet.
func (c *call) recordArrival() {
	if exchange, found := c.response.(interface{ GetPauseStart() time.Time }); found {
		c.precondition.PausedAt = exchange.GetPauseStart()
	}
	if c.repo == nil { // The body names the repository.
		c.precondition.ArrivedAt = time.Now()
		return
	}
	c.precondition = c.repo.Committer.Observe(c.ctx, c.precondition)
	if c.request.Method != http.MethodDelete {
		c.request.Body = c.precondition.WatchBody(c.request.Body)
	}
}

// newAccessCheck returns confirmAccess for work that may outlast the call, and must not keep it in memory.
func (c *call) newAccessCheck() func(context.Context) error {
	revocations, grant := c.Revocations, c.grant
	return func(ctx context.Context) error { return revocations.FinishCheck(ctx, grant) }
}
