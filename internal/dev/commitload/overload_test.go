package commitload

import (
	"testing"
	"time"
)

var s3Quotas = storeModel{readQuota: 5500, writeQuota: 3500}

func TestOverloadAtFullSize(t *testing.T) {
	checkCases(t, 1, []testCase{
		{"10,000 at once", long, scenario{store: s3Quotas, instanceCount: 50, pushCount: 10_000}, limits{drainSeconds: 5, writes: 2.5}},
		{"10,000 large at once", long, scenario{store: s3Quotas, instanceCount: 50, pushCount: 10_000, hasLargeManifests: true}, limits{drainSeconds: 10, writes: 2.5}},
		{"2,500 a second", long, scenario{store: s3Quotas, instanceCount: 20, pushCount: 15_000, spread: 6 * time.Second}, limits{p99: 12, writes: 1.1}},
		{"1,000 a second among clones", long, scenario{store: s3Quotas, instanceCount: 20, pushCount: 10_000, spread: 10 * time.Second, cloneRate: 200, cloneReadCount: 50}, limits{p99: 18, writes: 1.1}},
	})
}

// smallQuotas is a tenth of S3's, so that overload takes few pushes.
var smallQuotas = storeModel{readQuota: 550, writeQuota: 350}

func TestOverloadDoesNotLowerTheDrainRate(t *testing.T) {
	checkCases(t, 1, []testCase{
		{"5 times the write quota", short, scenario{store: smallQuotas, instanceCount: 10, pushCount: 3500, spread: 2 * time.Second, tailPushCount: 100, tail: interval{12 * time.Second, 15 * time.Second}}, limits{drainSeconds: 12.5, writes: 1.4, tailP99: 10}},
		{"5 times the read quota", short, scenario{store: storeModel{readQuota: 200}, instanceCount: 10, pushCount: 2000, spread: 2 * time.Second, hasLargeManifests: true}, limits{drainSeconds: 12.5, writes: 1.1}},
		{"5 times a combiner's read rate", long, scenario{store: storeModel{uploadReadServiceTime: 5 * time.Millisecond}, instanceCount: 10, pushCount: 4000, spread: 4 * time.Second, hasLargeManifests: true}, limits{drainSeconds: 25, writes: 1.1}},
		{"clones saturate the instances", long, scenario{store: storeModel{uploadReadServiceTime: 5 * time.Millisecond}, instanceCount: 10, pushCount: 3000, spread: 3 * time.Second, cloneRate: 200, cloneReadCount: 20}, limits{commitP99: 8, writes: 1.1}},
		{"clones use the read quota", long, scenario{store: smallQuotas, instanceCount: 10, pushCount: 2000, spread: 10 * time.Second, cloneRate: 50, cloneReadCount: 20}, limits{drainSeconds: 12.5, writes: 1.3}},
		{"clients time out and retry", long, scenario{store: smallQuotas, instanceCount: 10, pushCount: 3500, spread: 2 * time.Second, timeout: 2 * time.Second, retryCount: 20}, limits{drainSeconds: 15, writes: 2}},
		{"30 s of outage", long, scenario{store: storeModel{readQuota: 550, writeQuota: 350, outage: interval{time.Second, 31 * time.Second}}, instanceCount: 10, pushCount: 3000, spread: 31 * time.Second, retryCount: 20}, limits{drainSeconds: 43, writes: 2}},
	})
}
