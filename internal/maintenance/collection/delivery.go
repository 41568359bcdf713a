package collection

import (
	"context"

	"github.com/veltrane/packlog/internal/process/panicguard"
)

// deliverAfterEarlyExit posts the events that an incomplete collection may not have reached. They need only the log.
func (c *collection) deliverAfterEarlyExit(ctx context.Context) {
	if c.Policy.DryRun || c.Deliverer == nil || !c.Deliverer.SendsEvents(ctx, c.Repository.Name) {
		return
	}
	c.LogFailure(ctx, "delivery failed", c.Repository.Name, panicguard.Wrap(func() error {
		if len(c.DueMarkers) == 0 {
			return c.DeliverEvents(ctx, c.Repository, c.GetCollapsedState().Slot, c.scheduler.nextSweepAt)
		}
		_, err := c.Deliverer.CatchUp(ctx, c.Repository, c.GetCollapsedState().Slot) // The markers remain, and cause the next attempt.
		return err
	})())
}
