package commitload

import (
	"cmp"
	"os"
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
)

// limits holds what a scenario may not exceed. Zero means no limit.
type limits struct {
	// Latencies are in round trips.
	p99, commitP99, tailP99 float64
	drainSeconds            float64
	// Requests are per push, and cost is in dollars per million pushes.
	writes, reads, uploadListings, uploadReads, listedKeys, cost float64
	// slotCount is per run.
	slotCount float64
	// unmeasuredCount is the pushes of one run that used a faulty instance.
	unmeasuredCount float64
}

// The long cases run only with TEST_LONG=1.
const short, long = false, true

type testCase struct {
	name   string
	isLong bool
	scenario
	limits
}

// TestMain uses one thread, because the order of simultaneous goroutines would otherwise keep a seed from replaying.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	os.Exit(m.Run())
}

// getSeedCount returns the number of runs whose results a test pools.
func getSeedCount(defaultCount int) int {
	count, _ := strconv.Atoi(os.Getenv("COMMITLOAD_SEEDS"))
	return cmp.Or(count, defaultCount)
}

// checkCases runs each case with the seeds from 1, logs a row of figures, and checks the limits.
func checkCases(t *testing.T, defaultSeedCount int, cases []testCase) {
	t.Logf("%-34s%s", "", tableHeader)
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			if test.isLong && os.Getenv("TEST_LONG") == "" {
				t.Skip("set TEST_LONG=1 to run it")
			}
			var sum result
			seedCount := getSeedCount(defaultSeedCount)
			for seed := range seedCount {
				sum.add(test.run(t, uint64(seed+1)))
			}
			t.Logf("%-34s%s", test.name, sum.formatRow(seedCount))
			test.checkResult(t, &sum, seedCount)
		})
	}
}

func (l limits) checkResult(t *testing.T, sum *result, runCount int) {
	checkLimit := func(name string, actual, limit float64) {
		if limit > 0 {
			assert.Less(t, actual, limit, name)
		}
	}
	assert.Zero(t, sum.failureCount, "failed pushes")
	assert.Zero(t, sum.emptySlotCount, "empty slots")
	checkLimit("p99", getPercentile(sum.latencies, 99), l.p99)
	checkLimit("p99 from the upload", getPercentile(sum.commitLatencies, 99), l.commitP99)
	checkLimit("p99 of the tail", getPercentile(sum.tailLatencies, 99), l.tailP99)
	checkLimit("seconds to drain", sum.drainTime.Seconds(), l.drainSeconds)
	checkLimit("writes", sum.getPerPush(sum.writes), l.writes)
	checkLimit("reads", sum.getPerPush(sum.reads), l.reads)
	checkLimit("listings of uploads", sum.getPerPush(sum.uploadListings), l.uploadListings)
	checkLimit("reads of uploads", sum.getPerPush(sum.uploadReads), l.uploadReads)
	checkLimit("listed uploads", sum.getPerPush(sum.listedKeys), l.listedKeys)
	checkLimit("cost", sum.getCost(), l.cost)
	checkLimit("pushes on faulty instances", float64(sum.pushCount-len(sum.latencies)-len(sum.tailLatencies))/float64(runCount), l.unmeasuredCount)
	checkLimit("slots", float64(sum.slotCount)/float64(runCount), l.slotCount)
}
