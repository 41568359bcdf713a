package bench

import (
	"context"
	"time"
)

// TrafficOptions adds the other traffic of a busy repository to a workload's pushes.
type TrafficOptions struct {
	MainRate       float64 `help:"Push this many commits per second to the default branch during the run, one at a time." placeholder:"RATE"`
	CheckoutRate   float64 `help:"Sparse checkouts per second: a blobless depth-1 clone, and the lazy fetch of one directory." placeholder:"RATE"`
	FetchPushes    bool    `help:"Fetch each pushed branch at once, on another instance or through the balancer." xor:"push-client"`
	RealisticSizes bool    `help:"Draw push sizes from a log-normal distribution with a median of 20 KiB and a p99 of 3 MiB."`
}

// configureFixture must precede the creation of f's agents.
func (o TrafficOptions) configureFixture(f *fixture) {
	f.fetchesPushes, f.hasRealisticSizes = o.FetchPushes, o.RealisticSizes
	if o.CheckoutRate > 0 {
		f.warmUpKind = sparseClone
	}
}

// prepareLoad returns the load that advances the default branch of the imported f and checks it out for duration.
func (o TrafficOptions) prepareLoad(ctx context.Context, h *Harness, f *fixture, duration time.Duration) loadFunc {
	loads := []loadFunc{h.prepareCheckouts(ctx, f, o.CheckoutRate, duration)}
	if o.MainRate > 0 {
		loads = append(loads, f.prepareMainUpdates(ctx, o.MainRate, duration))
	}
	return func(results *recorder) { runLoads(results, loads...) }
}
