package commitload

import (
	"testing"
	"time"
)

// newBusyBucket returns 200 pushes a second for duration, to 30 repositories whose reads share bucketReadQuota.
func newBusyBucket(bucketReadQuota int, duration time.Duration) scenario {
	return scenario{
		store: storeModel{bucketReadQuota: bucketReadQuota}, instanceCount: 200, isCold: true, awaitsAdmission: true,
		otherRepositoryCount: 29, pushCount: int(200 * duration.Seconds()), spread: duration,
	}
}

// Without a quota, the load sends about 4,000 reads and listings a second. See journal/reads-at-the-quota.md.
func TestSmallOverloadOfABucketCostsASmallWait(t *testing.T) {
	checkCases(t, []testCase{
		{"no quota", long, newBusyBucket(0, 10*time.Second), limits{p99: 9, reads: 18.5}},
		{"1.1 times the quota", long, newBusyBucket(3700, 15*time.Second), limits{p99: 11, reads: 16}},
	})
}
