package objstore_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/objstore"
)

// measureSlowTail sends 200 reads per second. Their attempts have a log-normal latency with a median of 30 ms and the
// shape sigma, except for the fraction stalledShare, which take 2 s. It returns the latencies in ascending order.
func measureSlowTail(t *testing.T, sigma, stalledShare float64) []time.Duration {
	const warmUpCount, readCount = 2000, 10_000
	random, script := rand.New(rand.NewPCG(1, 1)), make([]attempt, 2*readCount)
	for index := range script {
		script[index].latency = time.Duration(30e6 * math.Exp(sigma*random.NormFloat64()))
		if random.Float64() < stalledShare {
			script[index].latency = 2 * time.Second
		}
	}
	latencies := make([]time.Duration, warmUpCount+readCount)
	synctest.Test(t, func(t *testing.T) {
		store := newHedgeFixture(t, script...)
		var reads sync.WaitGroup
		for index := range latencies {
			reads.Go(func() {
				startedAt := time.Now()
				_, err := store.Get(t.Context(), "key", objstore.Range{})
				assert.NoError(t, err)
				latencies[index] = time.Since(startedAt)
			})
			time.Sleep(5 * time.Millisecond)
		}
		reads.Wait()
		latencies = slices.Sorted(slices.Values(latencies[warmUpCount:]))
		t.Logf("sigma %g, stalled share %g: p99 %s, p99.9 %s, %.3f hedges per read",
			sigma, stalledShare, latencies[readCount*99/100], latencies[readCount*999/1000], float64(store.hedgeCount)/(warmUpCount+readCount))
	})
	return latencies
}

// Most hedges of the reads that are only a little slow lose. They must leave a budget for the reads that stall.
func TestStalledReadsAreHedgedBesideLosingHedges(t *testing.T) {
	for _, sigma := range []float64{0.3, 0.6, 1} {
		for _, stalledShare := range []float64{0, 0.005, 0.02} {
			latencies := measureSlowTail(t, sigma, stalledShare)
			assert.Less(t, latencies[len(latencies)*999/1000], 600*time.Millisecond, "sigma %g, stalled share %g", sigma, stalledShare)
		}
	}
}
