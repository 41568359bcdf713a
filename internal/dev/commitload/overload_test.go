package commitload

import (
	"testing"
	"time"
)

var s3Quotas = storeModel{readQuota: 5500, writeQuota: 3500}

func TestOverloadAtFullSize(t *testing.T) {
	checkCases(t, []testCase{
		{"10,000 at once", long, scenario{store: s3Quotas, instanceCount: 50, pushCount: 10_000}, limits{drainSeconds: 5, writes: 2.5}},
		{"10,000 large at once", long, scenario{store: s3Quotas, instanceCount: 50, pushCount: 10_000, hasLargeManifests: true}, limits{drainSeconds: 10, writes: 2.5}},
		{"2,500 a second", long, scenario{store: s3Quotas, instanceCount: 20, pushCount: 15_000, spread: 6 * time.Second}, limits{p99: 12, writes: 1.1}},
		{"1,000 a second among clones", long, scenario{store: s3Quotas, instanceCount: 20, pushCount: 10_000, spread: 10 * time.Second, cloneRate: 200, cloneReadCount: 50}, limits{p99: 18, writes: 1.1}},
	})
}

// smallQuotas is a tenth of S3's, so that overload takes few pushes.
var smallQuotas = storeModel{readQuota: 550, writeQuota: 350}

func TestOverloadDoesNotLowerTheDrainRate(t *testing.T) {
	checkCases(t, []testCase{
		{"5 times the write quota", short, scenario{store: smallQuotas, instanceCount: 10, pushCount: 3500, spread: 2 * time.Second, tailPushCount: 100, tail: interval{12 * time.Second, 15 * time.Second}}, limits{drainSeconds: 12.5, writes: 1.4, tailP99: 10}},
		{"5 times the read quota", short, scenario{store: storeModel{readQuota: 200}, instanceCount: 10, pushCount: 2000, spread: 2 * time.Second, hasLargeManifests: true}, limits{drainSeconds: 12.5, writes: 1.1}},
		{"5 times a combiner's read rate", long, scenario{store: storeModel{uploadReadServiceTime: 5 * time.Millisecond}, instanceCount: 10, pushCount: 4000, spread: 4 * time.Second, hasLargeManifests: true}, limits{drainSeconds: 25, writes: 1.1}},
		{"clones saturate the instances", long, scenario{store: storeModel{uploadReadServiceTime: 5 * time.Millisecond}, instanceCount: 10, pushCount: 3000, spread: 3 * time.Second, cloneRate: 200, cloneReadCount: 20}, limits{commitP50: 4.3, commitP99: 26.5, writes: 1.1, seedCount: 8}},
		{"clones use the read quota", long, scenario{store: smallQuotas, instanceCount: 10, pushCount: 2000, spread: 10 * time.Second, cloneRate: 50, cloneReadCount: 20}, limits{drainSeconds: 12.5, writes: 1.3}},
		{"clients time out and retry", long, scenario{store: smallQuotas, instanceCount: 10, pushCount: 3500, spread: 2 * time.Second, timeout: 2 * time.Second, retryCount: 20}, limits{drainSeconds: 15, writes: 2}},
		{"30 s of outage", long, scenario{store: storeModel{readQuota: 550, writeQuota: 350, outage: interval{time.Second, 31 * time.Second}}, instanceCount: 10, pushCount: 3000, spread: 31 * time.Second, retryCount: 20}, limits{drainSeconds: 43, writes: 2}},
	})
}

// Each case offers five times the rate of one prefix for 3 s, and adds one trigger of a collapse, which lasts through the recovery.
func TestEveryTriggerKeepsGoodputAndRecovers(t *testing.T) {
	newCase := func(name string, peakRate int, addTrigger func(c *testCase)) testCase {
		test := testCase{
			name, long, scenario{store: smallQuotas, instanceCount: 10, pushCount: 5 * peakRate * 3, spread: 3 * time.Second, measuresRecovery: true},
			limits{peakRate: float64(peakRate), tailP99: 10, memoryKiB: 40},
		}
		addTrigger(&test)
		return test
	}
	checkCases(t, []testCase{
		newCase("throttled writes", 350, func(*testCase) {}),
		newCase("throttled reads", 200, func(c *testCase) { c.store.readQuota, c.hasLargeManifests = 200, true }),
		newCase("30 s of outage", 350, func(c *testCase) { c.store.outage, c.retryCount = interval{time.Second, 31 * time.Second}, 20 }),
		// Without a backlog the p99 is 55 R. The load lasts twice as long, so that this latency is a small part of the drain.
		newCase("listings take 2 s", 350, func(c *testCase) {
			c.store.listingDelay, c.tailP99, c.pushCount, c.spread = 2*time.Second, 80, 2*c.pushCount, 2*c.spread
		}),
		newCase("serial listings", 350, func(c *testCase) { c.store.listingServiceTime = 20 * time.Millisecond }),
		newCase("serial keys", 350, func(c *testCase) { c.store.keyServiceTime = 200 * time.Microsecond }),
		// slow_recovery_test.go checks the recovery, which exceeds recoveryTime for a few seeds.
		newCase("serial keys at their capacity", 350, func(c *testCase) {
			c.store.keyServiceTime, c.measuresRecovery, c.limits = 400*time.Microsecond, false, limits{peakRate: c.peakRate, seedCount: 8}
		}),
		newCase("combiner on a slow link", 350, func(c *testCase) { c.faultAt, c.slowdown = time.Second, 10 }),
		newCase("combiner short of CPU", 350, func(c *testCase) { c.faultAt, c.starvesCombiner = time.Second, true }),
		newCase("clones saturate the instances", 350, func(c *testCase) {
			c.store.uploadReadServiceTime, c.cloneRate, c.cloneReadCount = 20*time.Millisecond, 100, 20
		}),
		newCase("clients time out and retry", 350, func(c *testCase) { c.timeout, c.retryCount = 2*time.Second, 20 }),
	})
}
