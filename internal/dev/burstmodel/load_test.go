package burstmodel

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/git/object"
)

// load is an open-loop workload. Its agents push in turn, each to its own branch.
type load struct {
	agentCount, pushCount int
	pushWindow            time.Duration
	// Of the clones, 70% have depth 1.
	cloneCount  int
	cloneWindow time.Duration
}

// latencies holds the durations of each kind of operation, in round trips.
type latencies struct {
	mutex   sync.Mutex
	samples map[string][]float64
}

func (l *latencies) addSample(operation string, duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples[operation] = append(l.samples[operation], float64(duration)/float64(roundTrip))
}

func (l *latencies) getPercentile(operation string, percent int) float64 {
	sorted := slices.Sorted(slices.Values(l.samples[operation]))
	return sorted[(percent*len(sorted)+99)/100-1]
}

func drawArrivals(random *rand.Rand, count int, window time.Duration) []time.Time {
	arrivals := make([]time.Time, count)
	for index := range arrivals {
		arrivals[index] = time.Now().Add(drawDuration(random, window))
	}
	slices.SortFunc(arrivals, time.Time.Compare)
	return arrivals
}

func (c *cluster) runLoad(offered load) *latencies {
	results := &latencies{samples: map[string][]float64{}}
	var clients sync.WaitGroup
	arrivalsByAgent := make([][]time.Time, offered.agentCount)
	for index, arrival := range drawArrivals(newRandom("pushes"), offered.pushCount, offered.pushWindow) {
		arrivalsByAgent[index%offered.agentCount] = append(arrivalsByAgent[index%offered.agentCount], arrival)
	}
	for index, arrivals := range arrivalsByAgent {
		clients.Go(func() { c.runAgent(fmt.Sprint("agent-", index), arrivals, results) })
	}
	for index, arrival := range drawArrivals(newRandom("clones"), offered.cloneCount, offered.cloneWindow) {
		clients.Go(func() {
			operation := "depth 1"
			if index%10 >= 7 {
				operation = "full clone"
			}
			time.Sleep(time.Until(arrival))
			c.clone(newRandom("clone", index), operation == "depth 1")
			results.addSample(operation, time.Since(arrival))
		})
	}
	clients.Wait()
	for _, operation := range slices.Sorted(maps.Keys(results.samples)) {
		c.t.Logf("%14s: p50 %.2f R, p90 %.2f R, p99 %.2f R", operation,
			results.getPercentile(operation, 50), results.getPercentile(operation, 90), results.getPercentile(operation, 99))
	}
	c.t.Log(c.store.sumTraffic("get").requestCount, "GETs", c.store)
	return results
}

func (c *cluster) runAgent(name string, arrivals []time.Time, results *latencies) {
	agent, version := c.repository.NewAgent(1, name), c.repository.GetHeadVersion()
	agent.AssetSize = c.assetSize
	random := newRandom(name)
	var previousID object.ID
	for _, arrival := range arrivals {
		time.Sleep(time.Until(arrival))
		push, err := agent.CreateCommit(version)
		assert.NoError(c.t, err)
		c.advertisePush(random)
		results.addSample("advertisement", time.Since(arrival))
		receiver, _ := c.pickNode(random)
		postedAt := time.Now()
		validation := c.sendPush(receiver, push.GetRequest(agent.GetBranch(), previousID))
		results.addSample("validation", validation)
		results.addSample("commit", time.Since(postedAt)-validation)
		results.addSample("push", time.Since(arrival))
		version, previousID = push.Version, push.ID
	}
}
