package repolog

import (
	"context"

	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const (
	// A follower probes every followInterval, from minPickupTime after its upload: no verdict comes sooner.
	followInterval       roundTrips = 0.5
	minPickupTime        roundTrips = 1
	maxOverlappingProbes            = 4
	// followProbeCount is the number of slots in each probe but the first: a combiner writes one per round trip.
	followProbeCount = 2
)

// followCombiner probes the next slots, and returns when the next probes are due. They
// overlap, so that a verdict arrives soon after it is written.
func (c *cooperator) followCombiner(ctx context.Context, waiting backlog) error {
	client := c.log.client
	ctxtime.SleepUntil(ctx, waiting.since.Add(client.toDuration(minPickupTime)))
	if len(c.probeResults) == maxOverlappingProbes {
		if err := <-c.probeResults[0]; err != nil {
			c.probeResults = nil
			return err
		}
		c.probeResults = c.probeResults[1:]
	}
	current, _ := c.log.reader.watchView()
	probeCounts := c.log.reader.planProbes(current)
	if len(probeCounts) == 0 {
		return c.log.reader.readNewerSlots(ctx)
	}
	probeCount := probeCounts[0]
	if len(c.probeResults) > 0 { // The earlier probes cover the older slots.
		probeCount = min(probeCount, followProbeCount)
	}
	result := make(chan error, 1)
	c.probeResults = append(c.probeResults, result)
	client.startTask(func(ctx context.Context) {
		_, err := c.log.reader.probeSlots(ctx, probeCount, 0)
		result <- err
	})
	ctxtime.Sleep(ctx, client.toDuration(followInterval))
	return nil
}
