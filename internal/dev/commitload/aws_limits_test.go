package commitload

import (
	"testing"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
)

// With the default profile, a combiner reads the uploads at the start of a burst, which dominates these cases.
func TestCombinerOnAWSReadsNoUploadWhoseManifestIsInItsKey(t *testing.T) {
	aws := objstore.AWSProfile
	checkCases(t, []testCase{
		{"burst among clones", long, newBurst(storeModel{profile: aws}), limits{uploadReads: 0.01, listedKeys: 50, cost: 33, seedCount: 2}},
		{"300 in 2 s", long, scenario{store: storeModel{profile: aws}, instanceCount: 200, pushCount: 300, spread: 2 * time.Second}, limits{commitP99: 5, cost: 28, seedCount: 2}},
		{"300 at once", long, scenario{store: storeModel{profile: aws}, instanceCount: 200, pushCount: 300}, limits{commitP99: 7.5, seedCount: 2}},
		{"0.2 a second", long, scenario{store: storeModel{profile: aws}, instanceCount: 200, pushCount: 100, spread: 500 * time.Second}, limits{commitP99: 4.5, seedCount: 14}},
		{"GET 300, PUT 300, LIST 300", long, newBurst(storeModel{profile: aws, latency: newUniformLatency(300, 300, 300)}), limits{commitP99: 31, seedCount: 8}},
		{"manifest reads take 0.5 s", short, scenario{instanceCount: 100, pushCount: 300, spread: time.Second, hasLargeManifests: true, store: storeModel{profile: aws, uploadReadDelay: 500 * time.Millisecond}}, limits{uploadReads: 5, commitP99: 22}},
		{"clones saturate the instances", long, scenario{store: storeModel{profile: aws, uploadReadServiceTime: 5 * time.Millisecond}, instanceCount: 10, pushCount: 3000, spread: 3 * time.Second, cloneRate: 200, cloneReadCount: 20}, limits{commitP99: 8, writes: 1.1}},
	})
}
