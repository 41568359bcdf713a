package commitload

import (
	"testing"
	"time"
)

// newBurst returns the main job on store: 300 pushes in 2 s on 200 cold instances, among 200 clones a second.
func newBurst(store storeModel) scenario {
	return scenario{store: store, instanceCount: 200, pushCount: 300, spread: 2 * time.Second, isCold: true, cloneRate: 200}
}

func newSteadyLoad(pushCount int, spread time.Duration) scenario {
	return scenario{instanceCount: 200, pushCount: pushCount, spread: spread}
}

func TestLatencyAndCostAtEachRate(t *testing.T) {
	checkCases(t, 3, []testCase{
		{"main job", newBurst(storeModel{}), limits{}},
		{"300 in 2 s", newSteadyLoad(300, 2*time.Second), limits{}},
		{"300 at once", newSteadyLoad(300, 0), limits{}},
		{"second burst", scenario{instanceCount: 200, pushCount: 300, tailPushCount: 300, tail: interval{10 * time.Second, 12 * time.Second}}, limits{}},
		{"0.2 a second", newSteadyLoad(100, 500*time.Second), limits{}},
		{"2 a second", newSteadyLoad(200, 100*time.Second), limits{}},
		{"10 a second", newSteadyLoad(300, 30*time.Second), limits{}},
		{"40 a second", newSteadyLoad(300, 7500*time.Millisecond), limits{}},
	})
}

func TestBurstOnAsymmetricStores(t *testing.T) {
	checkCases(t, 1, []testCase{
		{"s3", newBurst(storeModel{latency: drawS3Latency}), limits{}},
		{"GET 2, PUT 2, LIST 2", newBurst(storeModel{latency: newUniformLatency(2, 2, 2)}), limits{}},
		{"GET 15, PUT 100, LIST 50", newBurst(storeModel{latency: newUniformLatency(15, 100, 50)}), limits{}},
		{"GET 2, PUT 300, LIST 2", newBurst(storeModel{latency: newUniformLatency(2, 300, 2)}), limits{}},
		{"GET 2, PUT 2, LIST 300", newBurst(storeModel{latency: newUniformLatency(2, 2, 300)}), limits{}},
		{"GET 300, PUT 2, LIST 2", newBurst(storeModel{latency: newUniformLatency(300, 2, 2)}), limits{}},
		{"GET 300, PUT 300, LIST 300", newBurst(storeModel{latency: newUniformLatency(300, 300, 300)}), limits{}},
		{"1% slow", newBurst(storeModel{slowFraction: 0.01}), limits{}},
	})
}

func TestFailedOrSlowCombinerIsReplaced(t *testing.T) {
	checkCases(t, 1, []testCase{
		{"crash", scenario{instanceCount: 100, pushCount: 200, spread: 2 * time.Second, faultAt: time.Second}, limits{slotCount: 60}},
		{"crash while pacing", scenario{instanceCount: 20, pushCount: 1500, spread: 1500 * time.Millisecond, faultAt: time.Second}, limits{listedKeys: 25}},
		{"10 times slower", scenario{instanceCount: 100, pushCount: 500, spread: 5 * time.Second, faultAt: time.Second, slowdown: 10}, limits{}},
		{"10 times slower while pacing", scenario{instanceCount: 20, pushCount: 3000, spread: 5 * time.Second, faultAt: time.Second, slowdown: 10}, limits{}},
	})
}

func TestSlowListingsAndManifestReads(t *testing.T) {
	checkCases(t, 1, []testCase{
		{"serial listings", scenario{instanceCount: 100, pushCount: 200, spread: 4 * time.Second, store: storeModel{listingServiceTime: 60 * time.Millisecond}}, limits{uploadListings: 1}},
		{"serial keys, at once", scenario{instanceCount: 200, pushCount: 300, store: storeModel{keyServiceTime: 45 * time.Microsecond}}, limits{listedKeys: 100}},
		{"serial keys, 400 a second", scenario{instanceCount: 20, pushCount: 2000, spread: 5 * time.Second, store: storeModel{keyServiceTime: 45 * time.Microsecond}}, limits{}},
		{"listings take 2 s", scenario{instanceCount: 50, pushCount: 1000, spread: 20 * time.Second, store: storeModel{listingDelay: 2 * time.Second}}, limits{}},
		{"manifest reads take 0.5 s", scenario{instanceCount: 100, pushCount: 300, spread: time.Second, hasLargeManifests: true, store: storeModel{uploadReadDelay: 500 * time.Millisecond}}, limits{uploadReads: 5}},
	})
}
