package simulation_test

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/replay"
	"github.com/veltrane/packlog/internal/dev/simulation"
	"github.com/veltrane/packlog/internal/objstore"
)

const (
	defaultSeedCount = 200
	// otherProfileSeedCount further seeds run with each of otherProfiles, with a step of the store's clock, with small segments, and with a merge queue.
	otherProfileSeedCount = 40
	seedsPerProcess       = 20
	// seedsPerGarbageCollection bounds the heap while the garbage collector is off.
	seedsPerGarbageCollection = 8
	// maxUncollectedBytes starts the collector in a seed that allocates far more than usual.
	maxUncollectedBytes = 2 << 30
)

var otherProfiles = []objstore.Profile{objstore.AWSProfile, objstore.MinIOProfile}

// TestMain removes the runtime's sources of reordering: parallelism and garbage collection.
func TestMain(m *testing.M) {
	_ = os.Setenv("GODEBUG", "tracebacklabels=1,"+os.Getenv("GODEBUG")) // The name is valid.
	runtime.GOMAXPROCS(1)
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(maxUncollectedBytes)
	os.Exit(m.Run())
}

func runSeed(t *testing.T, seed uint64, options simulation.Options) simulation.Result {
	if seed%seedsPerGarbageCollection == 0 {
		runtime.GC()
	}
	return simulation.Run(t, seed, options)
}

// getSeedRange reads SIMULATION_SEEDS, which is "SEED" or "FIRST-LAST".
func getSeedRange(t *testing.T, defaultCount uint64) (firstSeed, lastSeed uint64) {
	value := os.Getenv("SIMULATION_SEEDS")
	if value == "" {
		return 1, defaultCount
	}
	if !strings.Contains(value, "-") {
		value += "-" + value
	}
	_, err := fmt.Sscanf(value, "%d-%d", &firstSeed, &lastSeed)
	require.NoError(t, err, "SIMULATION_SEEDS must be SEED or FIRST-LAST")
	return firstSeed, lastSeed
}

// TestSeeds runs the default seeds in parallel processes, and those of SIMULATION_SEEDS in this one, with the profile SIMULATION_PROFILE.
func TestSeeds(t *testing.T) {
	firstSeed, lastSeed := getSeedRange(t, defaultSeedCount)
	if os.Getenv("SIMULATION_SEEDS") != "" {
		profile, err := objstore.FindProfile(cmp.Or(os.Getenv("SIMULATION_PROFILE"), objstore.GenericProfile.Name))
		require.NoError(t, err)
		checkSeeds(t, firstSeed, lastSeed, simulation.Options{
			Profile: profile, HasStoreClockStep: os.Getenv("SIMULATION_STORE_CLOCK_STEP") == "true", HasSmallSegments: os.Getenv("SIMULATION_SMALL_SEGMENTS") == "true",
			HasMergeQueue: os.Getenv("SIMULATION_MERGE_QUEUE") == "true",
		})
		return
	}
	checkSeedsInProcesses(t, firstSeed, lastSeed, simulation.Options{Profile: objstore.GenericProfile})
	for _, profile := range otherProfiles {
		checkSeedsInProcesses(t, lastSeed+1, lastSeed+otherProfileSeedCount, simulation.Options{Profile: profile})
	}
	checkSeedsInProcesses(t, lastSeed+1, lastSeed+otherProfileSeedCount, simulation.Options{Profile: objstore.AWSProfile, HasStoreClockStep: true})
	checkSeedsInProcesses(t, lastSeed+1, lastSeed+otherProfileSeedCount, simulation.Options{Profile: objstore.AWSProfile, HasSmallSegments: true})
	checkSeedsInProcesses(t, lastSeed+1, lastSeed+otherProfileSeedCount, simulation.Options{Profile: objstore.AWSProfile, HasMergeQueue: true})
}

// On the commit that added this test, each seed refuses a change of a name at an instance whose only sample of the store's clock was delayed.
func TestSeedsWithADelayedFirstClockSample(t *testing.T) {
	checkSeeds(t, 77224, 77224, simulation.Options{Profile: objstore.AWSProfile})
	checkSeeds(t, 76094, 76094, simulation.Options{Profile: objstore.MinIOProfile})
}

func checkSeedsInProcesses(t *testing.T, firstSeed, lastSeed uint64, options simulation.Options) {
	name := options.Profile.Name
	if options.HasStoreClockStep {
		name += "_with_clock_step"
	}
	if options.HasSmallSegments {
		name += "_with_small_segments"
	}
	if options.HasMergeQueue {
		name += "_with_merge_queue"
	}
	for seed := firstSeed; seed <= lastSeed; seed += seedsPerProcess {
		t.Run(fmt.Sprint(name, "_from_", seed), func(t *testing.T) {
			replay.RunTest(t, func(t *testing.T) { checkSeeds(t, seed, min(seed+seedsPerProcess-1, lastSeed), options) })
		})
	}
}

func checkSeeds(t *testing.T, firstSeed, lastSeed uint64, options simulation.Options) {
	counts := map[string]int{}
	for seed := firstSeed; seed <= lastSeed; seed++ {
		result := runSeed(t, seed, options)
		if firstSeed == lastSeed || result.Violation != nil && replay.HasRandomScheduler {
			t.Log("\n" + strings.Join(result.Trace, "\n"))
		}
		if result.Violation != nil {
			t.Errorf("seed %d: %s\nreplay: SIMULATION_PROFILE=%s SIMULATION_STORE_CLOCK_STEP=%t SIMULATION_SMALL_SEGMENTS=%t "+
				"SIMULATION_MERGE_QUEUE=%t SIMULATION_SEEDS=%d go test ./internal/dev/simulation -run TestSeeds",
				seed, result.Violation, options.Profile.Name, options.HasStoreClockStep, options.HasSmallSegments, options.HasMergeQueue, seed)
			if os.Getenv("SIMULATION_KEEP_GOING") == "" {
				return
			}
		}
		for name, count := range result.Counts {
			counts[name] += count
		}
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%9d %s", counts[name], name)
	}
}
