package commitload

import (
	"os"
	"testing"
	"time"
)

var s3Quotas = storeModel{readQuota: 5500, writeQuota: 3500}

func TestOverloadAtFullSize(t *testing.T) {
	if os.Getenv("TEST_LONG") == "" {
		t.Skip("set TEST_LONG=1 to run the overload scenarios at S3's quotas")
	}
	checkCases(t, 1, []testCase{
		{"10,000 at once", scenario{store: s3Quotas, instanceCount: 50, pushCount: 10_000}, limits{}},
		{"10,000 large at once", scenario{store: s3Quotas, instanceCount: 50, pushCount: 10_000, hasLargeManifests: true}, limits{}},
		{"2,500 a second", scenario{store: s3Quotas, instanceCount: 20, pushCount: 15_000, spread: 6 * time.Second}, limits{}},
		{"1,000 a second among clones", scenario{store: s3Quotas, instanceCount: 20, pushCount: 10_000, spread: 10 * time.Second, cloneRate: 200, cloneReadCount: 50}, limits{}},
	})
}

// smallQuotas is a tenth of S3's, so that overload takes few pushes.
var smallQuotas = storeModel{readQuota: 550, writeQuota: 350}

func TestOverloadDoesNotLowerTheDrainRate(t *testing.T) {
	checkCases(t, 1, []testCase{
		{"5 times the write quota", scenario{store: smallQuotas, instanceCount: 10, pushCount: 3500, spread: 2 * time.Second}, limits{}},
		{"5 times the read quota", scenario{store: storeModel{readQuota: 200}, instanceCount: 10, pushCount: 2000, spread: 2 * time.Second, hasLargeManifests: true}, limits{}},
		{"clones use the read quota", scenario{store: smallQuotas, instanceCount: 10, pushCount: 2000, spread: 10 * time.Second, cloneRate: 50, cloneReadCount: 20}, limits{}},
		{"clients time out and retry", scenario{store: smallQuotas, instanceCount: 10, pushCount: 3500, spread: 2 * time.Second, timeout: 2 * time.Second, retryCount: 20}, limits{}},
		{"30 s of outage", scenario{store: storeModel{readQuota: 550, writeQuota: 350, outage: interval{time.Second, 31 * time.Second}}, instanceCount: 10, pushCount: 3000, spread: 31 * time.Second, retryCount: 20}, limits{}},
	})
}
