package commitload

import (
	"testing"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/repolog"
)

// newBurst returns a load on store of 300 pushes in 2 s on 200 cold instances, among 200 clones a second.
func newBurst(store storeModel) scenario {
	return scenario{store: store, instanceCount: 200, pushCount: 300, spread: 2 * time.Second, isCold: true, cloneRate: 200}
}

func newSteadyLoad(pushCount int, spread time.Duration) scenario {
	return scenario{instanceCount: 200, pushCount: pushCount, spread: spread}
}

func TestLatencyAndCostAtEachRate(t *testing.T) {
	checkCases(t, []testCase{
		{"burst among clones", short, newBurst(storeModel{}), limits{commitP99: 5.4, reads: 42, uploadReads: 0.75, listedKeys: 50, cost: 33.6, seedCount: 8}},
		{"300 in 2 s", long, newSteadyLoad(300, 2*time.Second), limits{commitP99: 7.1, cost: 28, seedCount: 2}},
		{"300 at once", short, newSteadyLoad(300, 0), limits{commitP99: 8.4, slotCount: 20, cost: 23, seedCount: 14}},
		{"second burst", long, scenario{instanceCount: 200, pushCount: 300, tailPushCount: 300, tail: interval{10 * time.Second, 12 * time.Second}}, limits{tailP99: 10.5, listedKeys: 96, seedCount: 6}},
		{"0.2 a second", long, newSteadyLoad(100, 500*time.Second), limits{commitP99: 5.8, uploadListings: 0.3, seedCount: 14}},
		{"2 a second", long, newSteadyLoad(200, 100*time.Second), limits{commitP99: 5.7, cost: 45.5, seedCount: 12}},
		{"10 a second", long, newSteadyLoad(300, 30*time.Second), limits{commitP99: 6.1, cost: 39.7, seedCount: 16}},
		{"40 a second", long, newSteadyLoad(300, 7500*time.Millisecond), limits{commitP99: 5.4, cost: 36, seedCount: 3}},
		{"ten times the burst", long, scenario{store: storeModel{logReadQuota: 5500}, instanceCount: 100, pushCount: 3000, spread: 2 * time.Second, isCold: true, cloneRate: 100}, limits{p99: 8.1, reads: 4.3, seedCount: 3}},
		{"1,000 a second", short, scenario{instanceCount: 20, pushCount: 2000, spread: 2 * time.Second}, limits{commitP99: 7.3, slotCount: 32, listedKeys: 25, seedCount: 3}},
	})
}

// Every scenario checks that each push is decided exactly once.
func TestEveryStrategyAndManifestPlacement(t *testing.T) {
	newCase := func(name string, options repolog.Options) testCase {
		return testCase{name, short, scenario{options: options, instanceCount: 20, pushCount: 60, spread: 200 * time.Millisecond}, limits{}}
	}
	checkCases(t, []testCase{
		newCase("cooperative", repolog.Options{}),
		newCase("manifest in body only", repolog.Options{ManifestInBodyOnly: true}),
		newCase("group", repolog.Options{Strategy: logwriter.Group}),
		newCase("backoff", repolog.Options{Strategy: logwriter.Backoff}),
	})
}

func TestBurstOnAsymmetricStores(t *testing.T) {
	checkCases(t, []testCase{
		{"s3", short, newBurst(storeModel{latency: drawS3Latency}), limits{commitP99: 6, cost: 32, seedCount: 12}},
		{"GET 2, PUT 2, LIST 2", long, newBurst(storeModel{latency: newUniformLatency(2, 2, 2)}), limits{commitP99: 0.8}},
		{"GET 15, PUT 100, LIST 50", long, newBurst(storeModel{latency: newUniformLatency(15, 100, 50)}), limits{commitP99: 6.5, cost: 30.4, seedCount: 6}},
		{"GET 2, PUT 300, LIST 2", long, newBurst(storeModel{latency: newUniformLatency(2, 300, 2)}), limits{commitP99: 18, cost: 40}},
		{"GET 2, PUT 2, LIST 300", long, newBurst(storeModel{latency: newUniformLatency(2, 2, 300)}), limits{commitP99: 12, cost: 41.3, seedCount: 4}},
		{"GET 300, PUT 2, LIST 2", long, newBurst(storeModel{latency: newUniformLatency(300, 2, 2)}), limits{commitP99: 25, seedCount: 6}},
		{"GET 300, PUT 300, LIST 300", long, newBurst(storeModel{latency: newUniformLatency(300, 300, 300)}), limits{commitP99: 44.4, cost: 50, seedCount: 8}},
		{"1% slow", long, newBurst(storeModel{slowFraction: 0.01}), limits{commitP99: 6.5, seedCount: 24}},
	})
}

func TestFailedOrSlowCombinerIsReplaced(t *testing.T) {
	checkCases(t, []testCase{
		{"crash", short, scenario{instanceCount: 100, pushCount: 200, spread: 2 * time.Second, faultAt: time.Second}, limits{slotCount: 60, commitP99: 11, unmeasuredCount: 20}},
		{"3 crashes in sequence", short, scenario{instanceCount: 100, pushCount: 200, spread: 2 * time.Second, faultAt: 500 * time.Millisecond, crashedSuccessorCount: 2}, limits{commitP99: 25}},
		{"crash while pacing", short, scenario{instanceCount: 20, pushCount: 1500, spread: 1500 * time.Millisecond, faultAt: time.Second}, limits{listedKeys: 25, commitP99: 16, unmeasuredCount: 300}},
		{"10 times slower", short, scenario{instanceCount: 100, pushCount: 500, spread: 5 * time.Second, faultAt: time.Second, slowdown: 10}, limits{commitP99: 10}},
		{"10 times slower while pacing", long, scenario{instanceCount: 20, pushCount: 3000, spread: 5 * time.Second, faultAt: time.Second, slowdown: 10}, limits{commitP99: 16}},
	})
}

func TestSlowListingsAndManifestReads(t *testing.T) {
	checkCases(t, []testCase{
		{"serial listings", short, scenario{instanceCount: 100, pushCount: 200, spread: 4 * time.Second, store: storeModel{listingServiceTime: 60 * time.Millisecond}}, limits{uploadListings: 1, commitP99: 35}},
		{"serial keys, at once", short, scenario{instanceCount: 200, pushCount: 300, store: storeModel{keyServiceTime: 45 * time.Microsecond}}, limits{listedKeys: 100, commitP99: 8.5}},
		{"serial keys, 400 a second", long, scenario{instanceCount: 20, pushCount: 2000, spread: 5 * time.Second, store: storeModel{keyServiceTime: 45 * time.Microsecond}}, limits{commitP99: 6}},
		{"listings take 2 s", long, scenario{instanceCount: 50, pushCount: 1000, spread: 20 * time.Second, store: storeModel{listingDelay: 2 * time.Second}}, limits{commitP99: 100, writes: 1.6}},
		{"manifest reads take 0.5 s", short, scenario{instanceCount: 100, pushCount: 300, spread: time.Second, hasLargeManifests: true, store: storeModel{uploadReadDelay: 500 * time.Millisecond}}, limits{uploadReads: 5, commitP99: 32.5}},
	})
}

func TestBurstOnEachProfile(t *testing.T) {
	newMinIOModel := func(readLockTime, listingDelay time.Duration) storeModel {
		return storeModel{
			profile: objstore.MinIOProfile, slotLockTime: 12 * time.Millisecond, slotReadLockTime: readLockTime,
			listingServiceTime: 5 * time.Millisecond, keyServiceTime: 45 * time.Microsecond, listingDelay: listingDelay,
		}
	}
	rotational := newMinIOModel(300*time.Microsecond, 0)
	rotational.slotLockTime, rotational.keyServiceTime, rotational.logListingServiceTime = 5*time.Millisecond, 250*time.Microsecond, 1500*time.Microsecond
	patched, ceph := rotational, storeModel{profile: objstore.CephProfile}
	patched.profile = objstore.PatchedMinIOProfile
	checkCases(t, []testCase{
		{"patched minio on a rotational drive", short, newBurst(patched), limits{p99: 13.2, seedCount: 4}},
		{"minio on a rotational drive", short, newBurst(rotational), limits{p99: 17, emptySlotCount: 2, seedCount: 4}},
		{"minio at 2 a second", long, scenario{store: rotational, instanceCount: 200, pushCount: 200, spread: 100 * time.Second}, limits{p99: 32.5, emptySlotCount: 160, seedCount: 4}},
		{"minio at 20 a second", long, scenario{store: rotational, instanceCount: 200, pushCount: 200, spread: 10 * time.Second}, limits{p99: 23.7, commitP50: 4.6, emptySlotCount: 4, seedCount: 4}},
		{"ceph", short, newBurst(ceph), limits{p99: 11.5, emptySlotCount: 2, seedCount: 4}},
		{"unknown", long, newBurst(storeModel{profile: objstore.UnknownProfile}), limits{p99: 11.5, emptySlotCount: 2, seedCount: 4}},
		{"ceph at 0.1 a second", short, scenario{store: ceph, instanceCount: 40, pushCount: 100, spread: 1000 * time.Second}, limits{cost: 37, emptySlotCount: 6, seedCount: 2}},
		{"crash on ceph", long, scenario{store: ceph, instanceCount: 100, pushCount: 300, spread: 3 * time.Second, faultAt: 1500 * time.Millisecond}, limits{commitP99: 21.8, emptySlotCount: 3, seedCount: 6}},
		{"aws", short, newBurst(storeModel{profile: objstore.AWSProfile}), limits{commitP99: 4.5, reads: 27, seedCount: 4}},
		{"minio", short, newBurst(newMinIOModel(300*time.Microsecond, 0)), limits{commitP99: 13, emptySlotCount: 2, writes: 1.5, seedCount: 4}},
		{"minio short of CPU", short, newBurst(newMinIOModel(time.Millisecond, 50*time.Millisecond)), limits{commitP99: 16, emptySlotCount: 2, writes: 1.5, seedCount: 8}},
		{"minio with slow listings", long, newBurst(newMinIOModel(300*time.Microsecond, 150*time.Millisecond)), limits{commitP99: 16, emptySlotCount: 2, writes: 1.5, seedCount: 8}},
	})
}

func TestSlowStoreAddsFewRequests(t *testing.T) {
	newStall := func(duration time.Duration) storeModel {
		const start = 300 * time.Millisecond
		return storeModel{serviceTime: 60 * time.Microsecond, stall: interval{start, start + duration}}
	}
	checkCases(t, []testCase{
		{"stall of 0.5 s", long, newBurst(newStall(500 * time.Millisecond)), limits{p99: 22, cost: 33, seedCount: 4}},
		{"stall of 2 s", short, newBurst(newStall(2 * time.Second)), limits{p99: 65.3, writes: 1.8, cost: 40, seedCount: 2}},
		{"half the capacity", short, newBurst(storeModel{serviceTime: 250 * time.Microsecond}), limits{p99: 70, writes: 1.6, cost: 35, seedCount: 2}},
		{"a quarter of the capacity", long, newBurst(storeModel{serviceTime: 500 * time.Microsecond}), limits{p99: 170, writes: 1.6, cost: 40, seedCount: 4}},
	})
}
