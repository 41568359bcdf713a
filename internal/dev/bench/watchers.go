package bench

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// Watchers measures pushes to a repository that many clients poll or follow.
type Watchers struct {
	Rate     float64       `help:"Pushes per second, each to a new branch." default:"30" positive:""`
	Duration time.Duration `help:"Length of each run." default:"15s" positive:""`
	Streams  int           `help:"Number of event streams in the first run; 0 omits that run." default:"3000"`
	Listings float64       `help:"Listings of one branch per second in the second run; 0 omits that run." default:"2000"`
}

// Run runs the workload.
func (w *Watchers) Run(ctx context.Context, h *Harness) error {
	h.options.Peer = false // The peer has no events.
	return h.runOnEachTarget(ctx, defaultInstanceCount, func(ctx context.Context, h *Harness, f *fixture) error {
		if w.Streams > 0 {
			if err := w.measureStreams(ctx, h, f); err != nil {
				return err
			}
		}
		if w.Listings > 0 {
			return w.measureListings(ctx, h, f)
		}
		return nil
	})
}

// prepareRun returns the agents of one run, and leaves the instances warm.
func (w *Watchers) prepareRun(ctx context.Context, h *Harness, f *fixture) ([]*agent, error) {
	agents, err := f.addAgents(ctx, max(getArrivalCount(w.Rate, w.Duration), 1))
	if err != nil {
		return nil, err
	}
	return agents, h.resetInstances(ctx, f, "", true)
}

// measurePushes measures the pushes of agents while watch runs.
func (w *Watchers) measurePushes(ctx context.Context, h *Harness, agents []*agent, label string, watch func(*recorder)) error {
	f, arrivals := agents[0].fixture, drawArrivals(h.newRandom(pushStream), len(agents), w.Duration)
	run, err := h.measureRun(ctx, f.server, fmt.Sprintf("%g pushes/s with %s", w.Rate, label), func(results *recorder) {
		var watchers sync.WaitGroup
		watchers.Go(func() { watch(results) })
		pushOnce(ctx, results, agents, arrivals)
		watchers.Wait()
	})
	if err != nil {
		return err
	}
	run.OfferedRate = w.Rate
	return h.finishRun(ctx, f, run)
}

func (w *Watchers) measureListings(ctx context.Context, h *Harness, f *fixture) error {
	agents, err := w.prepareRun(ctx, h, f)
	if err != nil {
		return err
	}
	arrivals := drawArrivals(h.newRandom(listingStream), getArrivalCount(w.Listings, w.Duration), w.Duration)
	return w.measurePushes(ctx, h, agents, fmt.Sprintf("%g listings/s", w.Listings), func(results *recorder) {
		runOpenLoop(ctx, results.startedAt, arrivals, func(index int, scheduledAt time.Time) {
			ctx, cancel := context.WithTimeout(ctx, f.timeout)
			defer cancel()
			// The push of about half a second ago is the most likely to be missed.
			agentIndex := max(index*len(agents)/len(arrivals)-int(w.Rate/2), 0)
			results.recordOperation("list one branch", scheduledAt, agents[agentIndex].checkVisibility(ctx, f.client))
		})
	})
}

func (w *Watchers) measureStreams(ctx context.Context, h *Harness, f *fixture) error {
	agents, err := w.prepareRun(ctx, h, f)
	if err != nil {
		return err
	}
	events, err := h.cluster.ListEvents(ctx, f.name)
	if err != nil {
		return err
	}
	lastSlot := events[len(events)-1].Slot
	return w.measurePushes(ctx, h, agents, fmt.Sprintf("%d event streams", w.Streams), func(results *recorder) {
		ctx, cancel := context.WithTimeout(ctx, w.Duration+f.timeout)
		defer cancel()
		runConcurrently(w.Streams, func(int) { results.recordFailure(f.followPushes(ctx, results, lastSlot, len(agents))) })
	})
}
