package commitload

import (
	"testing"
	"time"
)

// The first syncs exceed the quota twofold, which starts admission control. The tail holds the latencies of the listings.
func TestBriefThrottlingOfRefListingsDelaysNoRequestBySeconds(t *testing.T) {
	load := scenario{store: storeModel{logReadQuota: 4000}, instanceCount: 200, pushCount: 150, spread: 5 * time.Second, listingRate: 2000, awaitsAdmission: true}
	checkCases(t, []testCase{{"2,000 a second", long, load, limits{p99: 20, tailP99: 10, seedCount: 3}}})
}
