package objstore_test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/objstore"
)

// measureBrownOut sends 200 reads per second, of whose attempts slowShare take 0.3 to 1 s and the others 30 to 80 ms.
func measureBrownOut(t *testing.T, slowShare float64) (p99 time.Duration, hedgesPerRead float64) {
	const warmUpCount, readCount = 200, 2000
	random, script := rand.New(rand.NewPCG(1, 1)), make([]attempt, 5*readCount)
	for index := range script {
		script[index].latency = time.Duration(30e6 + random.Int64N(50e6))
		if index >= warmUpCount && random.Float64() < slowShare {
			script[index].latency = time.Duration(300e6 + random.Int64N(700e6))
		}
	}
	synctest.Test(t, func(t *testing.T) {
		store, latencies := newHedgeFixture(t, script...), make([]time.Duration, warmUpCount+readCount)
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
		p99, hedgesPerRead = slices.Sorted(slices.Values(latencies[warmUpCount:]))[readCount*99/100], float64(store.hedgeCount)/readCount
	})
	t.Logf("slow share %g: p99 %s, %.2f hedges per read", slowShare, p99, hedgesPerRead)
	return p99, hedgesPerRead
}

func TestHedgesThatWinOutlastABrownOut(t *testing.T) {
	p99, hedgesPerRead := measureBrownOut(t, 0.2)
	assert.Less(t, p99, 350*time.Millisecond)
	assert.Less(t, hedgesPerRead, 0.3)
}

func TestHedgesStayBoundedWhenMostRequestsAreSlow(t *testing.T) {
	for _, slowShare := range []float64{0.35, 0.5, 0.8} {
		_, hedgesPerRead := measureBrownOut(t, slowShare)
		assert.Less(t, hedgesPerRead, 0.4)
	}
}

func TestOnlyOutliersLeaveTheHedgeDelayUnchanged(t *testing.T) {
	for slowLatency, expectedDelay := range map[time.Duration]time.Duration{4 * usualLatency: 5 * usualLatency, 4*usualLatency + 1: usualLatency * 5 / 4} {
		synctest.Test(t, func(t *testing.T) {
			store := newHedgeFixture(t, slices.Repeat([]attempt{{latency: slowLatency}, {latency: usualLatency}, {latency: usualLatency}}, 24)...)
			for range len(store.script) {
				_, _ = measureGet(objstore.DisableHedging(t.Context()), store)
			}
			store.script = []attempt{{latency: time.Minute}}
			latency, _ := measureGet(t.Context(), store)
			assert.Equal(t, expectedDelay+usualLatency, latency)
		})
	}
}
