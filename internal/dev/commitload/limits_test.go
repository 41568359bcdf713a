package commitload

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/replay"
)

// limits holds what a scenario may not exceed. Zero means no limit.
type limits struct {
	// Latencies are in round trips.
	p99, commitP50, commitP99, tailP99 float64
	drainSeconds                       float64
	// peakRate is the most pushes a second that the store admits. Goodput must reach minGoodputShare of it.
	peakRate float64
	// memoryKiB is the peak of the heap and the stacks per push, the store's copy included.
	memoryKiB float64
	// Requests are per push, and cost is in dollars per million pushes.
	writes, reads, uploadListings, uploadReads, listedKeys, cost float64
	// slotCount is per run.
	slotCount float64
	// emptySlotCount is per run too. Zero admits none.
	emptySlotCount int
	// unmeasuredCount is the pushes of one run that used a faulty instance.
	unmeasuredCount float64
	// seedCount runs are pooled, or one if it is 0. It puts each limit 4 standard deviations or more above its figure.
	seedCount int
}

const minGoodputShare = 0.8

// The long cases run only with TEST_LONG=1.
const short, long = false, true

type testCase struct {
	name   string
	isLong bool
	scenario
	limits
}

func getCountVariable(t *testing.T, name string, defaultCount int) int {
	count, err := strconv.Atoi(cmp.Or(os.Getenv(name), strconv.Itoa(defaultCount)))
	require.NoError(t, err, name)
	require.Positive(t, count, name)
	return count
}

// checkCases checks the limits of each case on the pooled runs of its seeds, and logs a row of figures.
// COMMITLOAD_SEEDS replaces the number of those, and COMMITLOAD_REPETITIONS repeats the check on the following seeds.
func checkCases(t *testing.T, cases []testCase) {
	t.Parallel()
	for _, test := range cases {
		seedCount := getCountVariable(t, "COMMITLOAD_SEEDS", max(1, test.seedCount))
		if replay.HasRandomScheduler { // No limit is checked, so more seeds would only take time.
			seedCount = min(seedCount, 2)
		}
		for repetition := range getCountVariable(t, "COMMITLOAD_REPETITIONS", 1) {
			firstSeed := 1 + repetition*seedCount
			t.Run(fmt.Sprintf("%s/seed %d", test.name, firstSeed), func(t *testing.T) { test.checkSeeds(t, firstSeed, seedCount) })
		}
	}
}

// checkSeeds runs a single seed in a process of its own, where it replays. Pooled figures are stable without that.
func (c testCase) checkSeeds(t *testing.T, firstSeed, seedCount int) {
	if c.isLong && os.Getenv("TEST_LONG") == "" {
		t.Skip("set TEST_LONG=1 to run it")
	}
	if seedCount == 1 {
		c.controlsGarbageCollection = true
		replay.RunTest(t, func(t *testing.T) { c.checkResults(t, c.run(t, uint64(firstSeed))) })
		return
	}
	t.Parallel()
	results := make([]result, seedCount)
	t.Cleanup(func() { c.checkResults(t, results...) }) // It runs after the parallel subtests.
	for index := range results {
		t.Run(strconv.Itoa(firstSeed+index), func(t *testing.T) {
			t.Parallel()
			results[index] = c.run(t, uint64(firstSeed+index))
		})
	}
}

func (l limits) checkResults(t *testing.T, results ...result) {
	sum, runCount := result{}, len(results)
	for _, other := range results {
		sum.add(other)
	}
	t.Logf("\n%s\n%s", tableHeader, sum.formatRow(runCount))
	checkLimit := func(name string, actual, limit float64) {
		if limit > 0 {
			t.Logf("%s: %.4g, limit %g", name, actual, limit)
			assert.Less(t, actual, limit, name)
		}
	}
	assert.Zero(t, sum.failureCount, "failed pushes")
	assert.LessOrEqual(t, sum.emptySlotCount, l.emptySlotCount*runCount, "empty slots")
	if replay.HasRandomScheduler {
		return // Each run would be a new sample. The run without the race detector checks the limits.
	}
	checkLimit("p99", getPercentile(sum.latencies, 99), l.p99)
	checkLimit("p50 from the upload", getPercentile(sum.commitLatencies, 50), l.commitP50)
	checkLimit("p99 from the upload", getPercentile(sum.commitLatencies, 99), l.commitP99)
	checkLimit("p99 of the tail", getPercentile(sum.tailLatencies, 99), l.tailP99)
	checkLimit("seconds to drain", sum.drainTime.Seconds(), l.drainSeconds)
	if l.peakRate > 0 {
		checkLimit("peak rate over goodput", l.peakRate*sum.drainSeconds/float64(sum.drainedCount), 1/minGoodputShare)
	}
	checkLimit("KiB per push", sum.getPerPush(sum.peakMemorySize)/1024, l.memoryKiB)
	checkLimit("writes", sum.getPerPush(sum.writes), l.writes)
	checkLimit("reads", sum.getPerPush(sum.reads), l.reads)
	checkLimit("listings of uploads", sum.getPerPush(sum.uploadListings), l.uploadListings)
	checkLimit("reads of uploads", sum.getPerPush(sum.uploadReads), l.uploadReads)
	checkLimit("listed uploads", sum.getPerPush(sum.listedKeys), l.listedKeys)
	checkLimit("cost", sum.getCost(), l.cost)
	checkLimit("pushes on faulty instances", float64(sum.pushCount-len(sum.latencies)-len(sum.tailLatencies))/float64(runCount), l.unmeasuredCount)
	checkLimit("slots", float64(sum.slotCount)/float64(runCount), l.slotCount)
}
